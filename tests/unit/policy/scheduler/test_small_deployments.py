"""Deployments of one or two replicas, on full fleets, beside rivals and across changes of leader."""

import pytest
from msgspec.structs import replace

from tests.support.policy.deployments import change, chat, crash, deployed, rival, run_until, versions
from tests.support.policy.scheduling import Fleet, holding
from tests.support.simulation.small_rolls import LINGERING, RivalledFleet, simulate_small_roll
from weightline.policy.scheduler.deployments.census import is_out_of_reach
from weightline.records import commands
from weightline.records.deployments import Deployment, RollLimits
from weightline.records.machines import Duty
from weightline.records.reasons import Code, Reason
from weightline.records.reports import Holding, Phase
from weightline.records.starts import StartSpec, State


def drain(fleet: Fleet, machine: str) -> None:
    fleet.submit(commands.SetDuty((machine,), Duty.DRAINING))


def never_ready(fleet: Fleet) -> None:
    fleet.loads = lambda start: start.spec.version != "a:1"


@pytest.mark.parametrize("replicas", [1, 2])
@pytest.mark.parametrize("while_loading", [False, True])
def test_a_release_that_dies_under_traffic_is_rolled_back(replicas, while_loading):
    fleet = deployed(4, replicas)
    change(fleet, version="a:2")
    fleet.run(30)
    fleet.breaks = lambda s: s.spec.version == "a:2" and (while_loading or s.state is State.RUNNING)
    fleet.run(30)
    assert chat(fleet).halted
    assert len(fleet.running("a:1")) == replicas


@pytest.mark.parametrize(("keeps_dying", "good"), [(True, "a:1"), (False, "a:2")])
def test_only_a_release_that_keeps_dying_loses_its_place_as_the_last_good_one(keeps_dying, good):
    fleet = deployed(4, 1)
    change(fleet, version="a:2")
    fleet.run(30)
    fleet.breaks = lambda start: start.spec.version == "a:2" and start.state is State.RUNNING
    fleet.run(30 if keeps_dying else 0.25)
    change(fleet, version="a:3")
    assert chat(fleet).last_good.version == good


@pytest.mark.parametrize(("machines", "gpus"), [(2, 2), (5, 1)])
def test_no_good_replica_is_lost_when_every_free_gpu_is_broken(machines, gpus):
    fleet = deployed(machines, 3, gpus)
    sound = {(start.machine, start.gpus) for start in fleet.running()}
    fleet.breaks = lambda start: (start.machine, start.gpus) not in sound
    change(fleet, version="a:2")
    fleet.run(300)
    assert {(start.machine, start.gpus) for start in fleet.running("a:1")} == sound
    fleet.breaks = lambda _: False
    run_until(fleet, lambda: versions(fleet) == 3 * ["a:2"], 120)


def test_a_machine_that_breaks_after_a_roll_does_not_undo_it():
    fleet = deployed(2, 1)
    change(fleet, version="a:2")
    fleet.run(30)
    rival(fleet, 1)
    fleet.breaks = lambda start: start.deployment == "chat"
    fleet.run(15)
    fleet.breaks = lambda _: False
    fleet.run(40)
    assert (chat(fleet).halted, len(fleet.running("a:2"))) == (False, 1)


@pytest.mark.parametrize(("gpus", "surge", "unavailable"), [(1, 1, 0), (1, 1, 1), (8, 0, 1)])
def test_an_old_replica_that_hangs_while_loading_does_not_keep_the_next_release_out(gpus, surge, unavailable):
    fleet = deployed(1, 1, gpus, max_surge=surge, max_unavailable=unavailable, drain_s=0)
    fleet.loads = lambda start: start.spec.version == "a:1"
    fleet.submit(commands.StopStarts((fleet.running()[0].name,)))
    fleet.run(5)
    change(fleet, version="a:2")
    fleet.run(5)
    assert fleet.running("a:2")


def test_a_stand_in_that_hangs_while_loading_gives_way_within_max_unavailable():
    fleet = deployed(1, 1, max_unavailable=1, drain_s=0)
    fleet.loads = lambda start: start.spec.version == "a:1"
    fleet.breaks = lambda start: start.spec.version == "a:2" and len(fleet.ended) < 2
    change(fleet, version="a:2")
    fleet.run(20)
    assert fleet.running("a:2")


def test_stopping_the_new_replicas_of_a_roll_brings_no_old_release_back():
    fleet = deployed(2, 3, 4, max_surge=0, max_unavailable=1)
    change(fleet, version="a:2")
    while fleet.running("a:1"):
        fleet.run(0.25)
    fleet.submit(commands.StopStarts(tuple(start.name for start in fleet.running())))
    assert len(fleet.catalog.starts) == 3
    fleet.run(20)
    assert len(fleet.running("a:2")) == 3
    assert sum(start.spec.version == "a:1" for start in fleet.ended.values()) == 3


