"""What a machine is given when it joins with an empty disk."""

from tests.support.policy.planning import GB, Bench
from weightline.policy.planner.caching.newcomers import MOST_COPIES


def busy_fleet(**settings: object) -> Bench:
    """Each version has room beside a copy, so nothing is worth warming on the machines that were there."""
    bench = Bench(120, **settings)
    for index in range(6):
        bench.publish(f"v{index}:1", gpus=1, warm=0)
        bench.hold(f"m{index}", f"v{index}:1")
    for index in reversed(range(6)):
        bench.make_popular(f"v{index}:1", 8 - index)
    bench.step(2)
    assert not any(wants.fetch for wants in bench.wants.values())
    return bench


def join(bench: Bench, *names: str, **spec: object) -> None:
    for name in names:
        bench.add_machine(name, **spec)
        bench.hold(name)
    for _ in range(20):
        bench.step(2)
        for version in bench.state.versions:
            bench.finish(version)


def test_it_gets_the_likeliest_copies_first_and_only_a_few():
    join(bench := busy_fleet(), "new")
    assert bench.held("new") == tuple(f"v{index}:1" for index in range(MOST_COPIES))


def test_it_gets_only_what_fits_and_what_it_could_run():
    join(bench := busy_fleet(), "small", disk=25 * GB)
    join(bench, "unsuited", runtimes={})
    assert (bench.held("small"), bench.held("unsuited")) == (("v0:1", "v1:1"), ())


def test_a_wave_of_machines_stays_within_the_budget():
    names = [f"new{index}" for index in range(100)]
    join(bench := busy_fleet(), *names)
    assert 0 < sum(len(bench.held(name)) for name in names) < 10
    join(bench := busy_fleet(warming_share=0), "new")
    assert not bench.held("new")


def test_a_request_for_a_label_reaches_the_machines_that_join_later():
    bench = Bench(4)
    bench.publish("a:1", warm=10, warm_labels={"pool": "spot"})
    join(bench, "other")
    join(bench, "spot0", "spot1", labels={"pool": "spot"})
    assert set(bench.state.holders["a:1"]) == {"spot0", "spot1"}
