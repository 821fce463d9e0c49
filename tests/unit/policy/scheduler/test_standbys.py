"""Standbys serve in one commit when they are needed, and count for nothing until then."""

from collections import Counter
from itertools import pairwise, product
from random import Random

import pytest
from msgspec.structs import replace

from tests.support.policy.attaching import AttachingFleet
from tests.support.policy.deployments import LOAD_S, change, chat, crash, move, run_until
from tests.support.policy.reloading import ReloadingFleet
from tests.support.policy.scheduling import Fleet, holding, manifest
from weightline.policy.planner.index.fleet import MOST_GPULESS_STANDBYS
from weightline.policy.scheduler.deployments import standbys as of_deployments
from weightline.records import commands
from weightline.records.attachments import Target
from weightline.records.deployments import DeploymentChanges
from weightline.records.machines import Duty
from weightline.records.reasons import Code, Reason
from weightline.records.reports import CopyWork, Phase
from weightline.records.starts import BEHIND_STANDBYS, Start, StartSpec, State


def deployed(replicas: int, standby: int, size: int = 8, each: int = 1, **more: object) -> AttachingFleet:
    fleet = AttachingFleet(size, each, racks=2)
    for machine, version in product(fleet.catalog.machines, ("m:1", "m:2")):
        fleet.hold(machine, version)
    fleet.loads = lambda start: fleet.age_s(start) < LOAD_S
    changes = DeploymentChanges("m:1", replicas, standby=standby, **more)
    assert fleet.submit(commands.ChangeDeployment("chat", changes, create=True)).refusal is None
    fleet.run(3 * LOAD_S)
    return fleet


def serving(fleet: Fleet) -> set[str]:
    return {start.name for start in fleet.running() if start.is_serving and not start.member}


def standbys(fleet: Fleet) -> list[Start]:
    starts = fleet.catalog.standbys_of["chat"].values()
    return [start for start in starts if start.standby and start.state is not State.STOPPING]


def ready(fleet: Fleet) -> set[str]:
    return {start.name for start in standbys(fleet) if start.state is State.RUNNING}


@pytest.mark.parametrize("machines", [1, 2])
def test_a_higher_count_serves_in_its_own_commit_and_standbys_follow(machines):
    fleet = deployed(1, 2, size=10, machines=machines)
    before, waiting = serving(fleet), ready(fleet)
    assert (len(before), len(waiting)) == (1, 2)
    change(fleet, replicas=3)
    assert serving(fleet) == before | waiting and not fleet.ended
    assert chat(fleet).activations == 2 and chat(fleet).saved_s >= 2 * LOAD_S
    fleet.run(3 * LOAD_S)
    assert len(ready(fleet)) == 2 and len(serving(fleet)) == 3


def test_those_that_are_ready_go_first_and_then_those_that_are_starting():
    fleet = deployed(0, 1)
    first = ready(fleet)
    change(fleet, standby=2)
    run_until(fleet, lambda: any(start.state is State.PLACED for start in standbys(fleet)))
    both = {start.name for start in standbys(fleet)}
    change(fleet, replicas=1)
    assert serving(fleet) == first
    change(fleet, replicas=2)
    assert fleet.catalog.starts_of_deployment["chat"].keys() == both


@pytest.mark.parametrize("machines", [1, 2])
def test_a_lower_count_leaves_standbys_after_their_drain(machines):
    fleet = deployed(3, 0, size=3 * machines, machines=machines, drain_s=4)
    before = serving(fleet)
    change(fleet, replicas=0, standby=2)
    fleet.run(3.5)
    assert not serving(fleet) and not standbys(fleet)
    fleet.run(2)
    assert len(ready(fleet)) == 2 and ready(fleet) < before


def test_a_count_that_comes_back_ends_the_drain():
    fleet = deployed(2, 1, size=2, drain_s=60)
    before = serving(fleet)
    change(fleet, replicas=1)
    fleet.run(1)
    change(fleet, replicas=2)
    fleet.run(90)
    assert serving(fleet) == before and not fleet.ended and not chat(fleet).activations


def test_one_that_is_stopped_while_it_stands_down_keeps_its_drain():
    fleet = deployed(1, 1, size=1, drain_s=10)
    change(fleet, replicas=0)
    fleet.run(4)
    change(fleet, standby=0)
    fleet.run(5.5)
    assert not fleet.ended
    fleet.run(2)
    assert not fleet.catalog.starts


