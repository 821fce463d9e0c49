"""A replica of several machines takes each step whole, for starts and deployments alike."""

import pytest
from msgspec.structs import replace

from tests.support.policy.deployments import change, chat, crash, rival, run_until
from tests.support.policy.queueing import QueueFleet
from tests.support.policy.scheduling import Fleet, holding, manifest
from weightline.records import commands
from weightline.records.deployments import DeploymentChanges
from weightline.records.loads import MAIN, Load, Step
from weightline.records.machines import Duty, Enrolment
from weightline.records.reasons import Code, Reason
from weightline.records.reports import Phase
from weightline.records.starts import Start, StartSpec, State
from weightline.records.versions import Terms


def fleet_of(machines: int, gpus: int = 1, racks: int = 1) -> Fleet:
    fleet = Fleet(0, gpus)
    fleet.upgrade_agents()
    for index in range(machines):
        fleet.spec = replace(fleet.spec, rack=f"r{index % racks}")
        fleet.join(f"m{index}")
    fleet.publish("a:1", "a:2", "other:1")
    return fleet


def group_on(fleet: Fleet, machines: int = 3) -> tuple[Start, list[Start]]:
    (replica,) = fleet.submit(commands.CreateStarts("key", StartSpec("a:1", machines=machines), 1)).starts
    return replica, list(fleet.catalog.bookings(replica))


def serving(fleet: Fleet) -> list[Start]:
    replicas = fleet.catalog.starts_of_deployment["chat"].values()
    return [each for each in replicas if each.state is State.RUNNING and not each.reason]


def deployed(machines: int, replicas: int, size: int = 3, racks: int = 1, **limits: float) -> Fleet:
    fleet = fleet_of(machines, racks=racks)
    fleet.scale(StartSpec("a:1", machines=size, same="rack" if racks > 1 else None), replicas, **limits)
    fleet.run(5)
    assert len(serving(fleet)) == replicas
    return fleet


def test_it_is_placed_once_all_are_pinned_and_runs_once_all_are_ready():
    fleet = fleet_of(3)
    replica, members = group_on(fleet)
    fleet.stuck.add(members[2].machine)
    fleet.run(10)
    assert fleet.latest(replica).state is State.QUEUED
    fleet.stuck.clear()
    fleet.loads = lambda start: start.rank == 1
    fleet.run(10)
    assert fleet.latest(replica).state is State.PLACED
    assert {(m.member.hosts, m.member.head_port) for m in map(fleet.latest, members)} == {
        (replica.machines, 15_000)
    }
    fleet.loads = lambda _: False
    fleet.run(1)
    assert fleet.latest(replica).state is State.RUNNING


@pytest.mark.parametrize("fault", ["restart", "silence"])
def test_a_pin_counts_only_while_its_agent_is_current_and_heard(fault):
    fleet = fleet_of(2)
    replica, (head, other) = group_on(fleet, 2)
    fleet.report(head.machine, holding(head, Phase.PINNED))
    fleet.commit()
    fleet.join(head.machine, "second") if fault == "restart" else fleet.silence(head.machine)
    fleet.report(other.machine, holding(other, Phase.PINNED))
    fleet.commit()
    assert fleet.latest(replica).state is State.QUEUED


def test_a_queued_member_moves_alone():
    fleet = fleet_of(4)
    replica, members = group_on(fleet)
    fleet.silence(members[1].machine)
    fleet.run(2)
    assert [fleet.latest(each).attempt for each in (*members, replica)] == [1, 2, 1, 2]
    assert fleet.latest(replica).state is State.RUNNING


@pytest.mark.parametrize("rank", [0, 2])
def test_one_members_end_stops_the_others_and_the_replica_fails_with_the_last(rank):
    fleet = fleet_of(3)
    replica, members = group_on(fleet)
    fleet.run(1)
    crash(fleet, members[rank])
    fleet.run(0.25)
    assert fleet.latest(replica).state is State.STOPPING
    fleet.fail_over()
    fleet.run(0.25)
    ended = fleet.latest(replica)
    assert (ended.state, ended.reason.message) == (State.FAILED, f"rank {rank}: exit status 1")
    assert [seat.state is State.FAILED for seat in ended.group.seats] == [each == rank for each in range(3)]
    assert not fleet.catalog.starts


