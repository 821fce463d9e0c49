"""A start is called `failed` or `stopped` after a boot only if the earlier boot cannot be running."""

from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from tests.support.policy.queueing import QueueFleet
from weightline.controller.api.render import Renderer
from weightline.records import commands
from weightline.records.machines import Hardware
from weightline.records.starts import StartSpec, State


def boot(fleet: QueueFleet, name: str, physical: bool | None) -> None:
    """None shows no network card."""
    hardware = None if physical is None else Hardware(name, "cards", "board", physical)
    fleet.spec = replace(fleet.spec, host_id=name, hardware=hardware)


def fleet_of_one(physical: bool | None) -> QueueFleet:
    fleet = QueueFleet(0)
    boot(fleet, "first", physical)
    fleet.join("m0")
    return fleet


@pytest.mark.parametrize("physical", [False, True, None])
@pytest.mark.parametrize("is_stopped", [False, True])
def test_a_machines_earlier_boot_may_still_run_its_servers(physical, is_stopped):
    fleet = fleet_of_one(physical)
    (start,) = fleet.ask("a:1")
    fleet.run(2)
    fleet.silence("m0")
    fleet.stop(*[start] * is_stopped)
    boot(fleet, "second", physical)
    fleet.reboot("m0")
    assert fleet.latest(start).state is State.LOST
    (later,) = fleet.ask("a:1")
    fleet.run(2)
    assert fleet.latest(later).is_serving and not fleet.catalog.machines["m0"].unwitnessed


def test_its_server_may_still_run_while_the_earlier_boot_keeps_calling():
    fleet = fleet_of_one(physical=False)
    (start,) = fleet.ask("a:1")
    fleet.run(2)
    known = fleet.catalog.machines["m0"]
    fleet.silence("m0")
    boot(fleet, "second", physical=False)
    fleet.reboot("m0")
    render = Renderer(SimpleNamespace(catalog=SimpleNamespace(state=fleet.catalog), telemetry=None))
    assert not render._may_still_run(fleet.latest(start))
    call = commands.RegisterAgent("m0", "key-m0", known.process_id, known.incarnation, 1, known.spec)
    for _ in range(30):
        assert fleet.submit(call).refusal
        fleet.run(1)
    assert render._may_still_run(fleet.latest(start))


def test_a_new_container_on_the_same_boot_has_seen_its_servers_go():
    fleet = fleet_of_one(physical=False)
    (start,) = fleet.ask("a:1")
    fleet.run(2)
    fleet.silence("m0")
    fleet.spec = replace(fleet.spec, host_id="another container")
    fleet.reboot("m0")
    assert fleet.latest(start).state is State.FAILED


@pytest.mark.parametrize("physical", [False, True])
def test_its_replica_is_replaced_on_its_own_gpus(physical):
    fleet = fleet_of_one(physical)
    fleet.deploy("chat", StartSpec("a:1"), 1)
    fleet.run(3)
    fleet.silence("m0")
    fleet.deploy("other", StartSpec("b:1"), 1)
    boot(fleet, "second", physical)
    fleet.reboot("m0")
    fleet.run(3)
    assert fleet.serving("chat")
