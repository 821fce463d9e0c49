"""Machines report one by one after a restore, and today's replicas may be on the last of them."""

import pytest
from msgspec.structs import replace

from tests.support.policy.deployments import chat, crash, restored
from tests.support.policy.scheduling import Fleet
from weightline.controller.recovery import _commands_for
from weightline.etcd.lasting import Enrolled, Lasting, release_digest
from weightline.policy.scheduler.machines import is_unheard
from weightline.records import commands
from weightline.records.machines import Duty, Enrolment
from weightline.records.reports import Holding, Phase
from weightline.records.starts import StartSpec, State


@pytest.mark.parametrize("late_s", [0.25, 10, 20, 200])
def test_the_backups_release_is_not_started_before_todays_replicas_are_adopted(late_s):
    fleet, late = restored()
    fleet.run(late_s)
    held = Holding("s-today", 1, StartSpec("a:2", 1), (0,), Phase.READY, deployment="chat")
    fleet.restore(late)
    fleet.report(late, held)
    fleet.commit()
    fleet.submit(commands.AdoptServers(late, (held,)))
    fleet.run(30)
    assert list(fleet.catalog.starts) == ["s-today"]


@pytest.mark.parametrize(("returns", "within_s"), [(True, 2), (False, 17)])
def test_a_lost_replica_is_replaced_once_all_have_reported_or_been_waited_for(returns, within_s):
    fleet, late = restored()
    fleet.run(1)
    if returns:
        fleet.restore(late)
    fleet.run(within_s)
    assert len(fleet.running("a:1")) == 1


def adopt_todays_replica(fleet: Fleet, late: str) -> None:
    held = Holding("s-today", 1, StartSpec("a:2", 1), (0,), Phase.READY, deployment="chat")
    fleet.restore(late)
    fleet.report(late, held)
    fleet.submit(commands.AdoptServers(late, (held,)))


@pytest.mark.parametrize("fails_over", [False, True])
def test_two_releases_never_serve_on_the_backups_word(fails_over):
    fleet, late = restored()
    fleet.run(30)
    if fails_over:
        fleet.fail_over()
    assert fleet.running("a:1")
    adopt_todays_replica(fleet, late)
    assert [start.name for start in fleet.running()] == ["s-today"]
    crash(fleet, *fleet.running())
    fleet.run(30)
    assert not fleet.catalog.starts and "set again" in chat(fleet).reason.message
    fleet.scale("a:2", 1)
    fleet.run(5)
    assert len(fleet.running("a:2")) == 1


def test_a_count_that_was_higher_in_the_backup_is_not_made_up_with_its_release():
    fleet, late = restored()
    fleet.catalog.apply(replace(chat(fleet), replicas=2))
    fleet.fail_over()
    adopt_todays_replica(fleet, late)
    fleet.run(30)
    assert list(fleet.catalog.starts) == ["s-today"]


@pytest.mark.parametrize("version", ["a:1", "a:2"])
def test_setting_it_does_not_end_the_wait_for_reports(version):
    fleet, late = restored()
    fleet.scale(version, 1)
    fleet.run(5)
    assert chat(fleet).unknown_since and not fleet.catalog.starts
    adopt_todays_replica(fleet, late)
    fleet.run(0.25)
    assert fleet.catalog.starts["s-today"].state is State.RUNNING
    assert not chat(fleet).unknown_since


def test_a_ready_server_that_is_adopted_late_is_not_stopped_as_one_that_loads():
    fleet, late = restored()
    fleet.scale("a:1", 1, max_surge=0)
    fleet.run(20)
    adopt_todays_replica(fleet, late)
    start = fleet.catalog.starts["s-today"]
    assert start.running_at and (start.state is State.RUNNING or start.stop_at)


@pytest.mark.parametrize(
    ("enrolment", "is_awaited"),
    [
        (Enrolment("new", "key"), True),
        (Enrolment("new", None), True),
        (Enrolment("new", None, ("first",), released_key="second", unheard=True), True),
        (Enrolment("new", None, ("key",)), False),
    ],
)
def test_a_machine_that_enrolled_since_the_backup_is_awaited_unless_forgotten(enrolment, is_awaited):
    fleet, late = restored()
    fleet.catalog.apply(enrolment)
    fleet.fail_over()
    fleet.restore(late)
    fleet.run(5)
    assert bool(fleet.catalog.starts) != is_awaited
    fleet.run(12)
    assert len(fleet.running("a:1")) == 1


def test_forgetting_a_machine_that_enrolled_again_revokes_its_lost_key_too():
    fleet = Fleet(1)
    fleet.catalog.apply(Enrolment("later", None, released_key="lost", unheard=True))
    fleet.fail_over()
    fleet.submit(commands.EnrolMachine("later", "new"))
    fleet.submit(commands.ForgetMachines(("later",)))
    assert set(fleet.catalog.enrolments["later"].revoked) == {"lost", "new"}


