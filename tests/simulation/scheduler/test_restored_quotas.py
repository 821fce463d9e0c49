"""After a restore, no team grows past its quota through servers that the catalog has yet to hear of."""

import pytest

from tests.support.policy.scheduling import manifest
from tests.support.simulation.restores import Restores
from weightline.records import commands
from weightline.records.deployments import DeploymentChanges
from weightline.records.machines import Duty
from weightline.records.pods import PodAccess, PodRequest
from weightline.records.starts import Owner, Start, StartSpec, State


def start(fleet: Restores, gpus: int, **more: object) -> Start:
    spec = StartSpec("a:1", gpus, team="t", **more)
    (made,) = fleet.scheduler.submit(commands.CreateStarts(f"key {fleet.now}", spec, 1), fleet.now).starts
    fleet.run(2)
    return made


def restored_without_m0(quota: int, in_backup: bool = True) -> Restores:
    """The team has all 4 GPUs of `m0`, which the backup does not know."""
    fleet = Restores()
    fleet.submit(commands.SetTeam("t", quota))
    fleet.submit(commands.SaveVersion(manifest("t/a:1"), gpus=1, warm=0))
    backup = fleet.back_up()
    if not in_backup:
        backup = [each for each in backup if each.name != "m0" or each in fleet.catalog.enrolments.values()]
    start(fleet, 4, machine="m0")
    fleet.cut.add("m0")
    fleet.restore(backup)
    fleet.run(2)
    return fleet


@pytest.mark.parametrize("in_backup", [True, False])
def test_a_gated_pod_waits_for_a_machine_that_may_hold_its_teams_quota(in_backup: bool) -> None:
    fleet = restored_without_m0(quota=4, in_backup=in_backup)
    fleet.submit(commands.AllowVersions(PodAccess({"ns": ("*",)})))
    steering = commands.SteerPods((PodRequest(Owner("ns", "pod", "uid"), StartSpec("t/a:1", 2)),))
    (refused,) = fleet.scheduler.submit(steering, fleet.now).starts
    assert refused.reason.cause == "over_quota" and "after a restore" in refused.reason.message


def test_a_team_grows_as_far_as_is_safe_and_further_once_all_is_counted() -> None:
    fleet = restored_without_m0(quota=7)
    fleet.run(60)
    assert [start(fleet, 2).state for _ in range(2)] == [State.QUEUED, State.REFUSED]
    fleet.cut.clear()
    fleet.run(5)
    assert fleet.catalog.quotas.used("t") == 6
    assert [start(fleet, 1).state for _ in range(2)] == [State.QUEUED, State.REFUSED]


@pytest.mark.parametrize(("is_gone", "replicas"), [(False, 2), (True, 4)])
def test_a_new_deployment_gets_what_the_late_machine_leaves_of_the_quota(
    is_gone: bool, replicas: int
) -> None:
    fleet = restored_without_m0(quota=6)
    changes = DeploymentChanges(version="a:1", replicas=4)
    assert fleet.submit(commands.ChangeDeployment("t/chat", changes, create=True)) is None
    fleet.run(60)
    assert len(fleet.catalog.starts_of_deployment["t/chat"]) == 2
    fleet.submit(commands.DeclareDead(("m0",))) if is_gone else fleet.cut.clear()
    fleet.run(5)
    assert len(fleet.catalog.starts_of_deployment["t/chat"]) == replicas


def test_a_machine_that_joined_after_the_backup_and_reports_late_leaves_its_team_within_quota() -> None:
    fleet = restored_without_m0(quota=4, in_backup=False)
    fleet.run(60)
    start(fleet, 2)
    fleet.cut.clear()
    fleet.run(5)
    assert fleet.catalog.quotas.used("t") <= 4


@pytest.mark.parametrize("is_declared", [False, True])
def test_such_a_machine_counts_until_it_is_as_good_as_dead(is_declared: bool) -> None:
    fleet = restored_without_m0(quota=4, in_backup=False)
    fleet.run(280)
    assert start(fleet, 2).state is State.REFUSED
    fleet.submit(commands.DeclareDead(("m0",))) if is_declared else fleet.run(40)
    assert start(fleet, 2).state is State.QUEUED