@pytest.mark.parametrize("load_s", [2, 60])
@pytest.mark.parametrize("once_ready", [False, True])
def test_one_broken_machine_rolls_no_release_back(load_s, once_ready):
    fleet = deployed(5, 3, max_surge=2)
    broken = next(name for name in fleet.catalog.machines if not fleet.catalog.starts_on[name])
    fleet.breaks = lambda s: s.machine == broken and (s.state is State.RUNNING or not once_ready)
    fleet.loads = lambda start: start.machine != broken and fleet.age_s(start) < load_s
    change(fleet, version="a:2")
    reasons = []
    fleet.run(300, lambda: reasons.append(chat(fleet).reason))
    assert not chat(fleet).halted
    assert not {reason.cause for reason in reasons if reason} & {"keeps_failing", "crash_loop"}
    assert len(fleet.running("a:2")) == 3


@pytest.mark.parametrize("unavailable", [0, 1])
@pytest.mark.parametrize("at_fault", ["machine", "release"])
def test_a_roll_that_may_dip_gets_past_a_broken_machine_that_has_the_only_free_room(at_fault, unavailable):
    fleet = deployed(4, 3, max_unavailable=unavailable)
    (free,) = [name for name in fleet.catalog.machines if not fleet.catalog.starts_on[name]]
    fleet.breaks = lambda s: s.machine == free if at_fault == "machine" else s.spec.version == "a:2"
    change(fleet, version="a:2")
    fleet.run(90)
    finishes = at_fault == "machine" and unavailable > 0
    assert (chat(fleet).halted, versions(fleet)) == (not finishes, 3 * ["a:2" if finishes else "a:1"])
    assert not any(m.set_aside_until for m in fleet.catalog.machines.values() if m.name != free)


def test_no_rollback_goes_to_a_release_whose_runtime_is_gone():
    fleet = deployed(1, 1, gpus=2)
    fleet.spec = replace(fleet.spec, runtimes={"checksum": (), "new": ()})
    fleet.join("m0", "second")
    change(fleet, runtime="new")
    fleet.run(30)
    fleet.spec = replace(fleet.spec, runtimes={"new": ()})
    fleet.join("m0", "third")
    fleet.run(1)
    fleet.breaks = lambda start: fleet.age_s(start) > 5
    fleet.run(60)
    fleet.breaks = lambda _: False
    fleet.run(70)
    assert len(fleet.running()) == 1


@pytest.mark.parametrize("replicas", [1, 3])
@pytest.mark.parametrize("meanwhile", ["nothing", "failover", "another release"])
def test_a_replica_that_is_lost_in_a_roll_is_replaced_with_the_good_release(replicas, meanwhile):
    fleet = deployed(8, replicas)
    never_ready(fleet)
    change(fleet, version="a:2")
    fleet.run(5)
    crash(fleet, fleet.running()[0])
    if meanwhile == "failover":
        fleet.fail_over()
    if meanwhile == "another release":
        fleet.run(0.25)
        change(fleet, version="a:3")
    fleet.run(10)
    assert len(fleet.running("a:1")) == replicas


def test_loading_replicas_leave_a_place_for_a_stand_in_after_a_scale_down():
    fleet = deployed(12, 8)
    never_ready(fleet)
    change(fleet, version="a:2")
    change(fleet, replicas=2)
    fleet.run(10)
    crash(fleet, fleet.running()[0])
    fleet.run(10)
    assert len(fleet.running("a:1")) == 2


@pytest.mark.parametrize("cause", ["unkillable", "daemon_not_stopped"])
@pytest.mark.parametrize("ready", [False, True])
def test_a_replica_whose_processes_will_not_end_is_replaced(cause, ready):
    fleet = Fleet(2)
    fleet.publish("a:1")
    fleet.loads = lambda _: not ready
    fleet.scale("a:1", 1)
    fleet.run(5)
    (stuck,) = fleet.catalog.starts.values()
    fleet.loads, usual = lambda _: False, fleet._holding
    held = holding(stuck, Phase.READY if ready else Phase.STARTING, Reason(Code.STALLED, "it hangs", cause))
    fleet._holding = lambda start: held if start.name == stuck.name else usual(start)
    fleet.run(20)
    fleet.fail_over()
    fleet.run(20)
    (replacement,) = [start for start in fleet.running() if start.name != stuck.name]
    assert (replacement.reason, fleet.ended) == (None, {})
    assert is_out_of_reach(chat(fleet), fleet.latest(stuck), None)


