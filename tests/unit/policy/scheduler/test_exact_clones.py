"""A start is called `failed` or `stopped` after a boot only if the earlier boot cannot be running."""

import pytest
from msgspec.structs import replace

from tests.support.policy.queueing import QueueFleet
from weightline.records.machines import Hardware
from weightline.records.starts import StartSpec, State


def boot(fleet: QueueFleet, name: str, physical: bool) -> None:
    fleet.spec = replace(fleet.spec, host_id=name, hardware=Hardware(name, "cards", "board", physical))


def fleet_of_one(physical: bool) -> QueueFleet:
    fleet = QueueFleet(0)
    boot(fleet, "first", physical)
    fleet.join("m0")
    return fleet


@pytest.mark.parametrize(
    ("physical", "is_stopped", "end"),
    [(False, False, State.LOST), (False, True, State.LOST), (True, False, State.FAILED)],
)
def test_a_virtual_machines_earlier_boot_may_still_run_its_servers(physical, is_stopped, end):
    fleet = fleet_of_one(physical)
    (start,) = fleet.ask("a:1")
    fleet.run(2)
    fleet.silence("m0")
    fleet.stop(*[start] * is_stopped)
    boot(fleet, "second", physical)
    fleet.reboot("m0")
    assert fleet.latest(start).state is end
    (later,) = fleet.ask("a:1")
    fleet.run(2)
    assert fleet.latest(later).is_serving and not fleet.catalog.machines["m0"].unwitnessed


def test_its_replica_is_replaced_on_its_own_gpus():
    fleet = fleet_of_one(physical=False)
    fleet.deploy("chat", StartSpec("a:1"), 1)
    fleet.run(3)
    fleet.silence("m0")
    fleet.deploy("other", StartSpec("b:1"), 1)
    boot(fleet, "second", physical=False)
    fleet.reboot("m0")
    fleet.run(3)
    assert fleet.serving("chat")