def test_each_replica_that_dies_is_replaced_at_once_whatever_the_pause():
    fleet = deployed(1, 6)
    for _ in range(5):
        waiting = ready(fleet)
        crash(fleet, *(fleet.catalog.starts[name] for name in serving(fleet)))
        fleet.run(0.25)
        assert len(serving(fleet)) == 1 and serving(fleet) <= waiting
    assert chat(fleet).failures + chat(fleet).crashes == 5


def test_a_server_that_is_down_is_replaced_before_its_processes_have_gone_and_its_failure_counts():
    fleet = deployed(1, 1)
    (replica,), waiting = map(fleet.catalog.starts.get, serving(fleet)), ready(fleet)
    down = Reason(Code.SERVER_EXITED, "exit status 1", "processes_remain")
    for _ in range(2):
        fleet.report(replica.machine, holding(replica, Phase.READY, down))
        fleet.commit()
        assert serving(fleet) == waiting and fleet.latest(replica).state is State.RUNNING
    crash(fleet, replica)
    fleet.run(0.25)
    assert fleet.latest(replica).state is State.FAILED and chat(fleet).crashes == 1


def test_one_serves_while_a_machine_is_silent_and_stands_by_again_when_that_is_back():
    fleet = deployed(1, 1, size=2)
    (replica,), waiting = map(fleet.catalog.starts.get, serving(fleet)), ready(fleet)
    fleet.silence(replica.machine)
    fleet.run(0.25)
    assert serving(fleet) == waiting
    fleet.restore(replica.machine)
    fleet.run(10)
    assert len(serving(fleet)) == len(ready(fleet)) == 1 and not fleet.ended


@pytest.mark.parametrize("trouble", ["unhealthy", "silent", "cordoned", "retired"])
def test_none_is_activated_where_no_replica_could_serve(trouble):
    fleet = deployed(1, 1, size=2)
    (standby,), (replica,) = standbys(fleet), fleet.catalog.starts_of_deployment["chat"].values()
    match trouble:
        case "unhealthy":
            fleet.unhealthy.add(standby.name)
        case "silent":
            fleet.silence(standby.machine)
        case "cordoned":
            fleet.scheduler.submit(commands.SetDuty((standby.machine,), Duty.CORDONED), fleet.now)
        case "retired":
            fleet.scheduler.submit(commands.RetireVersion("m:1", force=True), fleet.now)
    crash(fleet, replica)
    fleet.run(1)
    assert fleet.latest(standby).standby


@pytest.mark.parametrize(("duty", "gpus"), [(Duty.CORDONED, ()), (Duty.CORDONED, (0,)), (Duty.DRAINING, ())])
def test_none_is_activated_past_a_cordon_of_the_same_commit(duty, gpus):
    fleet = deployed(1, 1, size=2)
    (standby,) = standbys(fleet)
    fleet.scheduler.submit(commands.SetDuty((standby.machine,), duty, gpus=gpus), fleet.now)
    change(fleet, replicas=2)
    assert fleet.latest(standby).standby


def test_standbys_follow_a_roll_once_the_new_release_has_served():
    fleet = deployed(2, 2)
    old = ready(fleet)
    change(fleet, version="m:2", replicas=3)
    assert ready(fleet) == old
    fleet.run(10 * LOAD_S)
    assert all(fleet.ended[name].standby for name in old)
    assert [start.spec.version for start in fleet.running()] == ["m:2"] * 5 and len(ready(fleet)) == 2


def test_at_zero_a_new_release_is_never_served_by_an_old_standby():
    fleet = deployed(1, 1)
    change(fleet, replicas=0)
    fleet.run(LOAD_S)
    change(fleet, version="m:2", replicas=1)
    assert not serving(fleet)
    fleet.run(3 * LOAD_S)
    assert [start.spec.version for start in fleet.running()] == ["m:2"] * 2


def test_beside_a_canary_they_run_the_good_release():
    fleet = deployed(2, 2)
    change(fleet, version="m:2", canary=1)
    fleet.run(5 * LOAD_S)
    change(fleet, replicas=4)
    assert sorted(fleet.catalog.starts[name].spec.version for name in serving(fleet)) == [*["m:1"] * 3, "m:2"]
    assert move(fleet, "promote") is None
    fleet.run(20 * LOAD_S)
    assert [start.spec.version for start in standbys(fleet)] == ["m:2"] * 2