@pytest.mark.parametrize("rank", [0, 2])
def test_a_member_that_is_silent_before_running_ends_the_group_but_keeps_its_own_gpus(rank):
    fleet = fleet_of(3)
    replica, members = group_on(fleet)
    fleet.run(0.25)
    fleet.silence(members[rank].machine)
    fleet.run(14)
    assert fleet.latest(replica).state is State.PLACED
    fleet.run(3)
    assert (fleet.latest(replica).state, fleet.latest(replica).reason.code) == (
        State.STOPPING,
        Code.MACHINE_SILENT,
    )
    assert fleet.catalog.starts.keys() == {replica.name, members[rank].name}
    fleet.restore(members[rank].machine)
    fleet.run(1)
    assert not fleet.catalog.starts and fleet.latest(replica).state is State.FAILED


@pytest.mark.parametrize("max_surge", [0, 1])
def test_a_group_that_never_ran_is_replaced_while_its_silent_member_is_awaited(max_surge):
    fleet = fleet_of(4)
    fleet.scale(StartSpec("a:1", machines=3), 1, max_surge=max_surge, max_unavailable=1)
    fleet.run(0.25)
    (first,) = fleet.catalog.starts_of_deployment["chat"].values()
    fleet.silence(first.machines[1])
    fleet.run(20)
    assert len(serving(fleet)) == 1 and fleet.latest(first).state is State.STOPPING


def test_a_member_whose_processes_will_not_go_does_not_keep_the_others():
    fleet = fleet_of(3)
    replica, members = group_on(fleet)
    fleet.run(1)
    stuck = fleet.latest(members[1])
    fleet.silent.add(stuck.machine)
    fleet.report(stuck.machine, holding(stuck, Phase.READY, Reason(Code.STALLED, "it hangs", "unkillable")))
    fleet.run(1)
    assert fleet.latest(replica).state is State.STOPPING
    assert fleet.catalog.starts.keys() == {replica.name, stuck.name}
    fleet.silent.clear()
    fleet.run(1)
    assert fleet.latest(replica).state is State.FAILED


def test_a_failed_group_whose_processes_will_not_go_counts_as_a_failure_and_is_replaced():
    fleet = QueueFleet(4)
    fleet.deploy("chat", StartSpec("a:1", machines=3), 1, max_surge=0, max_unavailable=1)
    fleet.run(1)
    (first,) = fleet.serving("chat")
    members = fleet.catalog.bookings(first)
    fleet.unkillable.add(members[1].name)
    crash(fleet, members[0])
    failures = []
    fleet.run(10, lambda: failures.append(chat(fleet).failures))
    assert len(fleet.serving("chat")) == 1 and fleet.latest(first).state is State.STOPPING
    assert max(failures) == 1


def test_a_running_group_is_doubted_while_a_member_is_silent_and_lost_with_its_machine():
    fleet = fleet_of(3)
    replica, members = group_on(fleet)
    fleet.run(1)
    fleet.silence(members[1].machine)
    fleet.run(30)
    assert (fleet.latest(replica).state, fleet.latest(replica).reason.code) == (
        State.RUNNING,
        Code.MACHINE_SILENT,
    )
    fleet.restore(members[1].machine)
    fleet.run(0.5)
    assert fleet.latest(replica).reason is None
    fleet.submit(commands.DeclareDead((members[1].machine,)))
    fleet.run(4.5)
    assert (fleet.latest(replica).state, len(fleet.catalog.bookings(replica))) == (State.STOPPING, 2)
    fleet.run(1.5)
    assert fleet.latest(replica).state is State.LOST and not fleet.catalog.starts


def test_a_drain_stops_all_and_the_others_outlast_rank_0():
    fleet = fleet_of(3)
    replica, members = group_on(fleet)
    fleet.run(1)
    fleet.submit(commands.SetDuty((members[2].machine,), Duty.DRAINING))
    assert all(fleet.latest(each).stop_at for each in members)
    fleet.silent.add(members[0].machine)  # It is heard, but takes its time over the requests that it has.
    fleet.run(40)
    assert len(fleet.catalog.bookings(replica)) == 3
    fleet.silent.clear()
    fleet.run(1)
    assert fleet.latest(replica).state is State.STOPPED and not fleet.catalog.starts


