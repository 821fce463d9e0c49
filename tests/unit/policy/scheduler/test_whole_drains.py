"""A drain period is cut short only for a count that comes back and can use those GPUs."""

from tests.support.policy.deployments import change, deployed, run_until
from weightline.records import commands
from weightline.records.machines import Duty
from weightline.records.starts import State


def test_not_on_a_machine_that_takes_no_starts():
    fleet = deployed(2, 2, drain_s=30)
    change(fleet, replicas=1)
    (leaving,) = (start for start in fleet.catalog.starts.values() if start.stop_at)
    fleet.submit(commands.SetDuty((leaving.machine,), Duty.CORDONED))
    change(fleet, replicas=2)
    fleet.run(25)
    assert fleet.latest(leaving).stop_at


def test_not_for_the_surplus_of_a_cut_that_has_healed():
    fleet = deployed(2, 1, drain_s=30)
    fleet.silence(machine := fleet.running()[0].machine)
    fleet.run(25)
    fleet.restore(machine)
    run_until(fleet, lambda: len(fleet.running()) == 1)
    (leaving,) = (start for start in fleet.catalog.starts.values() if start.stop_at)
    change(fleet, replicas=2)
    fleet.run(25)
    assert fleet.latest(leaving).stop_at


def test_a_machines_drain_relies_on_a_replacement_only_after_min_ready():
    fleet = deployed(2, 1, min_ready_s=20)
    (old,) = fleet.running()
    fleet.submit(commands.SetDuty((old.machine,), Duty.DRAINING))
    fleet.run(19)
    assert fleet.latest(old).state is State.RUNNING
    fleet.run(10)
    assert fleet.latest(old).state is State.STOPPED
