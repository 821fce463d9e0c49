import re
import tracemalloc

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec import msgpack

from weightline.controller.api import eventlog
from weightline.controller.api.eventlog import EventLog, Position
from weightline.records.reasons import WeightlineError
from weightline.records.starts import Start, StartSpec, State


def starts(revision: int, count: int) -> list[Start]:
    return [Start(f"s-{revision:03}-{n:04}", StartSpec("m:1"), State.QUEUED, 0.0) for n in range(count)]


def new_log(revision: int = 0, capacity: int = 100_000) -> EventLog:
    log = EventLog(lambda start: start.name, capacity)
    log.restart(7, revision)
    return log


def drain(log: EventLog, position: Position) -> list[tuple[str, str]]:
    found = []
    while position != log.newest:
        assert log.covers(position)
        events, position = log.read(position)
        found += [
            re.fullmatch(r'id: (.*)\nevent: start\ndata: "(.*)"\n\n', e.decode()).groups() for e in events
        ]
    return found


@settings(derandomize=True, deadline=None)
@given(st.lists(st.sampled_from([0, 1, 3, 250, 400]), min_size=1, max_size=6), st.data())
def test_any_id_resumes_exactly_on_a_controller_that_began_later(counts, data):
    revisions = [(revision, starts(revision, count)) for revision, count in enumerate(counts, 1)]
    loaded_at = data.draw(st.integers(0, len(counts)))
    first, second = new_log(), new_log(loaded_at)
    for revision, batch in revisions:
        first.append(revision, batch)
        if revision > loaded_at:
            second.append(revision, batch[::-1])
    second.prepend(0, revisions[:loaded_at])

    events = drain(first, first.oldest)
    assert [name for _, name in events] == [start.name for _, batch in revisions for start in batch]
    if events:
        seen = data.draw(st.integers(1, len(events)))
        assert drain(second, Position.parse(events[seen - 1][0])) == events[seen:]


def test_a_listener_that_falls_behind_is_no_longer_covered():
    log = new_log(capacity=100)
    behind = log.newest
    log.append(1, starts(1, 80))
    assert log.covers(behind)
    log.append(2, starts(2, 80))
    assert not log.covers(behind)
    assert not log.covers(Position(7, 1, 59))
    assert len(drain(log, Position(7, 1, 60))) == 100


def test_ids_of_another_generation_or_of_the_future_are_not_covered():
    log = new_log(5)
    log.append(6, starts(6, 1))
    assert [log.covers(Position.parse(id)) for id in ("7-5", "6-5", "8-5", "7-7")] == [
        True,
        False,
        False,
        False,
    ]


def test_an_event_is_rendered_once_for_all_listeners_and_never_for_none():
    rendered = []
    log = EventLog(rendered.append)
    log.append(1, starts(1, 3))
    assert rendered == []
    assert log.read(log.oldest) == log.read(log.oldest)
    assert len(rendered) == 3


@pytest.mark.parametrize("text", ["5", "a-b", "1-2-3-4", "-1-2", "9" * 5000 + "-1"])
def test_other_text_is_not_an_id(text):
    with pytest.raises(WeightlineError, match="is not the id of an event"):
        Position.parse(text)


def test_older_events_take_little_more_than_their_records_do_in_the_catalog(monkeypatch):
    def start(revision: int) -> Start:
        spec = StartSpec("m:1", params={f"p{n}": f"v{n}" for n in range(100)})
        return Start(f"s-{revision}", spec, State.QUEUED, 0.0)

    monkeypatch.setattr(eventlog, "FRESH_EVENTS", 2)
    log, count = EventLog(lambda start: start), 500
    tracemalloc.start()
    try:
        for revision in range(1, count + 1):
            before = log.newest
            log.append(revision, [start(revision)])
            log.read(before)
        log.read(log.oldest)
        kept = tracemalloc.get_traced_memory()[0]
    finally:
        tracemalloc.stop()
    assert kept < 1.25 * count * len(msgpack.encode(start(count)))
    assert log.starts_after(log.oldest)[0][:3] == [start(1), start(2), start(3)]