def test_the_others_do_not_wait_for_a_rank_0_that_is_silent():
    fleet = fleet_of(3)
    replica, members = group_on(fleet)
    fleet.run(1)
    fleet.silence(members[0].machine)
    fleet.submit(commands.StopStarts((replica.name,)))
    fleet.run(1)
    assert [each.rank for each in fleet.catalog.bookings(replica)] == [0]


def test_stops_name_replicas_and_never_members():
    fleet = fleet_of(3)
    replica, members = group_on(fleet)
    assert not fleet.submit(commands.StopStarts((members[0].name,))).starts
    (stopped,) = fleet.submit(commands.StopStarts(version="a:1")).starts
    assert (stopped.name, stopped.state) == (replica.name, State.STOPPED) and not fleet.catalog.starts


@pytest.mark.parametrize(
    ("fault", "machines"), [("crash", 7), ("crash", 12), ("death", 7), ("death", 12), ("silence", 7)]
)
def test_a_replacement_takes_the_survivors_machines(fault, machines):
    fleet = deployed(machines, 2)
    old, other = serving(fleet)
    hit = fleet.catalog.bookings(old)[1]
    crash(fleet, hit) if fault == "crash" else fleet.silence(hit.machine)
    if fault == "death":
        fleet.submit(commands.DeclareDead((hit.machine,)))
    fleet.run(18 + chat(fleet).limits.drain_s if fault == "silence" else 3)
    (new,) = (each for each in serving(fleet) if each.name != other.name)
    assert new.name != old.name and set(old.machines) - {hit.machine} < set(new.machines)


def test_no_rival_takes_the_room_of_a_group_that_is_being_replaced():
    fleet = deployed(3, 1)
    rival(fleet, 3)
    (old,) = serving(fleet)
    crash(fleet, fleet.catalog.bookings(old)[1])
    fleet.run(5)
    assert [each.name != old.name for each in serving(fleet)] == [True]


def test_a_silent_member_is_waited_for_if_nothing_could_replace_it():
    fleet = deployed(3, 1)
    (old,) = serving(fleet)
    fleet.silence(old.machines[1])
    fleet.run(60)
    assert not serving(fleet) and chat(fleet).reason
    fleet.restore(old.machines[1])
    fleet.run(1)
    assert [each.name for each in serving(fleet)] == [old.name]


@pytest.mark.parametrize("machines", [4, 6])
def test_a_group_with_a_silent_member_gets_its_drain_and_is_replaced_first_if_there_is_room(machines):
    fleet = deployed(machines, 1, drain_s=30)
    (old,) = serving(fleet)
    head = fleet.catalog.bookings(old)[0]
    fleet.loads = lambda start: fleet.age_s(start) < 20
    fleet.silence(old.machines[1])
    run_until(fleet, lambda: fleet.latest(head).state is not State.RUNNING)
    assert bool(serving(fleet)) == (machines == 6)
    fleet.run(29)
    assert fleet.latest(head).stop_at is not None
    fleet.run(30)
    assert fleet.latest(head).state is State.STOPPED and len(serving(fleet)) == 1
    assert fleet.latest(old).state is State.STOPPING


def test_two_broken_groups_go_together_if_only_that_makes_room():
    fleet = deployed(4, 2, size=2)
    fleet.silence(*(each.machines[1] for each in serving(fleet)))
    fleet.run(30)
    assert len(serving(fleet)) == 1


def test_servers_that_miss_a_lost_peer_do_not_count_against_their_release():
    fleet = deployed(4, 1)
    (old,) = serving(fleet)
    head, lost, _ = fleet.catalog.bookings(old)
    fleet.silent.add(lost.machine)
    crash(fleet, head)
    fleet.run(2)
    fleet.silence(lost.machine)
    fleet.run(2)
    assert fleet.latest(old).reason.code is Code.MACHINE_SILENT
    assert serving(fleet) and not (chat(fleet).crashes or chat(fleet).failed_on)


