"""A start gets a reason in time, however long its machine's silence goes unnoticed."""

from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from weightline.controller.api.render import Renderer
from weightline.policy.state import CatalogState
from weightline.policy.telemetry import DEAF, Telemetry
from weightline.records.reasons import Code
from weightline.records.starts import Start, StartSpec, State

QUEUED = Start("s", StartSpec("a:1"), State.QUEUED, 0.0, "m0", 1)
PLACED = replace(QUEUED, state=State.PLACED, placed_at=0.0)


def reason_at(now, start, live=None, deaf=False):
    state, telemetry = CatalogState(), Telemetry()
    state.apply(live or start)
    telemetry.start_changed(None, start, 0.0)
    telemetry.expect("m0", 0.0)
    telemetry.set_deaf(deaf, 0.0)
    catalog = SimpleNamespace(state=state, format=2)
    core = SimpleNamespace(catalog=catalog, telemetry=telemetry, monotonic=lambda: now, now=lambda: now)
    return Renderer(core).start(start).reason


@pytest.mark.parametrize("start", [QUEUED, PLACED], ids=["queued", "placed"])
def test_a_start_on_a_machine_that_is_neither_heard_nor_silent_has_a_reason(start):
    assert reason_at(4, start) is None
    assert reason_at(7.5, start).code is Code.STALLED


@pytest.mark.parametrize("start", [QUEUED, PLACED], ids=["queued", "placed"])
def test_a_controller_that_may_be_missing_the_news_says_that(start):
    assert reason_at(4, start, deaf=True) is None
    assert reason_at(7.5, start, deaf=True) == DEAF


def test_an_event_that_is_sent_late_gets_no_such_reason():
    assert reason_at(60, PLACED, live=replace(PLACED, state=State.RUNNING)) is None
