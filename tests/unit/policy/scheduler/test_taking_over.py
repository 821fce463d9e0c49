"""The scheduler after a restore, while machines have yet to report."""

from msgspec.structs import replace

from tests.support.policy.scheduling import Fleet
from weightline.records import commands
from weightline.records.reports import Holding, Phase
from weightline.records.starts import StartSpec, State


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