@pytest.mark.parametrize("width", [1, 2])
@pytest.mark.parametrize("meanwhile", ["nothing", "failover", "another release"])
def test_a_waiting_deployment_gets_none_of_the_room_that_a_roll_frees(width, meanwhile):
    fleet = deployed(3, 3, gpus=width, width=width, max_unavailable=1)
    rival(fleet, 1, width=width)
    change(fleet, version="a:2", gpus=width)
    while not any(
        start.state is State.STOPPING and not start.stop_at for start in fleet.catalog.starts.values()
    ):
        fleet.run(0.25)
    if meanwhile == "failover":
        fleet.fail_over()
    if meanwhile == "another release":
        change(fleet, version="a:3", gpus=width)
    fleet.run(90)
    assert len(fleet.running(chat(fleet).spec.version)) == 3


def test_two_rolls_that_clear_one_machine_each_keep_their_room():
    fleet = deployed(1, 2, gpus=4, max_unavailable=1)
    rival(fleet, 2)
    fleet.run(10)
    change(fleet, version="a:2")
    rival(fleet, 2, "a:3")
    fleet.run(90, lambda: fleet.start("other:1"))
    assert (len(fleet.running("a:2")), len(fleet.running("a:3"))) == (2, 2)


def test_replicas_whose_workers_end_slowly_count_against_the_surge_and_are_waited_for():
    fleet = RivalledFleet(8, 1)
    fleet.publish("good:1", "good:2")
    fleet.linger_s = 8
    fleet.scale("good:1", 3, max_surge=1, drain_s=0)
    fleet.run(5)
    change(fleet, version="good:2")
    most = []
    fleet.run(60, lambda: most.append(len(fleet.replicas)))
    assert (max(most), len(fleet.running("good:2"))) == (4, 3)
    assert not is_out_of_reach(chat(fleet), fleet.running()[0], LINGERING)


def test_new_servers_that_keep_failing_say_so_beside_healthy_old_ones():
    fleet = deployed(4, 2, gpus=2)
    old = {start.name for start in fleet.running()}
    fleet.breaks = lambda start: start.name not in old
    change(fleet, replicas=4)
    fleet.run(30)
    assert chat(fleet).reason.cause == "keeps_failing"


@pytest.mark.parametrize("limits", [{}, {"max_surge": 0, "max_unavailable": 1}])
def test_a_drain_ends_beside_a_release_that_cannot_be_placed(limits):
    fleet = deployed(4, 2, **limits)
    change(fleet, labels={"typo": "1"})
    machine = fleet.running()[0].machine
    drain(fleet, machine)
    fleet.run(20)
    assert (len(fleet.running("a:1")), fleet.catalog.starts_on[machine]) == (2, {})


def test_a_drain_leaves_a_deployments_pin_to_its_owner():
    fleet = Fleet(0)
    fleet.spec = replace(fleet.spec, runtimes={"pin": ()})
    for name in ("m0", "m1"):
        fleet.join(name)
    fleet.publish("a:1")
    fleet.scale(StartSpec("a:1", runtime="pin"), 1)
    fleet.run(5)
    (pin,) = fleet.running()
    drain(fleet, pin.machine)
    fleet.run(30)
    assert fleet.running() == [pin]
    fleet.submit(commands.StopStarts((pin.name,)))
    fleet.run(10)
    assert [start.machine != pin.machine for start in fleet.catalog.starts.values()] == [True]


@pytest.mark.parametrize("cause", ["drain", "silence"])
def test_a_replacement_does_not_join_the_surviving_replica(cause):
    fleet = deployed(6, 2, gpus=8)
    machine = fleet.running()[0].machine
    drain(fleet, machine) if cause == "drain" else fleet.silence(machine)
    fleet.run(30)
    assert len({start.machine for start in fleet.running()} - {machine}) == 2


def test_rolls_of_an_adapter_keep_replicas_spread():
    fleet = RivalledFleet(6, 8)
    fleet.publish("good:1", *(f"adapter:{number}" for number in range(12)))
    for number in range(12):
        release = StartSpec("good:1", with_versions={"adapter": f"adapter:{number}"})
        fleet.scale(release, 2, max_surge=1, drain_s=0)
        fleet.run(15)
        assert len({start.machine for start in fleet.running()}) == 2


def test_a_stop_does_not_cut_the_drain_of_a_deleted_deployments_replica():
    fleet = deployed(1, 1, drain_s=30)
    (replica,) = fleet.running()
    fleet.submit(commands.DeleteDeployment("chat"))
    fleet.submit(commands.StopStarts((replica.name,)))
    fleet.run(25)
    assert fleet.latest(replica).stop_at


@pytest.mark.parametrize("cause", ["drain", "silence"])
def test_a_replica_that_loses_its_machine_while_queued_gives_a_reason_and_keeps_its_turn(cause):
    fleet = deployed(2, 0)
    (other,) = fleet.start("other:1")
    (machine,) = fleet.stuck = set(fleet.catalog.machines) - {other.machine}
    change(fleet, replicas=1)
    drain(fleet, machine) if cause == "drain" else fleet.silence(machine)
    fleet.run(20)
    assert chat(fleet).reason.code is Code.NO_CAPACITY
    fleet.report(other.machine, holding(fleet.latest(other), Phase.EXITED))
    assert fleet.start("other:1")[0].state is State.REFUSED


