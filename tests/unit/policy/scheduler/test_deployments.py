from collections.abc import Callable
from random import Random

import pytest
from msgspec import to_builtins
from msgspec.structs import replace

from tests.support.policy.deployments import chat
from tests.support.policy.scheduling import Fleet, holding
from weightline.controller.sessions.agents import SILENT_AFTER_S
from weightline.records import commands
from weightline.records.deployments import DeploymentChanges
from weightline.records.machines import Duty
from weightline.records.reasons import Code, Reason
from weightline.records.reports import Holding, Phase
from weightline.records.starts import Start, StartSpec, State


def deployed(machines: int, replicas: int) -> Fleet:
    fleet = Fleet(machines)
    fleet.publish("a:1", "a:2")
    fleet.scale("a:1", replicas)
    fleet.run(5)
    assert len(fleet.running()) == replicas
    return fleet


def within(fleet: Fleet, least_running: int, most_live: int) -> Callable[[], None]:
    def check() -> None:
        assert len(fleet.running()) >= least_running
        assert len(fleet.catalog.starts) <= most_live

    return check


def test_scaling_down_gives_traffic_time_to_drain():
    fleet = deployed(4, 4)
    fleet.scale("a:1", 1, drain_s=10)
    fleet.run(9)
    assert sum(start.state is State.STOPPING for start in fleet.catalog.starts.values()) == 3
    fleet.run(3)
    assert len(fleet.catalog.starts) == 1


@pytest.mark.parametrize(("machines", "surge", "unavailable"), [(12, 2, 0), (12, 1, 1), (8, 0, 2), (8, 2, 1)])
def test_a_roll_keeps_to_its_limits(machines, surge, unavailable):
    fleet = deployed(machines, 8)
    fleet.scale("a:2", 8, max_surge=surge, max_unavailable=unavailable)
    fleet.run(120, within(fleet, 8 - unavailable, 8 + surge))
    assert len(fleet.running("a:2")) == len(fleet.catalog.starts) == 8


def test_a_roll_with_no_room_says_what_to_change_and_stops_nothing():
    fleet = deployed(4, 4)
    fleet.scale("a:2", 4)
    fleet.run(30, within(fleet, 4, 4))
    assert "max_unavailable" in fleet.catalog.deployments["chat"].reason.message


@pytest.mark.parametrize("machines", [4, 6])
def test_a_bad_release_is_rolled_back(machines):
    fleet = deployed(machines, 4)
    fleet.breaks = lambda start: start.spec.version == "a:2"
    fleet.scale("a:2", 4, max_unavailable=1)
    fleet.run(60, within(fleet, 3, 5))
    deployment = fleet.catalog.deployments["chat"]
    assert (deployment.halted, deployment.reason.code) == (True, Code.BAD_RELEASE)
    assert len(fleet.running("a:1")) == 4

    fleet.scale("a:2", 3, max_unavailable=1)
    fleet.run(10)
    assert len(fleet.running("a:1")) == len(fleet.catalog.starts) == 3


def test_failing_replicas_are_retried_with_back_off():
    fleet = Fleet(2)
    fleet.publish("a:1")
    fleet.breaks = lambda _: True
    fleet.scale("a:1", 1)
    fleet.run(120)
    assert 4 <= len(fleet.ended) <= 9
    assert fleet.catalog.deployments["chat"].reason.code is Code.SERVER_EXITED
    assert fleet.catalog.deployments["chat"].reason.cause == "keeps_failing"
    fleet.breaks = lambda _: False
    fleet.run(70)
    assert len(fleet.running()) == 1
    assert fleet.catalog.deployments["chat"].reason is None


def test_a_silent_replica_is_replaced_and_the_surplus_trimmed_on_its_return():
    fleet = deployed(4, 2)
    machine = fleet.running()[0].machine
    fleet.silence(machine)
    fleet.run(14 - SILENT_AFTER_S)
    assert len(fleet.running()) == 2
    fleet.run(1.5)
    assert len(fleet.running()) == 3
    fleet.restore(machine)
    fleet.run(10, within(fleet, 2, 3))
    assert len(fleet.catalog.starts) == 2