@pytest.mark.parametrize(
    ("machines", "racks", "old", "new", "limits"),
    [
        (12, 1, 3, 3, {}),
        (9, 1, 3, 3, {"max_unavailable": 1}),
        (9, 3, 3, 3, {"max_unavailable": 1}),
        (12, 1, 3, 3, {"max_unavailable": 1, "max_surge": 0}),
        (9, 1, 2, 3, {"max_unavailable": 1}),
        (6, 1, 1, 2, {"max_unavailable": 1}),
        (9, 1, 3, 1, {"max_unavailable": 1}),
    ],
)
def test_a_roll_counts_replicas_and_keeps_its_room(machines, racks, old, new, limits):
    fleet = deployed(machines, 3, old, racks, drain_s=1, **limits)
    change(fleet, version="a:2", machines=new)
    if machines == 3 * old:
        rival(fleet, 3)

    def check() -> None:
        assert len(serving(fleet)) >= 3 - limits.get("max_unavailable", 0)
        assert len(fleet.catalog.starts_of_deployment["chat"]) <= 3 + limits.get("max_surge", 1)

    fleet.run(60, check)
    assert [(each.spec.version, len(each.machines)) for each in serving(fleet)] == [("a:2", new)] * 3


def test_a_release_that_fails_on_one_rank_halts_after_three_replicas():
    fleet = deployed(12, 2)
    fleet.breaks = lambda start: start.spec.version == "a:2" and start.rank == 1
    change(fleet, version="a:2")
    run_until(fleet, lambda: chat(fleet).halted)
    failed = [each for each in fleet.ended.values() if each.group and each.state is State.FAILED]
    assert chat(fleet).failures == len(failed) >= 3
    assert [(each.spec.version, len(each.machines)) for each in serving(fleet)] == [("a:1", 3)] * 2


def test_a_version_in_parts_brings_its_size_and_each_rank_keeps_to_its_own_part():
    fleet = fleet_of(4)
    for version in ("p:1", "p:2"):
        files = tuple(
            replace(manifest(f"{version}{rank}").files[0], path=f"rank-{rank}") for rank in range(3)
        )
        terms = Terms(3, tuple((file.path,) for file in files))
        fleet.submit(commands.SaveVersion(replace(manifest(version), files=files), 1, 0, terms=terms))
    fleet.scale("p:1", 1, max_unavailable=1, drain_s=0)
    fleet.run(5)
    (first,) = serving(fleet)
    fleet.scheduler.submit(commands.ChangeDeployment("chat", DeploymentChanges(version="p:2")), fleet.now)
    asked = {}
    fleet.scheduler.planner.warm_on = asked.__setitem__
    fleet.run(1)
    assert asked == {f"p:2~{rank}": [machine] for rank, machine in enumerate(first.machines)}
    fleet.run(15)
    (old,) = serving(fleet)
    assert old.spec.version == "p:2" and not any(asked.values())
    fleet.silence(old.machines[1])
    fleet.run(1)
    (spare,) = fleet.catalog.machines.keys() - old.machines
    assert {copy: machines for copy, machines in asked.items() if machines} == {"p:2~1": [spare]}
    fleet.submit(commands.DeclareDead((old.machines[1],)))
    fleet.run(3)
    (new,) = serving(fleet)
    assert [a == b for a, b in zip(old.machines, new.machines, strict=True)] == [True, False, True]
    assert not any(asked.values())
    change(fleet, version="a:1")
    assert chat(fleet).spec.machines is None
    change(fleet, version="p:1", machines=1)
    change(fleet, version="p:2")
    assert chat(fleet).spec.machines == 1


def restored(fleet: Fleet, members: list[Start]) -> Fleet:
    """A catalog that knows nothing of these servers, and has yet to hear of any machine."""
    fresh = fleet_of(len(fleet.catalog.machines))
    fresh.fail_over()
    fresh.silent |= {each.machine for each in members}
    return fresh