def test_time_as_a_standby_does_not_count_towards_min_ready():
    fleet = deployed(2, 2, min_ready_s=100, max_surge=1)
    change(fleet, version="m:2")
    run_until(fleet, lambda: any(s.activated_at for s in fleet.running("m:2")))
    fleet.run(95)
    assert len(fleet.running("m:1")) == 1


def test_standbys_that_crash_back_off_and_halt_nothing():
    fleet = deployed(1, 0)
    change(fleet, version="m:2")
    fleet.run(5 * LOAD_S)
    fleet.breaks = lambda start: start.standby
    change(fleet, standby=2)
    fleet.run(300)
    assert 6 <= sum(start.state is State.FAILED for start in fleet.ended.values()) <= 24
    assert (chat(fleet).halted, chat(fleet).failures, chat(fleet).reason) == (False, 0, None)
    fleet.breaks = lambda _: False
    assert "exit status 1" in chat(fleet).why_fewer_standbys.message
    fleet.run(90)
    assert len(ready(fleet)) == 2 and chat(fleet).why_fewer_standbys is None


def test_one_under_an_earlier_definition_of_its_runtime_is_replaced():
    fleet = AttachingFleet(0)
    fleet.spec = replace(fleet.spec, runtime_digests={"checksum": "first"})
    fleet.join("m0")
    fleet.hold("m0", "m:1")
    fleet.submit(commands.ChangeDeployment("chat", DeploymentChanges("m:1", 0, standby=1), create=True))
    fleet.run(LOAD_S)
    before = ready(fleet)
    fleet.spec = replace(fleet.spec, runtime_digests={"checksum": "second"})
    fleet.join("m0", "restarted")
    fleet.hold("m0", "m:1")
    fleet.run(LOAD_S)
    assert len(before) == len(ready(fleet)) == 1 and ready(fleet) != before


def test_they_have_the_attachments_of_every_replica_and_follow_their_changes():
    fleet = deployed(1, 1)
    (standby,) = ready(fleet)
    fleet.attach("all", "a:1"), fleet.attach("one", "a:1", replicas=1)
    fleet.run(10)
    assert fleet.loaded(standby) == {"all": "a:1"}
    assert (fleet.view("all").state, fleet.view("all").attached) == ("attached", 1)
    fleet.attach("all", "a:2")
    fleet.run(30)
    change(fleet, replicas=2)
    assert fleet.routed("all") == dict.fromkeys(serving(fleet), "a:2") and standby in serving(fleet)


def test_at_zero_none_keeps_the_earlier_version_of_an_attachment():
    fleet = deployed(1, 1, size=1)
    fleet.attach("all", "a:1")
    fleet.run(10)
    change(fleet, replicas=0)
    fleet.run(10)
    fleet.attach("all", "a:2")
    change(fleet, replicas=1)
    assert serving(fleet) and "a:1" not in fleet.routed("all").values()


def test_they_go_with_their_deployment_and_outlast_a_write_that_does_not_name_them():
    fleet = deployed(1, 2)
    fleet.scale("m:1", 1, drain_s=1)
    assert len(ready(fleet)) == 2
    fleet.submit(commands.DeleteDeployment("chat"))
    fleet.run(3)
    assert not fleet.catalog.starts


def test_an_agent_of_the_last_release_keeps_none():
    fleet = Fleet(2)
    fleet.publish("m:1")
    fleet.scale("m:1", 2)
    fleet.run(5)
    change(fleet, replicas=0, standby=2)
    fleet.run(30)
    assert not fleet.catalog.starts and len(fleet.ended) == 2


def test_a_pin_cannot_stand_by():
    changes = DeploymentChanges("m:1", 1, runtime="pin", standby=1)
    refusal = AttachingFleet(1).submit(commands.ChangeDeployment("chat", changes, create=True)).refusal
    assert refusal.code is Code.BAD_REQUEST