def test_draining_replaces_before_it_stops():
    fleet = deployed(4, 3)
    machine = fleet.running()[0].machine
    fleet.submit(commands.SetDuty((machine,), Duty.DRAINING))
    fleet.run(15, within(fleet, 3, 4))
    assert not fleet.catalog.starts_on[machine]


def test_deleting_a_deployment_stops_its_replicas():
    fleet = deployed(2, 2)
    fleet.submit(commands.DeleteDeployment("chat"))
    fleet.run(7)
    assert not fleet.catalog.starts


def adopt(fleet: Fleet, machine: str, version: str, deployment: str = "chat") -> None:
    held = Holding(f"s-{machine}", 1, StartSpec(version, 1), (0,), Phase.READY, deployment=deployment)
    fleet.submit(commands.AdoptServers(machine, (held,)))


def test_a_restored_deployment_takes_its_replicas_back_and_stops_none_until_it_is_set():
    fleet = deployed(5, 1)
    fleet.catalog.apply(replace(fleet.catalog.deployments["chat"], restored=True))
    fleet.scheduler.follow(fleet.catalog, fleet.now)
    fleet.scheduler.lead(2, fleet.now)
    idle = [name for name in fleet.catalog.machines if not fleet.catalog.starts_on[name]]
    for machine in idle[:3]:
        adopt(fleet, machine, "a:2")
    fleet.run(30)
    assert [start.deployment for start in fleet.running()] == 4 * ["chat"]
    assert "set again" in fleet.catalog.deployments["chat"].reason.message

    fleet.scale("a:2", 2)
    fleet.run(30)
    assert {start.name for start in fleet.running()} == {f"s-{machine}" for machine in idle[:2]}
    assert fleet.catalog.deployments["chat"].reason is None


def test_replicas_of_a_deployment_that_the_backup_lacks_serve_until_it_is_made_again():
    fleet = Fleet(3)
    fleet.publish("a:1")
    for machine in fleet.catalog.machines:
        adopt(fleet, machine, "a:1")
    fleet.submit(commands.SetDuty(("m2",), Duty.DRAINING))
    fleet.run(30)
    assert len(fleet.running()) == 3
    fleet.scale("a:1", 2)
    fleet.run(4)
    assert not fleet.ended
    fleet.run(2)
    assert (set(fleet.catalog.starts), set(fleet.ended)) == ({"s-m0", "s-m1"}, {"s-m2"})


def stop(fleet: Fleet, *starts: Start) -> None:
    fleet.submit(commands.StopStarts(tuple(start.name for start in starts)))


def change(fleet: Fleet, if_match: str | None = None, **changes: object) -> Reason | None:
    command = commands.ChangeDeployment(
        "chat", DeploymentChanges(**changes), if_match=if_match and (if_match,)
    )
    return fleet.submit(command).refusal


@pytest.mark.parametrize(
    "slip", [{"runtime": "typo"}, {"labels": {"typo": "1"}}, {"params": {"typo": "1"}}, {"gpus": 9}]
)
def test_a_release_that_can_never_be_placed_halts_and_the_last_good_one_keeps_the_count(slip):
    fleet = deployed(6, 3)
    fleet.scale(StartSpec("a:2", **slip), 3, max_unavailable=1)
    fleet.run(20, within(fleet, 3, 3))
    assert chat(fleet).needs_operator
    stop(fleet, *fleet.running())
    change(fleet, replicas=4)
    fleet.run(10)
    assert len(fleet.running("a:1")) == 4


def test_a_roll_goes_on_once_a_machine_suits_its_release():
    fleet = deployed(1, 1)
    fleet.scale(StartSpec("a:2", labels={"gpu": "new"}), 1)
    fleet.spec = replace(fleet.spec, labels={"gpu": "new"})
    fleet.join("new")
    fleet.run(15)
    assert [start.machine for start in fleet.running()] == ["new"]
    assert not chat(fleet).needs_operator


