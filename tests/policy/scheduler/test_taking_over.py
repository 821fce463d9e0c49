"""The scheduler after a restore, while machines have yet to report."""

from msgspec.structs import replace

from tests.support.scheduling import Fleet
from weightline.records import commands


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
