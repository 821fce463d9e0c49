"""A standby costs no other start its GPUs, its disk room or its place in a quota."""

from typing import Any

import pytest
from msgspec.structs import replace

from tests.support.policy.queueing import QueueFleet
from tests.support.policy.scheduling import TICK_S, holding
from weightline.records import commands
from weightline.records.machines import Duty
from weightline.records.reasons import Code, Reason
from weightline.records.reports import CopyWork, Phase
from weightline.records.starts import BEHIND_STANDBYS, DAEMON_NOT_STOPPED, Start, StartSpec, State


def hold(fleet: QueueFleet, version: str, *machines: str) -> None:
    """Leaves a copy on each of these machines, or on all."""
    starts = [fleet.ask(version, machine=name)[0] for name in machines or fleet.catalog.machines]
    fleet.run(1)
    fleet.stop(*starts)
    fleet.run(1)


def admit(fleet: QueueFleet, count: int = 1, **fields: Any) -> tuple[list[Start], Reason | None]:
    spec = StartSpec(**{"version": "a:1", "gpus": 1} | fields)
    answer = fleet.scheduler._starts.admit(spec, count, standby=True)
    fleet.commit()
    return answer


def stand_by(fleet: QueueFleet, count: int = 1, **fields: Any) -> list[Start]:
    standbys, refusal = admit(fleet, count, **fields)
    assert refusal is None
    fleet.run(1)
    assert states(fleet, standbys) == [State.RUNNING] * count
    return list(map(fleet.latest, standbys))


def states(fleet: QueueFleet, starts: list[Start]) -> list[State]:
    return [fleet.latest(start).state for start in starts]


def fleet_of(machines: int, gpus: int = 1, **options: Any) -> QueueFleet:
    hold(fleet := QueueFleet(machines, gpus, **options), "a:1")
    return fleet