def test_losses_are_replaced_with_the_last_good_release_while_the_new_one_never_gets_ready():
    fleet = deployed(6, 3)
    fleet.loads = lambda start: start.spec.version == "a:2"
    fleet.scale("a:2", 3, drain_s=0)
    for start in fleet.running():
        stop(fleet, start)
        fleet.run(3)
    assert len(fleet.running("a:1")) == 3


@pytest.mark.parametrize(("unavailable", "rolled"), [(3, 0), (4, 12)])
def test_on_tight_disks_a_roll_empties_whole_machines_or_stops_nothing(unavailable, rolled):
    fleet = Fleet(3, gpus=4, disk_bytes=1_500_000)
    fleet.publish("a:1", "a:2")
    fleet.scale("a:1", 12)
    fleet.run(5)
    fleet.scale("a:2", 12, max_unavailable=unavailable)
    fleet.run(90, within(fleet, 8 if rolled else 12, 12))
    assert (len(fleet.running()), len(fleet.running("a:2"))) == (12, rolled)


def test_the_room_that_a_roll_makes_goes_to_that_roll():
    fleet = Fleet(1, gpus=2, disk_bytes=1_500_000)
    fleet.publish("a:1", "a:2")
    fleet.scale("a:1", 2)
    fleet.run(5)
    early = fleet.running()[0].name
    fleet.breaks = lambda start: start.name == early and start.state is State.STOPPING
    fleet.scale("a:2", 2, max_unavailable=2)
    fleet.run(30, lambda: fleet.start("a:1"))
    assert len(fleet.running("a:2")) == 2


def test_a_roll_stops_no_replica_of_a_silent_machine_until_others_serve():
    fleet = deployed(4, 2)
    fleet.loads = lambda start: start.spec.version == "a:2"
    fleet.scale("a:2", 2)
    fleet.silence(*(start.machine for start in fleet.running()))
    fleet.run(60)
    for machine in list(fleet.silent):
        fleet.restore(machine)
    fleet.run(10, within(fleet, 2, 4))
    assert len(fleet.running("a:1")) == 2


def test_a_partial_update_changes_only_what_it_gives_and_a_stale_one_nothing():
    fleet = deployed(4, 1)
    first = chat(fleet)
    fleet.run(10)
    assert change(fleet, first.etag, replicas=2) is None
    assert chat(fleet).updated_at > first.updated_at
    assert change(fleet, version="a:2") is None
    assert change(fleet, first.etag, version="a:1").cause == "etag_mismatch"
    assert change(fleet, max_surge=0).code is Code.BAD_REQUEST
    assert (chat(fleet).spec.version, chat(fleet).replicas, chat(fleet).limits) == ("a:2", 2, first.limits)
    etag = chat(fleet).etag
    fleet.run(30)
    assert change(fleet, replicas=2) is None
    assert chat(fleet).etag == etag


def test_a_version_that_a_deployment_needs_is_retired_only_by_force():
    fleet = deployed(4, 2)
    fleet.scale("a:2", 2)
    for version in ("a:1", "a:2"):
        assert fleet.submit(commands.RetireVersion(version)).refusal.cause == "version_in_use"
    fleet.run(40)
    assert fleet.submit(commands.RetireVersion("a:1")).refusal is None
    assert fleet.submit(commands.RetireVersion("a:2", force=True)).refusal is None
    assert chat(fleet).reason.code is Code.VERSION_RETIRED
    assert change(fleet, replicas=3).code is Code.VERSION_RETIRED


def test_a_roll_never_goes_back_to_a_purged_release():
    fleet = deployed(3, 3)
    fleet.scale("a:2", 0, drain_s=0)
    fleet.run(2)
    for command in (commands.RetireVersion("a:1", force=True), commands.PurgeVersion("a:1")):
        assert fleet.submit(command).refusal is None
    fleet.breaks = lambda _: True
    change(fleet, replicas=3)
    fleet.run(2)
    fleet.breaks = lambda _: False
    fleet.run(10)
    assert len(fleet.running("a:2")) == 3


