"""`drain --wait` goes on through a short outage, wherever in the wait it falls."""

from itertools import count
from types import SimpleNamespace

import pytest

from weightline.cli import machines
from weightline.records.reasons import Code, WeightlineError


def drain_with(monkeypatch, fails):
    """Returns the machines that are printed. `fails` is given the number of each call after the drain's."""
    numbers, starts, printed = count(), [0, 1], []

    def answering(reply):
        def call(*_, **__):
            if fails(next(numbers)):
                raise WeightlineError(Code.CATALOG_UNAVAILABLE, "no controller could serve this")
            return reply()

        return call

    def machine():
        left = starts.pop() if starts else 0
        return SimpleNamespace(name="m0", state="draining", starts=left, default_runtime=None)

    client = SimpleNamespace(
        manage=lambda *_, **__: [SimpleNamespace(name="m0", starts=1, default_runtime=None)],
        get_machine=answering(machine),
        starts=answering(list),
        call=answering(list),
    )
    monkeypatch.setattr(machines.Client, "from_file", lambda _: client)
    monkeypatch.setattr(machines, "_print", lambda found, _: printed.extend(found))
    monkeypatch.setattr(machines, "DRAIN_POLL_S", 0)
    monkeypatch.setattr(machines, "DRAIN_REMINDER_S", 0)
    machines.drain("m0", wait=True)
    return printed


@pytest.mark.parametrize("failing", range(7))
def test_a_call_that_no_controller_served_is_made_again(monkeypatch, failing):
    (machine,) = drain_with(monkeypatch, lambda number: number == failing)
    assert machine.starts == 0


def test_a_long_outage_ends_the_wait(monkeypatch):
    monkeypatch.setattr("weightline.client.patience.PATIENCE_S", 0)
    with pytest.raises(WeightlineError, match="no controller could serve"):
        drain_with(monkeypatch, lambda number: number > 0)