@pytest.mark.parametrize("winner", [{}, {"priority": -9, "preemptible": True}, {"machines": 2}])
@pytest.mark.parametrize("standby", [{}, {"priority": 9}, {"machines": 2}])
def test_a_standby_is_stopped_in_the_commit_that_books_any_other_start(standby, winner):
    fleet = fleet_of(2)
    standbys = stand_by(fleet, 2 // standby.get("machines", 1), **standby)
    fleet.fetch_s = 10
    starts = fleet.ask("b:1", 2 // winner.get("machines", 1), **winner)
    stopping = [each for start in standbys for each in fleet.catalog.fellows(fleet.latest(start))]
    assert [(each.state, each.stop_at) for each in stopping] == [(State.STOPPING, None)] * 2
    fleet.run(10 + 3 * TICK_S)
    assert states(fleet, starts) == [State.RUNNING] * len(starts)
    assert {fleet.latest(each).reason.cause for each in standbys} == {"preempted"}


@pytest.mark.parametrize("fails_over", [False, True])
def test_gpus_are_handed_over_only_once_the_standby_has_gone(fails_over):
    fleet = fleet_of(1, 2)
    fleet.slow_to_end.add(stand_by(fleet, gpus=2)[0].name)
    starts = [*fleet.ask("a:1"), *fleet.ask("b:1")]
    if fails_over:
        fleet.fail_over()
    fleet.run(3)
    assert [(fleet.latest(s).state, fleet.latest(s).gpus) for s in starts] == [(State.QUEUED, ())] * 2
    assert admit(fleet)[1].code is Code.NO_CAPACITY
    fleet.slow_to_end.clear()
    fleet.run(TICK_S)
    assert states(fleet, starts) == [State.PLACED] * 2


def test_a_standby_that_will_not_die_loses_its_winner_to_another_machine_and_keeps_its_gpu():
    fleet = fleet_of(2)
    hold(fleet, "b:1", "m0")
    fleet.unkillable.add(stand_by(fleet, machine="m0")[0].name)
    (start,) = fleet.ask("b:1")
    fleet.run(2)
    assert (start.machine, fleet.latest(start).machine, states(fleet, [start])) == (
        "m0",
        "m1",
        [State.RUNNING],
    )
    assert fleet.scheduler.planner.free_gpus == 0


def test_the_rest_of_a_burst_gets_the_gpus_of_a_standby_that_is_slow_to_exit():
    fleet = fleet_of(1, 2)
    (standby,) = stand_by(fleet, gpus=2)
    (first,) = fleet.ask("a:1")
    slow = Reason(Code.SERVER_EXITED, "some of its processes have not ended yet", "processes_remain")
    fleet.report("m0", holding(standby, Phase.STOPPING, slow))
    fleet.commit()
    assert fleet.latest(standby).reason == slow
    (second,) = fleet.ask("a:1")
    fleet.run(1)
    assert states(fleet, [first, second]) == [State.RUNNING] * 2


def test_a_start_does_not_wait_for_a_standby_whose_daemon_fails_to_stop_it():
    fleet = fleet_of(2)
    hold(fleet, "b:1", "m0")
    (standby,), (start,) = stand_by(fleet, machine="m0"), fleet.ask("b:1")
    fleet.report("m0", holding(standby, Phase.STOPPING, Reason(Code.STALLED, "it fails", DAEMON_NOT_STOPPED)))
    fleet.commit()
    assert (start.machine, fleet.latest(start).machine) == ("m0", "m1")


def test_offers_and_free_gpus_are_as_if_there_were_no_standbys():
    fleet = fleet_of(3, 4)

    def room() -> object:
        offers = [fleet.scheduler.anywhere.offer("", StartSpec("a:1", 4, machines=n)) for n in (1, 3)]
        return [offer.tiers for offer in offers], offers[0].free_gpus

    before = room()
    stand_by(fleet, 6, gpus=2)
    assert room() == before and before[1] == 12


def test_a_start_takes_a_standbys_place_sooner_than_fetch():
    fleet = fleet_of(4)
    hold(fleet, "b:1", "m2")
    stand_by(fleet, machine="m2")
    fleet.scheduler.planner._index.rates.link = 100_000
    assert fleet.ask("b:1")[0].machine == "m2"


@pytest.mark.parametrize(("machines", "gpus"), [(8, 1), (1, 8), (4, 2)])
def test_nothing_dies_while_idle_gpus_are_as_good(machines, gpus):
    fleet = fleet_of(machines, gpus)
    standbys = stand_by(fleet, 5)
    starts = [fleet.ask("a:1")[0], *fleet.ask("a:1", 2)]
    fleet.run(1)
    assert states(fleet, [*standbys, *starts]) == [State.RUNNING] * 8


def test_a_winner_over_a_preemptible_start_kills_the_standby_beside_that_at_once():
    fleet = fleet_of(1, 2)
    (loser,), (standby,) = fleet.ask("a:1", preemptible=True), stand_by(fleet)
    fleet.fetch_s = 20
    (winner,) = fleet.ask("b:1", gpus=2, priority=1)
    fleet.run(1)
    assert states(fleet, [standby, loser]) == [State.STOPPED, State.RUNNING]
    fleet.run(21)
    assert states(fleet, [winner]) == [State.RUNNING]


def test_a_standby_takes_nothing_from_anybody():
    fleet = fleet_of(3)
    others = [*fleet.ask("a:1", 2, preemptible=True, priority=-9), *stand_by(fleet)]
    assert admit(fleet, priority=9)[0] == []
    fleet.run(1)
    assert states(fleet, others) == [State.RUNNING] * 3


def test_a_standby_keeps_off_gpus_that_a_deployment_reserves():
    fleet = fleet_of(1, 4)
    fleet.ask("a:1")
    fleet.deploy("wide", StartSpec("b:1", 4), 1)
    fleet.run(1)
    assert admit(fleet, priority=9)[0] == []


@pytest.mark.parametrize("unfit", [{"level": 4}, {"default_runtime": "pin", "runtimes": {"pin": ()}}])
def test_a_standby_needs_an_agent_that_can_kill_it(unfit):
    fleet = fleet_of(1)
    fleet.spec = replace(fleet.spec, **unfit)
    fleet.join("unfit")
    hold(fleet, "a:1")
    assert [each.machine for each in admit(fleet, 2)[0]] == ["m0"]


def test_a_standbys_copy_is_fetched_in_the_background_and_gives_way_to_a_starts():
    fleet = QueueFleet(1, 2)
    standbys, refusal = admit(fleet)
    assert (standbys, refusal.code) == ([], Code.NOT_READY)
    assert fleet.guidance["m0"].wants.guessed == ("a:1",)
    fleet.fetch_s = 10
    fleet.ask("b:1")
    assert admit(fleet)[0] == [] and fleet.fetches() == {("m0", "b:1")}


def test_a_start_is_booked_for_a_standbys_disk_room_and_gets_it_when_its_agent_asks():
    fleet = fleet_of(1, 2, disk_bytes=1_500_000)
    standbys = stand_by(fleet)
    fleet.stuck.add("m0")
    (start,) = fleet.ask("b:1")
    assert start.machine == "m0"
    assert not fleet.scheduler.planner.could_activate(standbys[0])
    report = fleet.scheduler._cache.reports["m0"]
    waiting = CopyWork("b:1", Phase.WAITING, 0, 1, reason=BEHIND_STANDBYS)
    fleet.scheduler.hear(replace(report, work=(waiting,)), fleet.now)
    fleet.commit()
    assert (states(fleet, standbys), fleet.latest(standbys[0]).yields_to) == ([State.STOPPING], start.name)


@pytest.mark.parametrize("bar", ["cordon", "drain", "silence", "reservation", "winner"])
def test_a_standby_is_activated_only_where_a_new_replica_could_go(bar):
    fleet = fleet_of(1, 2)
    (standby,), planner = stand_by(fleet), fleet.scheduler.planner
    assert planner.could_activate(standby)
    match bar:
        case "cordon" | "drain":
            fleet.submit(commands.SetDuty(("m0",), Duty.CORDONED if bar == "cordon" else Duty.DRAINING))
        case "silence":
            fleet.silence("m0")
        case "reservation":
            fleet.ask("a:1")
            fleet.deploy("wide", StartSpec("b:1", 2), 1)
        case "winner":
            fleet.scheduler.submit(commands.CreateStarts("key", StartSpec("b:1", 2), 1), fleet.now)
    assert not planner.could_activate(standby)


def test_an_activated_standby_holds_its_gpus_and_counts_for_its_team():
    fleet = fleet_of(1, 2)
    fleet.submit(commands.SetTeam("red", gpus=2))
    (standby,), quotas = stand_by(fleet, gpus=2, team="red"), fleet.catalog.quotas
    for is_standby, used in (True, 0), (False, 2), (True, 0):
        fleet.scheduler._cache.write(replace(standby, standby=is_standby))
        fleet.commit()
        assert (quotas.used("red"), fleet.scheduler.planner.free_gpus) == (used, 2 - used)


def test_a_copy_that_is_to_be_kept_takes_a_standbys_disk_room():
    fleet = fleet_of(1, 2, disk_bytes=1_500_000)
    standbys = stand_by(fleet)
    fleet.submit(commands.WarmVersion("b:1", 1, keep=True))
    fleet.run(1)
    wants = fleet.guidance["m0"].wants
    assert (wants.fetch, wants.evict[: wants.evict_for_warming]) == (("b:1",), ("a:1",))
    waiting = CopyWork("b:1", Phase.WAITING, 0, 1, reason=BEHIND_STANDBYS)
    fleet.scheduler.hear(replace(fleet.scheduler._cache.reports["m0"], work=(waiting,)), fleet.now)
    fleet.commit()
    assert states(fleet, standbys) == [State.STOPPING] and fleet.fetches() == {("m0", "b:1")}
    assert admit(fleet)[0] == []
