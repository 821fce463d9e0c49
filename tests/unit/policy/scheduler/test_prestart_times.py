"""Estimates and placement count the longer of a fetch and a prestart."""

from itertools import pairwise

import pytest
from msgspec.structs import replace

from tests.support.policy.planning import Bench
from tests.support.policy.scheduling import Fleet, manifest
from weightline.policy.sites.splitting import split
from weightline.records import commands
from weightline.records.loads import Ability, Prestart
from weightline.records.reports import Holding
from weightline.records.starts import Start, StartSpec, State


class PrestartingFleet(Fleet):
    """A process takes 30 s to come up, and then 5 s to load."""

    def join(self, name: str, process_id: str = "first") -> None:
        self.spec = replace(self.spec, abilities={"checksum": (Ability.PRESTART,)})
        self.loads = lambda start: self.now < start.created_at + 35
        super().join(name, process_id)

    def _holding(self, start: Start) -> Holding:
        return replace(super()._holding(start), prestart=Prestart(30.0))


@pytest.mark.parametrize(("fetch_s", "ready_in_s"), [(1, 35), (28, 35), (50, 55)])
def test_an_estimate_is_the_longer_of_the_two_and_then_the_load(fetch_s, ready_in_s):
    fleet = PrestartingFleet(2, disk_bytes=10**12)
    fleet.publish("a:1")
    fleet.submit(commands.SaveVersion(manifest("cold:1", size=fetch_s * 10**9), gpus=1, warm=0))
    fleet.start("a:1")
    fleet.run(40)
    offer = fleet.scheduler.anywhere.offer("here", StartSpec("cold:1"))
    # A site that has never run the runtime must not seem quicker for that.
    untimed = replace(offer, site="there", startup_s=0.05, prestart_s=0.0)
    assert [pick.ready_in_s for pick in split([offer, untimed], 2)] == pytest.approx(
        [ready_in_s] * 2, abs=0.3
    )


@pytest.mark.parametrize(("prestart_s", "moves"), [(0, True), (1, True), (60, False)])
def test_a_start_gives_up_its_process_only_for_a_copy_that_repays_another_start_up(prestart_s, moves):
    bench = Bench(2)
    bench.publish("a:1")
    bench.planner.prestart_s[None] = prestart_s
    (start,) = bench.start("a:1")
    bench.step()
    bench.hold("m1" if start.machine == "m0" else "m0", "a:1")
    assert bool(bench.step(1)) == moves


@pytest.mark.parametrize("machines", [1, 2])
def test_a_queued_start_is_not_stopped_while_its_machine_reports_a_process(machines):
    fleet = PrestartingFleet(0)
    fleet.upgrade_agents()
    for name in "m0", "m1":
        fleet.join(name)
    fleet.publish("a:1")
    fleet.stuck = {"m0", "m1"}
    (start,) = fleet.submit(commands.CreateStarts("key", StartSpec("a:1", machines=machines), 1)).starts
    fleet.run(2)
    fleet.submit(commands.StopStarts((start.name,)))
    assert fleet.latest(start).state is State.STOPPING
    fleet.run(1)
    assert fleet.latest(start).state is State.STOPPED


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="a queued start fails without its agent's word")
def test_a_queued_start_does_not_fail_while_its_machine_reports_a_process():
    fleet = PrestartingFleet(1, stall_timeout_s=5)
    fleet.publish("a:1")
    fleet.stuck = {"m0"}
    (start,) = fleet.start("a:1")
    states = []
    fleet.run(10, lambda: states.append(fleet.latest(start).state))
    assert (State.QUEUED, State.FAILED) not in pairwise(states)