@pytest.mark.parametrize("in_backup", [True, False])
def test_a_machine_that_reports_only_after_its_death_leaves_its_team_within_quota(in_backup: bool) -> None:
    fleet = restored_without_m0(quota=4, in_backup=in_backup)
    fleet.run(330)
    start(fleet, 2)
    fleet.cut.clear()
    fleet.run(5)
    assert fleet.catalog.quotas.used("t") <= 4


@pytest.mark.parametrize("in_backup", [True, False])
@pytest.mark.parametrize("is_declared", [True, False])
@pytest.mark.parametrize(("quota", "is_kept"), [(5, False), (6, True)])
def test_its_server_is_kept_if_it_fits_and_is_otherwise_lost_and_drained(
    in_backup: bool, is_declared: bool, quota: int, is_kept: bool
) -> None:
    fleet = restored_without_m0(quota, in_backup)
    (late,) = fleet.servers()
    fleet.submit(commands.DeclareDead(("m0",))) if is_declared else fleet.run(330)
    assert start(fleet, 2).state is State.QUEUED
    fleet.cut.clear()
    fleet.run(3)
    assert late in fleet.servers() and (late in fleet.catalog.starts) == is_kept
    fleet.run(30)
    assert (late in fleet.servers()) == is_kept and fleet.catalog.quotas.used("t") == 2 + 4 * is_kept
    assert not fleet.catalog.machines["m0"].lost


@pytest.mark.parametrize("in_backup", [True, False])
def test_a_machine_that_reports_in_time_keeps_its_servers_beyond_a_lowered_quota(in_backup: bool) -> None:
    fleet = restored_without_m0(quota=4, in_backup=in_backup)
    fleet.submit(commands.SetTeam("t", 1))
    fleet.run(60)
    fleet.cut.clear()
    fleet.run(30)
    assert len(fleet.servers()) == 1 and fleet.catalog.quotas.used("t") == 4


def test_a_deployment_that_is_found_on_a_dead_machine_stays_within_its_teams_quota() -> None:
    fleet = Restores(machines=2)
    fleet.submit(commands.SetTeam("t", 4))
    backup = fleet.back_up()
    fleet.submit(commands.SetDuty(("m1",), Duty.CORDONED))
    fleet.submit(
        commands.ChangeDeployment("t/chat", DeploymentChanges(version="a:1", replicas=4), create=True)
    )
    fleet.run(10)
    fleet.cut.add("m0")
    fleet.restore(backup)
    fleet.run(330)
    assert start(fleet, 2).state is State.QUEUED
    fleet.cut.clear()
    fleet.run(60)
    assert fleet.catalog.quotas.used("t") == 4 and len(fleet.servers()) == 3


@pytest.mark.parametrize(("count", "quota", "kept"), [(4, 4, 4), (8, 4, 4), (4, 2, 2)])
def test_replicas_there_are_kept_as_far_as_their_deployment_has_a_share_for_them(
    count: int, quota: int, kept: int
) -> None:
    fleet = Restores(machines=1)
    fleet.submit(commands.SetTeam("t", 4))
    changes = DeploymentChanges(version="a:1", replicas=count)
    fleet.submit(commands.ChangeDeployment("t/chat", changes, create=True))
    fleet.run(10)
    backup = fleet.back_up()
    fleet.submit(commands.StopStarts(tuple(fleet.catalog.starts)))
    fleet.run(60)
    assert len(serving := set(fleet.servers())) == 4
    fleet.cut.add("m0")
    fleet.restore(backup)
    fleet.submit(commands.SetTeam("t", quota))
    fleet.run(330)
    fleet.cut.clear()
    fleet.run(60)
    assert len(serving.intersection(fleet.servers())) == kept == fleet.catalog.quotas.used("t")
