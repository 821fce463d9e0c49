"""When the keeper of a start that is being fetched is started."""

from pathlib import Path
from types import SimpleNamespace

import pytest

from weightline.agent.launcher import pin_records
from weightline.records.starts import Start, StartSpec, State


@pytest.mark.parametrize("soon, fetch_s, latest_s", [(True, 40, 0), (False, 0, 2.5), (False, 40, 20)])
def test_it_waits_for_at_most_half_of_a_long_fetch(
    monkeypatch: pytest.MonkeyPatch, soon: bool, fetch_s: float, latest_s: float
) -> None:
    delays = []
    loop = SimpleNamespace(call_later=lambda delay_s, *_: delays.append(delay_s))
    monkeypatch.setattr(pin_records, "asyncio", SimpleNamespace(get_running_loop=lambda: loop))
    monkeypatch.setattr(pin_records, "random", SimpleNamespace(uniform=max))
    records = pin_records.PinRecords(Path("unused"), "owner", None, lambda _: True)
    records.prepare(Start("s-1", StartSpec("m:1", 0, "r"), State.QUEUED, 0.0), soon, fetch_s)
    assert delays == [latest_s]