@pytest.mark.parametrize(("replicas", "life_s"), [(1, 40), (4, 40), (4, 240)])
def test_a_release_that_keeps_crashing_is_rolled_back_even_after_its_roll_has_finished(replicas, life_s):
    fleet = deployed(6, replicas)
    fleet.breaks = lambda start: start.spec.version == "a:2" and fleet.age_s(start) > life_s
    fleet.scale("a:2", replicas, drain_s=0)
    fleet.run(4 * life_s)
    serving = {start.name for start in fleet.running("a:1")}
    assert len(serving) == replicas

    def check():
        """From now on the good replicas stay, with at most one retry beside them."""
        assert chat(fleet).needs_operator and to_builtins(chat(fleet))["halted"]
        assert (chat(fleet).reason.code, chat(fleet).reason.cause) == (Code.BAD_RELEASE, None)
        assert serving == {start.name for start in fleet.running("a:1")}
        assert len(fleet.catalog.starts) <= replicas + 1

    fleet.run(life_s, check)
    fleet.fail_over()
    fleet.run(4 * life_s, check)


def test_a_crash_loop_with_nothing_to_go_back_to_shows_until_it_is_over():
    fleet = deployed(2, 2)
    fleet.breaks = lambda start: fleet.age_s(start) > 40
    fleet.run(100)
    assert (len(fleet.running()), chat(fleet).reason.cause) == (2, "crash_loop")
    fleet.breaks = lambda _: False
    fleet.run(620)
    assert chat(fleet).reason is None


@pytest.mark.parametrize("agents_restart", [False, True])
def test_one_event_that_ends_every_server_neither_rolls_back_nor_pauses(agents_restart):
    fleet = deployed(15, 12)
    fleet.scale("a:2", 12, drain_s=0)
    fleet.run(40)
    ended = {start.name for start in fleet.running("a:2")}
    for machine in list(fleet.catalog.machines) if agents_restart else ():
        fleet.join(machine, "second")
    fleet.breaks = lambda start: start.name in ended
    fleet.run(2)
    assert len({start.name for start in fleet.running("a:2")} - ended) == 12


def test_a_replica_that_is_stopped_by_hand_drains_however_often_it_is_told():
    fleet = deployed(1, 1)
    change(fleet, drain_s=20)
    (replica,) = fleet.running()
    for _ in range(19):
        stop(fleet, replica)
        fleet.run(1)
    assert fleet.latest(replica).stop_at
    fleet.run(3)
    assert fleet.latest(replica).state is State.STOPPED


@pytest.mark.parametrize("rebuilt", [False, True])
@pytest.mark.parametrize("step_s", [-18_000, 18_000])
def test_drains_and_pauses_last_as_long_when_the_clock_is_set(step_s, rebuilt):
    fleet = deployed(2, 2)
    change(fleet, drain_s=20)
    draining, crashing = fleet.running()
    stop(fleet, draining)
    fleet.breaks = lambda start: start.name != draining.name
    fleet.run(5)
    fleet.breaks = lambda _: False
    fleet.now += step_s
    if rebuilt:
        fleet.fail_over(rebuilt=True)
    fleet.run(12)
    assert fleet.latest(draining).state is State.STOPPING
    assert fleet.latest(crashing).state is State.FAILED
    assert len(fleet.running()) == 1
    fleet.run(6)
    assert len(fleet.running()) == 2


def test_a_crash_loop_halts_a_roll_however_often_the_leader_changes():
    fleet = deployed(6, 4)
    fleet.breaks = lambda start: start.spec.version == "a:2" and fleet.age_s(start) > 40
    fleet.scale("a:2", 4, max_surge=4, drain_s=0)
    for _ in range(6):
        fleet.run(25)
        fleet.fail_over()
    assert chat(fleet).halted


def test_a_start_says_when_it_should_get_no_traffic_and_a_roll_does_not_rely_on_it():
    fleet = deployed(4, 3)
    cut_off, sick, _ = fleet.running()
    fleet.silence(cut_off.machine)
    fleet.unhealthy.add(sick.name)
    fleet.run(1)
    assert fleet.latest(cut_off).reason.code is Code.MACHINE_SILENT
    assert fleet.latest(sick).reason.cause == "unhealthy"
    assert "2 of its replicas" in chat(fleet).reason.message
    fleet.restore(cut_off.machine)
    fleet.unhealthy.clear()
    fleet.run(1)
    assert [start.reason for start in fleet.running()] == [None, None, None]
    assert chat(fleet).reason is None

    fleet.unhealthy = {start.name for start in fleet.running()}
    fleet.scale("a:2", 3)
    fleet.run(10, lambda: fleet.unhealthy.update(start.name for start in fleet.running("a:2")))
    assert len(fleet.running("a:1")) == 3