def test_the_disk_room_that_a_roll_frees_is_found_beside_a_standby_of_the_old_release():
    fleet = Fleet(0, gpus=2, disk_bytes=1_500_000)
    fleet.upgrade_agents()
    fleet.join("m0")
    fleet.publish("m:1", "m:2")
    fleet.scale("m:1", 1, max_unavailable=1, drain_s=0)
    change(fleet, standby=1)
    run_until(fleet, lambda: ready(fleet))
    fleet.run(5)
    change(fleet, version="m:2")
    run_until(fleet, lambda: any(start.spec.version == "m:2" for start in fleet.catalog.starts.values()), 30)
    assert not chat(fleet).activations


def test_a_restart_replaces_the_standbys_too():
    fleet = deployed(2, 2)
    before = serving(fleet) | ready(fleet)
    fleet.submit(commands.ChangeDeployment("chat", DeploymentChanges(), restart=True))
    fleet.run(10 * LOAD_S)
    assert len(serving(fleet)) == len(ready(fleet)) == 2 and before == fleet.ended.keys()


@pytest.mark.parametrize("size", [1_400_000, 2_000_000])
@pytest.mark.parametrize("machines", [1, 2])
def test_the_disk_room_of_their_attachments_goes_to_a_start_and_stays_its_own(machines, size):
    fleet = AttachingFleet(machines, 2, disk_bytes=2_500_000)
    fleet.submit(commands.SaveVersion(manifest("wide:1", size=size), gpus=1, warm=0))
    changes = DeploymentChanges("m:1", 1, standby=1, machines=machines, drain_s=0)
    fleet.submit(commands.ChangeDeployment("chat", changes, create=True))
    fleet.attach("all", "a:1")
    fleet.run(10)
    change(fleet, replicas=0)
    fleet.run(10)
    (standby,) = standbys(fleet)
    assert fleet.catalog.bindings_on[standby.name]

    fleet.stuck.update(fleet.catalog.machines)
    (start,) = fleet.start("wide:1")
    assert start.state is State.QUEUED
    change(fleet, replicas=1)
    assert not serving(fleet)


@pytest.mark.parametrize("machines", [1, 2])
def test_they_reload_in_place_and_serve_no_release_before_they_have_it(machines):
    fleet = ReloadingFleet(2 * machines)
    fleet.publish("m:1", "m:2", "m:3")
    fleet.scale(StartSpec("m:1", machines=machines), 2, drain_s=0, max_unavailable=1)
    fleet.run(10)
    change(fleet, replicas=1, standby=1)
    change(fleet, version="m:2", reload=True)
    fleet.run(20)
    assert [start.spec.version for start in standbys(fleet)] == ["m:2"] and not fleet.ended
    change(fleet, replicas=0, standby=2)
    change(fleet, version="m:3", reload=True)
    run_until(fleet, lambda: fleet.in_hook)
    change(fleet, replicas=2)
    assert not serving(fleet)
    fleet.run(20)
    assert [start.spec.version for start in fleet.offered()] == ["m:3"] * 2


def test_a_ready_standby_changes_places_with_a_replica_that_is_still_starting():
    fleet = deployed(0, 1, size=2)
    waiting = fleet.unhealthy = ready(fleet)
    fleet.run(1)
    change(fleet, replicas=1)
    asked_at = fleet.now
    fleet.run(2)
    fleet.unhealthy = set()
    fleet.run(0.25)
    assert serving(fleet) == waiting and fleet.catalog.starts[min(waiting)].waits_from == asked_at
    fleet.run(LOAD_S)
    assert len(ready(fleet)) == 1 and not fleet.ended


def test_all_the_replicas_of_a_silent_machine_get_standbys_beyond_the_surge():
    fleet = deployed(4, 4, size=2, each=4, max_surge=1)
    fleet.silence("m0")
    fleet.run(5)
    assert len(serving(fleet)) == 4 and not fleet.ended


def test_the_replicas_stay_spread_beside_standbys():
    fleet, rng = deployed(1, 4, size=4, each=8), Random(1)
    for _ in range(40):
        change(fleet, replicas=(count := rng.randint(1, 4)))
        fleet.run(25)
        machines = (fleet.catalog.machines[fleet.catalog.starts[name].machine] for name in serving(fleet))
        assert len({machine.spec.rack for machine in machines}) == min(2, count)


def test_one_on_a_machine_that_no_longer_suits_it_is_replaced():
    fleet = deployed(0, 1, size=2)
    (first,) = standbys(fleet)
    fleet.spec = replace(fleet.spec, default_runtime=None)
    fleet.join(first.machine, "restarted")
    fleet.run(3 * LOAD_S)
    assert len(ready(fleet)) == 1 and first.name in fleet.ended


