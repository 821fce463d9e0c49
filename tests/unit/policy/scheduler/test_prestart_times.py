"""Estimates and placement count the longer of a fetch and a prestart."""

import pytest
from msgspec.structs import replace

from tests.support.policy.deployments import run_until
from tests.support.policy.planning import Bench
from tests.support.policy.scheduling import Fleet, manifest
from weightline.policy.sites.splitting import split
from weightline.records import commands
from weightline.records.loads import Ability, Prestart
from weightline.records.reasons import Code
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


def stuck_fleet(machines: int = 2, **settings: float) -> PrestartingFleet:
    fleet = PrestartingFleet(0, **settings)
    fleet.upgrade_agents()
    for index in range(machines):
        fleet.join(f"m{index}")
    fleet.publish("a:1")
    fleet.stuck = set(fleet.catalog.machines)
    return fleet


@pytest.mark.parametrize("machines", [1, 2])
def test_a_queued_start_is_not_stopped_while_its_machine_reports_a_process(machines):
    fleet = stuck_fleet()
    (start,) = fleet.submit(commands.CreateStarts("key", StartSpec("a:1", machines=machines), 1)).starts
    fleet.run(2)
    fleet.submit(commands.StopStarts((start.name,)))
    assert fleet.latest(start).state is State.STOPPING
    fleet.run(1)
    assert fleet.latest(start).state is State.STOPPED


@pytest.mark.parametrize("machines", [1, 2])
def test_a_queued_start_does_not_fail_while_its_machine_reports_a_process(machines):
    fleet = stuck_fleet(stall_timeout_s=5)
    (start,) = fleet.submit(commands.CreateStarts("key", StartSpec("a:1", machines=machines), 1)).starts
    run_until(fleet, lambda: fleet.latest(start).state is not State.QUEUED, 10)
    fleet.fail_over()
    fleet.silent |= {"m0", "m1"}  # They are heard, but have yet to end their processes.
    fleet.run(5)
    assert (fleet.latest(start).state, fleet.latest(start).reason.code) == (State.STOPPING, Code.STALLED)
    fleet.silent.clear()
    fleet.run(1)
    assert (fleet.latest(start).state, fleet.latest(start).reason.code) == (State.FAILED, Code.STALLED)


def test_it_fails_at_once_while_a_leader_of_0_8_0_could_call_it_stopped():
    fleet = stuck_fleet(stall_timeout_s=5)
    (start,) = fleet.start("a:1")
    states = set()

    def in_an_upgrade() -> None:
        fleet.scheduler.committed(1, fleet.revision, fleet.now, catalog_format=4)
        states.add(fleet.latest(start).state)

    fleet.run(10, in_an_upgrade)
    assert states == {State.QUEUED, State.FAILED}


@pytest.mark.parametrize("machines", [1, 2])
def test_a_replica_that_is_given_up_on_a_silent_machine_ends_only_once_that_is_back(machines):
    fleet = stuck_fleet(machines)
    fleet.scale(StartSpec("a:1", machines=machines), 1)
    (start,) = fleet.catalog.starts_of_deployment["chat"].values()
    fleet.run(1)
    fleet.silence("m0")
    run_until(fleet, lambda: fleet.latest(start).state is not State.QUEUED, 30)
    fleet.run(5)
    assert fleet.latest(start).state is State.STOPPING
    fleet.restore("m0")
    fleet.stuck.clear()
    run_until(fleet, fleet.running, 40)
    assert (fleet.latest(start).state, fleet.latest(start).reason.code) == (State.FAILED, Code.MACHINE_SILENT)
    assert not fleet.catalog.deployments["chat"].failures