def turn_up(fleet: Fleet, member: Start) -> None:
    held = replace(holding(member, Phase.READY), deployment=member.deployment)
    fleet.report(member.machine, held)
    fleet.submit(commands.AdoptServers(member.machine, (held,), ()))


def test_a_group_is_adopted_member_by_member_and_offered_once_it_is_whole():
    fleet = deployed(3, 1)
    (replica,) = serving(fleet)
    fresh = restored(fleet, members := fleet.catalog.bookings(replica))
    for member in reversed(members):
        assert not serving(fresh)
        turn_up(fresh, member)
        fresh.run(20)
    assert [(each.name, each.machines) for each in serving(fresh)] == [(replica.name, replica.machines)]
    assert (chat(fresh).replicas, chat(fresh).spec) == (1, replica.spec)


@pytest.mark.parametrize("is_heard", [True, False])
def test_an_adopted_group_ends_if_a_member_is_gone(is_heard):
    fleet = fleet_of(2)
    replica, _ = group_on(fleet, 2)
    fleet.run(1)
    fresh = restored(fleet, members := fleet.catalog.bookings(replica))
    turn_up(fresh, members[1])
    fresh.silent -= {each.machine for each in members[not is_heard :]}
    fresh.run(2 if is_heard else 302)
    assert fresh.latest(replica).state is State.LOST and not fresh.catalog.starts
    turn_up(fresh, members[0])
    assert not fresh.catalog.starts


def test_a_group_is_replaced_but_not_called_failed_while_a_member_may_answer_on_a_silent_machine():
    fleet = QueueFleet(3)
    fleet.deploy("chat", StartSpec("a:1", machines=2), 1)
    fleet.run(5)
    (replica,) = fleet.serving("chat")
    head, tail = fleet.catalog.bookings(replica)
    fleet.silence(head.machine)
    fleet.breaks = lambda start: start.name == tail.name
    fleet.run(3)
    assert fleet.latest(replica).state is State.STOPPING
    assert fleet.serving("chat")[0].machines[1] == tail.machine
    fleet.restore(head.machine)
    fleet.run(1)
    assert fleet.latest(replica).state is State.FAILED and fleet.catalog.deployments["chat"].reason is None


@pytest.mark.parametrize("is_dead", [True, False])
def test_an_adopted_group_waits_for_a_machine_that_has_yet_to_enrol_again(is_dead):
    fleet = deployed(3, 1)
    (replica,) = serving(fleet)
    fresh = restored(fleet, members := fleet.catalog.bookings(replica))
    first, *others = members
    for each in others:
        fresh.catalog.apply(replace(fresh.catalog.machines[each.machine], dead=is_dead))
        fresh.catalog.apply(Enrolment(each.machine, None, released_key="lost", unheard=is_dead))
    fresh.silent.discard(first.machine)
    fresh.fail_over(rebuilt=True)
    turn_up(fresh, first)
    fresh.run(310)
    assert fresh.latest(replica).state is State.PLACED
    fresh.submit(commands.DeclareDead((others[0].machine,)))
    fresh.run(5)
    assert fresh.latest(replica).state is State.LOST


@pytest.mark.parametrize("order", [1, -1])
def test_a_group_that_is_adopted_during_a_reload_goes_on_once_the_hook_returns(order):
    fleet = fleet_of(2)
    replica, _ = group_on(fleet, 2)
    fleet.run(1)
    fresh = restored(fleet, members := fleet.catalog.bookings(replica))
    done = [holding(replace(each, spec=replace(each.spec, version="a:2")), Phase.READY) for each in members]
    in_hook = replace(
        holding(members[1], Phase.READY),
        reason=Reason(Code.NOT_READY, "in its hook", "reloading"),
        loads=(Load(MAIN, "a:2", 1, Step.LOADING),),
    )
    for member, held in [*zip(members, (done[0], in_hook), strict=True)][::order]:
        fresh.report(member.machine, held)
        fresh.submit(commands.AdoptServers(member.machine, (held,), ()))
    fresh.run(25)
    fresh.report(members[1].machine, done[1])
    fresh.run(1)
    assert fresh.latest(replica).state is State.RUNNING
    assert {each.spec.version for each in fresh.catalog.starts.values()} == {"a:2"}