def test_a_replica_that_is_still_queued_is_stopped_and_not_kept():
    fleet = deployed(0, 0, size=1)
    fleet.stuck.add("m0")
    change(fleet, replicas=1)
    (queued,) = fleet.catalog.starts
    change(fleet, replicas=0, standby=1)
    assert queued in fleet.ended


def test_at_zero_they_try_a_new_attachment_themselves():
    fleet = deployed(0, 2)
    fleet.attach("all", "a:1")
    fleet.run(10)
    change(fleet, replicas=2)
    assert list(fleet.routed("all").values()) == ["a:1"] * 2


def test_a_deployment_cannot_take_the_name_of_a_standbys_own_attachment():
    fleet = deployed(0, 1)
    assert fleet.attach("own", "a:1", to=Target(min(ready(fleet)), is_start=True)) is None
    assert fleet.attach("own", "a:2").cause == "name_taken"


def test_a_slow_commit_does_not_shorten_the_drain_before_a_replica_stands_by():
    fleet = deployed(1, 0, size=1, drain_s=2.0)
    lower = commands.ChangeDeployment("chat", DeploymentChanges(replicas=0, standby=1))
    fleet.scheduler.submit(lower, fleet.now)
    changes = fleet.scheduler.step(fleet.now).changes
    fleet._checker.committed(changes)
    fleet.now += 1
    fleet.scheduler.committed(fleet.generation, fleet.revision, fleet.now)
    fleet.run(1.75)
    assert not ready(fleet)
    fleet.run(1.25)
    assert ready(fleet)


def test_several_activations_together_leave_the_gpus_that_another_deployment_has_reserved():
    fleet = AttachingFleet(1, 8)
    wide = DeploymentChanges("m:1", 1, gpus=2, drain_s=20, max_surge=0, max_unavailable=1)
    fleet.submit(commands.ChangeDeployment("wide", wide, create=True))
    fleet.submit(commands.ChangeDeployment("chat", DeploymentChanges("m:1", 0, standby=6), create=True))
    fleet.run(LOAD_S)
    fleet.submit(commands.ChangeDeployment("wide", DeploymentChanges(gpus=4)))
    run_until(fleet, lambda: fleet.catalog.deployments["wide"].room_due == {"m0": 2}, 15)
    assert len(ready(fleet)) == 6
    change(fleet, replicas=6)
    assert len(serving(fleet)) == 4
    fleet.run(30)
    assert sorted(len(start.gpus) for start in fleet.running()) == [1, 1, 1, 1, 4]


def places(fleet: Fleet, starts: set[str]) -> tuple[Counter[str], Counter[str]]:
    """How many of them each machine has, and each rack."""
    machines = [fleet.catalog.starts[name].machine for name in starts]
    return Counter(machines), Counter(fleet.catalog.machines[name].spec.rack for name in machines)