def test_a_running_start_follows_its_machine_to_a_new_address():
    fleet = deployed(1, 1)
    (start,) = fleet.running()
    fleet.report(start.machine, replace(holding(start, Phase.READY), endpoint="10.0.0.2:80"))
    fleet.commit()
    assert fleet.latest(start).endpoint == "10.0.0.2:80"


def test_further_ports_that_a_record_lacks_are_taken_from_the_next_report():
    fleet = deployed(1, 1)
    (start,) = fleet.running()
    for ports in {}, {"grpc": 81}:
        fleet.report(start.machine, replace(holding(start, Phase.READY), endpoint="10.0.0.2:80", ports=ports))
        fleet.commit()
        assert fleet.latest(start).ports == ports


def test_a_wide_replica_is_not_passed_for_ever_by_small_starts():
    fleet, rng = Fleet(4, gpus=8), Random(1)
    fleet.publish("big:1", "small:1")
    live = list(fleet.start("small:1", 29))
    fleet.scale(StartSpec("big:1", gpus=8), 1)
    for _ in range(150):
        stop(fleet, live.pop(rng.randrange(len(live))))
        fleet.run(0.5)
        live += fleet.start("small:1")
    assert fleet.running("big:1")


def test_a_waiting_deployment_gets_a_freed_gpu_before_a_later_start():
    fleet = Fleet(2)
    fleet.publish("a:1", "other:1")
    first, _ = fleet.start("other:1", 2)
    fleet.scale("a:1", 1)
    fleet.run(2)
    fleet.report(first.machine, holding(fleet.latest(first), Phase.EXITED))
    assert fleet.start("other:1")[0].state is State.REFUSED
    fleet.run(2)
    assert fleet.running("a:1")


def test_a_large_deployment_is_started_in_slices():
    fleet = Fleet(4, gpus=600)
    fleet.publish("a:1")
    fleet.scale("a:1", 2_100)
    assert len(fleet.catalog.starts) == 1_000
    fleet.commit()
    fleet.commit()
    assert len(fleet.catalog.starts) == 2_100


def test_replicas_are_spread_and_stay_so_when_the_count_falls():
    fleet = Fleet(6, gpus=8, racks=2)
    fleet.publish("a:1")
    for replicas in (8, 2):
        fleet.scale("a:1", replicas)
        fleet.run(10)
        assert {fleet.catalog.machines[start.machine].spec.rack for start in fleet.running()} == {"r0", "r1"}


@pytest.mark.parametrize(("machines", "shortened"), [(1, True), (2, False)])
def test_a_count_that_comes_back_does_not_wait_out_a_long_drain(machines, shortened):
    fleet = deployed(machines, 1)
    (first,) = fleet.running()
    change(fleet, replicas=0, drain_s=30)
    fleet.run(1)
    change(fleet, replicas=1)
    fleet.run(3)
    assert len(fleet.running()) == 1
    assert (fleet.latest(first).state is State.STOPPED) == shortened


def test_replicas_of_an_edited_runtime_are_reported_and_are_the_first_to_go():
    fleet = Fleet(1, gpus=2)
    fleet.publish("a:1")
    for replicas, digest in enumerate(("first", "second"), 1):
        fleet.spec = replace(fleet.spec, runtime_digests={"checksum": digest})
        fleet.submit(commands.RegisterAgent("m0", "key-m0", "first", 1, 1, fleet.spec))
        fleet.scale("a:1", replicas)
        fleet.run(5)
    assert chat(fleet).reason.cause == "runtime_changed"
    fleet.scale("a:1", 1)
    fleet.run(1)
    assert chat(fleet).reason is None
