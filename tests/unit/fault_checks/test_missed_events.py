"""A stream owes an event for each change after it began, and for no earlier one."""

import pytest

from tests.support.faults.checks.history import History
from tests.support.faults.checks.placements import stream_broken
from tests.support.faults.made_up import BODY, LIVE, call, event, launch, start
from tests.support.faults.record import Entry

BEGAN = 100


def listed_as_ended(ended_at: float) -> Entry:
    return call(220, "GET /v1/starts", start("failed", ended_at=ended_at))


@pytest.mark.parametrize(
    ("record", "missed"),
    [
        ([listed_as_ended(99.8)], False),
        ([listed_as_ended(100.2)], True),
        ([event(100.3, start("failed", ended_at=100.2)), listed_as_ended(100.2)], False),
        ([call(99, LIVE, start("running")), listed_as_ended(99.8)], False),
        ([call(110, LIVE, start("running"))], True),
        # The start's own time of ending counts for nothing against what a client or its server saw.
        ([launch(101), listed_as_ended(99.8)], True),
        ([call(99, LIVE, start("running")), call(101, LIVE, start("running")), listed_as_ended(99.8)], True),
        ([call(101, "POST /v1/starts", start("queued"), body=BODY)], True),
    ],
)
def test_only_a_change_after_the_stream_began_is_missed(record: list[Entry], missed: bool) -> None:
    history = History([{"kind": "stream_began", "at": BEGAN}, *record, {"kind": "census", "at": 230}])
    assert bool(list(stream_broken(history))) == missed
