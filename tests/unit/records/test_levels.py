"""Releases can be mixed: unknown values are kept, and a feature waits for every node concerned."""

import msgspec

from tests.support.policy.scheduling import Fleet, manifest
from weightline.records import commands
from weightline.records.reasons import Code, Reason, WeightlineError
from weightline.records.starts import StartSpec, State
from weightline.records.views import MachineState


def test_values_of_a_later_release_are_read_and_written_back() -> None:
    sent = b'[{"code":"on_fire","message":"hot","cause":"smoke"},"hibernating","asleep"]'
    reason, state, machine = read = msgspec.json.decode(sent, type=tuple[Reason, State, MachineState])
    assert (reason.code, state, machine) == ("on_fire", "hibernating", "asleep")
    assert msgspec.json.encode(read) == sent
    assert "on_fire" not in [code.value for code in Code]
    assert WeightlineError.of(reason).reason == reason


def test_a_field_that_an_older_controller_would_drop_is_refused_until_the_format_is_raised() -> None:
    fleet = Fleet(2)
    fleet.submit(commands.SaveVersion(manifest("a:1"), 1))
    urgent = commands.CreateStarts("key", StartSpec("a:1", priority=1), 1)

    fleet.scheduler.committed(1, fleet.revision, fleet.now, catalog_format=2)
    refusal = fleet.scheduler.submit(urgent, fleet.now).refusal
    assert refusal and refusal.cause == "upgrade_unfinished"
    assert fleet.scheduler.submit(commands.CreateStarts("plain", StartSpec("a:1"), 1), fleet.now).starts

    fleet.scheduler.committed(1, fleet.revision, fleet.now, catalog_format=3)
    assert fleet.scheduler.submit(urgent, fleet.now).refusal is None