@pytest.mark.parametrize("failover", [False, True])
def test_a_waiting_deployment_gets_an_uncordoned_machine_before_a_later_start(failover):
    fleet = deployed(1, 0)
    fleet.submit(commands.SetDuty(("m0",), Duty.CORDONED))
    change(fleet, replicas=1)
    if failover:
        fleet.fail_over()
        fleet.report("m0")
    fleet.scheduler.submit(commands.SetDuty(("m0",), Duty.ACTIVE), fleet.now)
    assert fleet.start("other:1")[0].state is State.REFUSED


def test_a_deployment_that_was_rolled_back_also_says_that_it_lacks_room():
    fleet = deployed(4, 2)
    fleet.breaks = lambda start: start.spec.version == "a:2"
    change(fleet, version="a:2")
    fleet.run(30)
    rollback = chat(fleet).reason
    change(fleet, replicas=6)
    fleet.run(5)
    assert (chat(fleet).reason.code, chat(fleet).reason.cause) == (Code.BAD_RELEASE, "no_capacity")
    assert rollback.message in chat(fleet).reason.message and "free GPU" in chat(fleet).reason.message
    change(fleet, replicas=2)
    assert chat(fleet).reason == rollback


def test_a_new_leader_keeps_the_loading_replacement_of_a_silent_replica():
    fleet = deployed(3, 1)
    fleet.loads = lambda _: True
    fleet.silence(fleet.running()[0].machine)
    fleet.run(20)
    before = set(fleet.catalog.starts)
    fleet.fail_over()
    fleet.run(20)
    assert (set(fleet.catalog.starts), len(before)) == (before, 2)


def test_a_backup_from_the_middle_of_a_roll_stops_no_replica_that_is_being_adopted():
    fleet = Fleet(8)
    fleet.publish("a:1", "a:2")
    spec, good = StartSpec("a:2", 1), StartSpec("a:1", 1)
    fleet.catalog.apply(
        Deployment("chat", spec, 3, RollLimits(), fleet.now, last_good=good, restored=True, standing=3)
    )
    fleet.scheduler.follow(fleet.catalog, fleet.now)
    fleet.scheduler.lead(2, fleet.now)
    for machine in list(fleet.catalog.machines)[:4]:
        held = Holding(f"s-{machine}", 1, spec, (0,), Phase.STARTING, deployment="chat")
        fleet.scheduler.submit(commands.AdoptServers(machine, (held,)), fleet.now)
    fleet.commit()
    fleet.run(10)
    assert len(fleet.running("a:2")) == len(fleet.catalog.starts) == 4


def test_a_roll_on_a_machine_where_no_release_starts_says_so_and_serves_once_it_is_mended():
    fleet = deployed(1, 1, max_unavailable=1)
    fleet.breaks = lambda start: start.state is State.PLACED
    change(fleet, version="a:2")
    fleet.run(120)
    assert (chat(fleet).halted, chat(fleet).reason.cause) == (True, "server_exited")
    fleet.breaks = lambda _: False
    fleet.run(130)
    assert (versions(fleet), chat(fleet).halted) == (["a:2"], False)


@pytest.mark.parametrize("broken_s", [10, 25, 47, 120, 333, 1_000])
def test_a_sound_release_that_halted_on_a_full_fleet_goes_on_once_its_machine_is_mended(broken_s):
    fleet = deployed(1, 1, max_unavailable=1)
    fleet.breaks = lambda start: start.state is State.PLACED
    change(fleet, version="a:2")
    fleet.run(broken_s)
    fleet.breaks = lambda _: False
    fleet.run(150)
    assert fleet.running("a:2")


@pytest.mark.parametrize("seed", [72, 766, 787, 808, 1512, 1543])
def test_rare_runs_of_the_simulation(seed):
    """Each has a stand-in or a broken machine at an awkward moment, or a failure that hid a lack of room."""
    assert simulate_small_roll(seed)


@pytest.mark.parametrize("failures", [1, 9])
def test_a_roll_keeps_its_room_on_a_held_back_machine_when_a_new_server_fails(failures):
    fleet = deployed(1, 1, gpus=2, max_unavailable=1)
    fleet.start("other:1")
    rival(fleet, 1, width=2)
    fleet.breaks = lambda start: start.spec.version == "a:2" and len(fleet.ended) <= failures
    change(fleet, version="a:2")
    fleet.run(90)
    assert (chat(fleet).halted, len(fleet.running(chat(fleet).target.version))) == (failures > 1, 1)