@pytest.mark.parametrize("standby", [1, 2, 5])
def test_a_deployment_that_grows_through_them_is_spread_in_a_busy_fleet(standby):
    fleet = deployed(0, 0, size=8, each=8)
    others = fleet.submit(commands.CreateStarts("key", StartSpec("m:2", 8), 4)).starts
    change(fleet, replicas=1, standby=standby)
    for count in range(2, 9):
        fleet.run(3 * LOAD_S)
        change(fleet, replicas=count)
        replicas = serving(fleet) - {each.name for each in others}
        assert len(replicas) == count
        assert all(max(each.values()) <= -(-count // 2) for each in places(fleet, replicas))


def test_those_that_crowd_a_machine_move_once_another_has_room():
    fleet = deployed(0, 0, size=2, each=8)
    fleet.submit(commands.SetDuty(("m1",), Duty.CORDONED))
    change(fleet, replicas=1, standby=5)
    fleet.run(3 * LOAD_S)
    fleet.submit(commands.SetDuty(("m1",), Duty.ACTIVE))
    fleet.run(30 * LOAD_S)
    assert len(fleet.ended) == 3
    change(fleet, replicas=6)
    assert places(fleet, serving(fleet))[0] == {"m0": 3, "m1": 3}


def test_replicas_that_come_back_from_their_drain_are_spread():
    fleet = deployed(6, 6, size=2, each=3, drain_s=20)
    change(fleet, replicas=0)
    fleet.run(1)
    change(fleet, replicas=4)
    assert places(fleet, serving(fleet))[0] == {"m0": 2, "m1": 2}


def test_a_gpu_on_which_one_has_failed_is_used_last():
    fleet = deployed(1, 0, size=1, each=8)
    fleet.breaks = lambda start: start.gpus == (1,)
    change(fleet, standby=2)
    fleet.run(3 * LOAD_S)
    assert len(ready(fleet)) == 2 and len(fleet.ended) == 1


@pytest.mark.parametrize("gpus", [0, 1])
def test_a_machine_that_is_full_of_them_ends_no_search(gpus):
    fleet = deployed(0, 0, size=2, gpus=gpus)
    fleet.submit(commands.SetDuty(("m1",), Duty.CORDONED))
    changes = DeploymentChanges("m:2", 0, gpus=0, standby=MOST_GPULESS_STANDBYS + 1)
    fleet.submit(commands.ChangeDeployment("cpu", changes, create=True))
    fleet.run(3 * LOAD_S)
    assert len(fleet.catalog.standbys_of["cpu"]) == MOST_GPULESS_STANDBYS
    if not gpus:
        fleet.submit(commands.SetDuty(("m1",), Duty.ACTIVE))
    change(fleet, standby=1)
    fleet.run(3 * LOAD_S)
    assert len(ready(fleet)) == 1


def test_none_takes_back_disk_room_that_one_has_given_up_until_the_fetch_is_over():
    fleet = deployed(0, 1, size=1)
    for reason in (BEHIND_STANDBYS, Reason(Code.STALLED, "what it replaces is being checked", "last_copy")):
        fleet.work = lambda _, reason=reason: (CopyWork("a:1", Phase.WAITING, 0, 1, reason=reason),)
        fleet.run(3 * LOAD_S)
        assert not standbys(fleet) and len(fleet.ended) == 1
    fleet.work = lambda _: ()
    run_until(fleet, lambda: ready(fleet), 200)


@pytest.mark.parametrize("fault", ["mistyped", "crashing"])
def test_at_zero_a_bad_release_leaves_the_good_one_standing_by(fault):
    fleet = deployed(1, 1)
    change(fleet, replicas=0)
    fleet.run(3 * LOAD_S)
    before = ready(fleet)
    fleet.breaks = lambda start: start.spec.version == "m:2"
    change(fleet, **{"runtime": "typo"} if fault == "mistyped" else {"version": "m:2"})
    fleet.run(6 * LOAD_S)
    assert chat(fleet).needs_operator and (ready(fleet) == before) == (fault == "mistyped")
    change(fleet, replicas=1)
    assert [fleet.catalog.starts[name].spec for name in serving(fleet)] == [chat(fleet).last_good]


def test_a_wider_canary_does_not_end_them():
    fleet = deployed(0, 0, size=3, each=8)
    fleet.submit(commands.SetDuty(("m2",), Duty.CORDONED))
    change(fleet, replicas=4, standby=2)
    fleet.run(3 * LOAD_S)
    before = ready(fleet)
    fleet.submit(commands.SetDuty(("m2",), Duty.ACTIVE))
    change(fleet, version="m:2", gpus=8, canary=1)
    fleet.run(12 * LOAD_S)
    assert ready(fleet) == before and len(before) == 2


@pytest.mark.parametrize("machines", [1, 2])
def test_many_change_their_role_in_bounded_steps_and_none_is_replaced(monkeypatch, machines):
    fleet = deployed(0, 20, size=12, each=4, machines=machines, drain_s=0)
    monkeypatch.setattr(of_deployments, "CHANGES_PER_PASS", 6)
    names = ready(fleet)
    assert len(names) == 20
    for count in (20, 0):
        steps = [len(serving(fleet))]
        change(fleet, replicas=count)
        steps.append(len(serving(fleet)))
        for _ in range(20):
            fleet.commit()
            steps.append(len(serving(fleet)))
        assert max(abs(after - before) for before, after in pairwise(steps)) == 6 // machines
        assert steps[-1] == count
        assert {each.name for each in fleet.catalog.with_standbys("chat")} >= names or not count
