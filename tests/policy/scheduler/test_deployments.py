from collections.abc import Callable

import pytest
from msgspec.structs import replace

from tests.support.scheduling import Fleet
from weightline.records import commands
from weightline.records.machines import Duty
from weightline.records.reasons import Code
from weightline.records.reports import Holding, Phase
from weightline.records.starts import StartSpec, State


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
    fleet.breaks = lambda _: False
    fleet.run(70)
    assert len(fleet.running()) == 1
    assert fleet.catalog.deployments["chat"].reason is None


def test_a_silent_replica_is_replaced_and_the_surplus_trimmed_on_its_return():
    fleet = deployed(4, 2)
    machine = fleet.running()[0].machine
    fleet.silence(machine)
    fleet.run(14)
    assert len(fleet.running()) == 2
    fleet.run(3)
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
    fleet.scale("a:1", 2)
    fleet.run(5)
    assert (set(fleet.catalog.starts), set(fleet.ended)) == ({"s-m0", "s-m1"}, {"s-m2"})
