"""Releases can be mixed, since unknown values are kept."""

import msgspec

from weightline.records.reasons import Code, Reason, WeightlineError
from weightline.records.starts import State
from weightline.records.views import MachineState


def test_values_of_a_later_release_are_read_and_written_back() -> None:
    sent = b'[{"code":"on_fire","message":"hot","cause":"smoke"},"hibernating","asleep"]'
    reason, state, machine = read = msgspec.json.decode(sent, type=tuple[Reason, State, MachineState])
    assert (reason.code, state, machine) == ("on_fire", "hibernating", "asleep")
    assert msgspec.json.encode(read) == sent
    assert "on_fire" not in [code.value for code in Code]
    assert WeightlineError.of(reason).reason == reason
