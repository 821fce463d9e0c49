"""Kept copies and rescues get their room, or a notice says why not."""

import pytest
from msgspec.structs import replace

from tests.support.policy.planning import GB, Bench
from tests.support.policy.scheduling import Fleet
from weightline.records.commands import WarmVersion
from weightline.records.guidance import Wants
from weightline.records.machines import Duty
from weightline.records.reports import Report

TUNED = [f"tuned:{tag}" for tag in range(6)]


def full_of_relatives(machines: int) -> Bench:
    """Each disk has a base of 40 GB and six adapters of 9 GB."""
    bench = Bench(machines)
    for name in TUNED:
        bench.publish(name, files={"base": 40 * GB, name: 9 * GB}, warm=0)
    for machine in bench.state.machines:
        bench.hold(machine, *TUNED)
        bench.planner.heard(Report(machine, 1, 1, 0, 0, used_bytes=94 * GB), bench.now)
    return bench


def cordon(bench: Bench, *names: str) -> None:
    for name in names:
        bench.apply(replace(bench.state.machines[name], duty=Duty.CORDONED))
        bench.planner.set_usable(name, False)


def evictable(bench: Bench, machine: str) -> int:
    return bench.wants[machine].evict_for_warming


@pytest.mark.parametrize(("files", "victims"), [({"w": 30 * GB}, 3), ({"base": 40 * GB, "w": 20 * GB}, 2)])
def test_a_fetch_ahead_may_evict_as_many_copies_as_free_its_room(files, victims):
    bench = full_of_relatives(1)
    bench.publish("new:1", files=files, warm=0)
    bench.planner.warm_on("new:1", ["m0"])
    bench.step()
    assert (bench.fetching("new:1"), evictable(bench, "m0")) == ({"m0"}, victims)


def test_a_kept_copy_may_take_the_room_of_any_idle_one():
    bench = Bench(1)
    for name in TUNED:
        bench.publish(name, size=16 * GB, warm=0)
    bench.hold("m0", *TUNED)
    bench.occupy("m0", TUNED[0], 1)
    bench.publish("new:1", size=10 * GB, keep=1)
    bench.step()
    assert evictable(bench, "m0") == 5 and TUNED[0] not in bench.wants["m0"].evict


def test_a_notice_says_that_cordons_keep_a_request_short():
    bench = Bench(3)
    cordon(bench, "m1", "m2")
    bench.publish("a:1", keep=3)
    bench.step()
    (notice,) = bench.planner.notices(bench.now)
    assert "room on 1 of 3 machines, since 2 are cordoned" in notice


def test_a_rescue_goes_to_cordoned_machines_if_there_are_no_others():
    bench = Bench(3)
    cordon(bench, "m1", "m2")
    bench.publish("a:1", origin_broken=True)
    bench.hold("m0", "a:1")
    bench.step()
    assert bench.fetching("a:1") == {"m1", "m2"} and not bench.planner.notices(bench.now)


def test_silent_holders_are_no_rescue():
    bench = Bench(6)
    bench.publish("a:1", origin_broken=True)
    for name in ("m0", "m1", "m2"):
        bench.hold(name, "a:1")
    bench.step()
    bench.hold("m3", "a:1")
    for name in ("m0", "m1", "m2"):
        bench.planner.set_usable(name, False)
        bench.planner.set_silent(name, True)
    bench.step()
    assert bench.wants["m3"].protect == ("a:1",) and bench.fetching("a:1") == {"m4", "m5"}


def test_a_notice_says_that_a_rescue_has_no_room():
    bench = Bench(2, disk=15 * GB)
    bench.publish("a:1", origin_broken=True)
    bench.publish("busy:1")
    bench.hold("m0", "a:1")
    bench.hold("m1", "busy:1")
    bench.occupy("m1", "busy:1", 1)
    bench.step()
    (notice,) = bench.planner.notices(bench.now)
    assert "a:1" in notice and "2 machines should keep it, but there is room on 1" in notice


def test_a_new_leader_tells_a_machine_that_it_need_no_longer_keep_a_copy():
    bench = Bench(2)
    bench.publish("a:1", warm=0)
    bench.hold("m0", "a:1")
    bench.hold("m1", "a:1")
    bench.planner.follow()
    bench.planner.heard(Report("m0", 1, 1, 0, 0, protected=("a:1",)), bench.now)
    bench.planner.lead(bench.now)
    assert bench.planner.wants(bench.now).get("m0") == Wants()


def test_a_new_leader_tells_no_machine_anything_before_it_has_looked_at_its_copies(monkeypatch):
    fleet = Fleet(8)
    fleet.publish("a:1")
    fleet.start("a:1", 8)
    fleet.submit(WarmVersion("a:1", 3, keep=True))
    fleet.run(2)
    monkeypatch.setattr("weightline.policy.planner.advice.EFFORT_PER_CALL", 1)
    fleet.fail_over()
    for name in fleet.catalog.machines:
        fleet.scheduler.reconnected(name)
    first_told = {}
    for _ in range(20):
        first_told = fleet.scheduler.step(fleet.now).guidance | first_told
    assert sorted(guidance.wants.protect for guidance in first_told.values()) == [()] * 5 + [("a:1",)] * 3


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