@pytest.mark.parametrize(
    "enrolment",
    [
        Enrolment("later", "key", unheard=True),
        Enrolment("later", None, ("first",), released_key="key", unheard=True),
        Enrolment("later", None, released_key="key", unheard=True),
    ],
)
def test_a_machine_of_which_only_the_name_is_known_can_be_declared_dead(enrolment):
    fleet = Fleet(1)
    fleet.catalog.apply(enrolment)
    fleet.fail_over()
    assert fleet.submit(commands.DeclareDead(("later", "unknown"))).refusal
    assert is_unheard(fleet.catalog, "later")
    for _ in range(2):
        assert not fleet.submit(commands.DeclareDead(("later",))).refusal
    assert not is_unheard(fleet.catalog, "later") and not fleet.scheduler.liveness.notices()
    fleet.submit(commands.ForgetMachines(("later",)))
    assert set(fleet.catalog.enrolments["later"].revoked) == {
        "key",
        *enrolment.revoked,
    }
    assert fleet.submit(commands.DeclareDead(("later",))).refusal


def test_a_machine_that_comes_back_after_a_restore_and_then_dies_counts_as_heard():
    fleet = Fleet(1, dead_after_s=30)
    fleet.submit(commands.EnrolMachine("fresh", "fresh key"))
    lost = Lasting(enrolled={"key-later": Enrolled("later", False)})
    for command in _commands_for(lost, fleet.catalog, 1):
        fleet.submit(command)
    assert is_unheard(fleet.catalog, "later") and not is_unheard(fleet.catalog, "fresh")
    fleet.join("later")
    fleet.silence("later")
    fleet.run(40)
    assert fleet.catalog.machines["later"].dead and not is_unheard(fleet.catalog, "later")


def test_a_priority_that_was_changed_since_the_backup_makes_nothing_stale():
    fleet, late = restored()
    today = replace(chat(fleet).spec, priority=5)
    assert release_digest(replace(chat(fleet), spec=today)) == release_digest(chat(fleet))
    held = Holding("s-today", 1, today, (0,), Phase.READY, deployment="chat")
    fleet.restore(late)
    fleet.report(late, held)
    fleet.submit(commands.AdoptServers(late, (held,)))
    fleet.run(5)
    crash(fleet, *fleet.running())
    fleet.run(30)
    assert not chat(fleet).stale and len(fleet.running("a:1")) == 1


def test_a_replica_that_is_found_after_a_change_of_priority_is_of_the_same_release():
    fleet, late = restored()
    fleet.submit(commands.SetDuty(tuple(fleet.catalog.machines), Duty.CORDONED))
    fleet.scale("a:1", 1)
    fleet.run(20)
    held = Holding("s-today", 1, StartSpec("a:1", 1, priority=5), (0,), Phase.READY, deployment="chat")
    fleet.restore(late)
    fleet.report(late, held)
    fleet.submit(commands.AdoptServers(late, (held,)))
    assert [start.spec for start in fleet.running()] == [chat(fleet).spec]


def test_a_machine_that_must_enrol_again_keeps_its_replicas_however_long_that_takes():
    fleet = Fleet(2, dead_after_s=30.0)
    fleet.publish("m:1")
    fleet.scale("m:1", 1)
    fleet.run(5)
    (replica,) = fleet.running()
    fleet.catalog.apply(replace(fleet.catalog.enrolments[replica.machine], credential=None))
    fleet.fail_over()
    fleet.silence(replica.machine)
    fleet.run(120)
    assert list(fleet.catalog.starts) == [replica.name]
    assert f"{replica.machine} must enrol again" in fleet.scheduler.notices(fleet.now)[0]

    fleet.submit(commands.EnrolMachine(replica.machine, "a new key"))
    fleet.run(10)
    assert list(fleet.catalog.starts) == [replica.name] and not fleet.scheduler.notices(fleet.now)
    fleet.run(30)
    assert fleet.catalog.machines[replica.machine].dead


def test_a_replica_that_is_found_after_its_deployment_was_deleted_is_stopped():
    fleet = Fleet(1)
    fleet.publish("m:1")
    fleet.scale("m:1", 0)
    (name,) = fleet.catalog.deployments
    fleet.submit(commands.DeleteDeployment(name))
    fleet.fail_over(rebuilt=True)
    held = Holding("found", 1, StartSpec("m:1", 1), (0,), Phase.READY, deployment=name)
    fleet.submit(commands.AdoptServers("m0", (held,)))
    assert (fleet.catalog.deployments, fleet.catalog.starts["found"].state) == ({}, State.STOPPING)
