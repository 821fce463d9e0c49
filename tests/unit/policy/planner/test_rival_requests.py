"""Requests for copies that cannot all be met take no turns at evicting each other."""

from tests.support.policy.planning import GB, Bench


def settle(bench: Bench) -> int:
    """Lets the machines do as they are told, and returns how many fetches that took."""
    fetches = 0
    for _ in range(20):
        bench.step(5)
        for machine, wants in list(bench.wants.items()):
            for version in set(wants.fetch) - set(bench.held(machine)):
                fetches += 1
                for victim in bench.held(machine):
                    assert victim in wants.evict
                    bench.drop(machine, victim)
                bench.finish(version)
    return fetches


def test_the_later_of_two_requests_keeps_the_only_room():
    bench = Bench(1, disk=15 * GB)
    for version in ("b:1", "a:1"):
        bench.publish(version, warm=2)
        assert settle(bench) == 1 and bench.held("m0") == (version,)


def test_a_request_leaves_a_rolls_copy_alone_until_the_roll_is_over():
    bench = Bench(1, disk=15 * GB)
    bench.publish("release:1")
    bench.planner.warm_on("release:1", ["m0"])
    assert settle(bench) == 1
    bench.publish("a:1", warm=2)
    assert settle(bench) == 0
    bench.planner.warm_on("release:1", [])
    assert settle(bench) == 1 and bench.held("m0") == ("a:1",)


def test_two_rolls_leave_each_others_copies_alone():
    bench = Bench(1, disk=15 * GB)
    for version in ("a:2", "b:2"):
        bench.publish(version)
        bench.planner.warm_on(version, ["m0"])
    assert settle(bench) == 1
    (first,) = bench.held("m0")
    bench.planner.warm_on(first, [])
    assert settle(bench) == 1 and bench.held("m0") != (first,)
