"""The tracker against scripted streams, in the orders that a real cluster gives only by chance."""

from queue import SimpleQueue

import msgspec
import pytest

from tests.support.client.event_stream import PATIENCE_S, Stream, view
from tests.support.clusters.local import eventually
from weightline.client import Code, State, Tracker, WeightlineError
from weightline.client import tracker as tracker_module
from weightline.records.reasons import Reason


def test_a_change_that_passed_before_following_is_looked_up():
    with Tracker(Stream, lambda ids: [view(State.RUNNING) for _ in ids], None) as tracker:
        assert tracker.wait([view(State.QUEUED)], timeout_s=PATIENCE_S) == [view(State.RUNNING)]


def test_late_news_never_takes_a_start_back():
    stream, seen = Stream(), []
    with Tracker(lambda: stream, lambda ids: [view(State.QUEUED) for _ in ids], seen.append) as tracker:
        tracker.follow([view(State.QUEUED, 2)])
        for start in (
            view(State.QUEUED),
            view(State.PLACED, 3),
            view(State.QUEUED, 3),
            view(State.RUNNING, 3),
        ):
            stream.script.put(start)
        tracker.wait([view(State.QUEUED)], timeout_s=PATIENCE_S)
    assert seen == [view(State.QUEUED, 2), view(State.PLACED, 3), view(State.RUNNING, 3)]


def test_a_servers_trouble_and_its_end_are_both_told():
    well = view(State.RUNNING)
    silent = msgspec.structs.replace(well, reason=Reason(Code.MACHINE_SILENT, "m0 has stopped answering"))
    moved = msgspec.structs.replace(well, endpoint="elsewhere:1")
    stream, seen, present = Stream(), SimpleQueue(), silent
    with Tracker(lambda: stream, lambda ids: [present for _ in ids], seen.put) as tracker:
        tracker.follow([well])
        assert [seen.get(timeout=PATIENCE_S) for _ in range(2)] == [well, silent]
        for present in (well, moved, silent):
            stream.script.put(present)
            assert seen.get(timeout=PATIENCE_S) == present


def test_a_slow_lookup_does_not_hide_a_servers_trouble():
    well = view(State.RUNNING)
    silent = msgspec.structs.replace(well, reason=Reason(Code.MACHINE_SILENT, "m0 has stopped answering"))
    other = msgspec.structs.replace(view(State.QUEUED), id="t")
    stream, seen = Stream(), []

    def lookup(ids):
        if "s" not in ids:
            return []
        was = tracker.latest("s")
        stream.script.put(silent)
        eventually(lambda: silent in seen)
        return [was, *[msgspec.structs.replace(other, state=State.RUNNING)] * ("t" in ids)]

    with Tracker(lambda: stream, lookup, seen.append) as tracker:
        tracker.wait([well, other], timeout_s=PATIENCE_S)
    assert [start for start in seen if start.id == "s"] == [well, silent]


def test_a_gap_in_the_events_is_made_up_by_a_lookup():
    streams = []

    def connect() -> Stream:
        streams.append(Stream())
        if len(streams) == 1:
            streams[0].script.put(WeightlineError(Code.EVENTS_EXPIRED, "gap"))
        return streams[-1]

    def lookup(ids):
        return [view(State.FAILED if len(streams) > 1 else State.QUEUED) for _ in ids]

    with Tracker(connect, lookup, None) as tracker:
        assert tracker.wait([view(State.QUEUED)], timeout_s=PATIENCE_S) == [view(State.FAILED)]


def test_waiting_for_a_start_that_the_catalog_lost_fails():
    with (
        Tracker(Stream, lambda ids: [], None) as tracker,
        pytest.raises(WeightlineError, match="no longer knows"),
    ):
        tracker.wait([view(State.QUEUED)], timeout_s=PATIENCE_S)


@pytest.mark.parametrize("code", [Code.UNAUTHORIZED, Code.CATALOG_UNAVAILABLE])
def test_waiting_ends_with_the_cause_when_no_controller_serves(code, monkeypatch):
    monkeypatch.setattr(tracker_module, "PATIENCE_S", 0.3)

    def fail(*_):
        raise WeightlineError(code, "the cause")

    with Tracker(fail, fail, None) as tracker, pytest.raises(WeightlineError, match="the cause"):
        tracker.wait([view(State.QUEUED)], timeout_s=PATIENCE_S)


@pytest.mark.parametrize("change", [{"version": "m:2"}, {"priority": 3}, {"model_dir": "/elsewhere"}])
def test_any_change_of_a_server_that_was_missed_is_made_up(change):
    now, seen = msgspec.structs.replace(view(State.RUNNING), **change), []
    with Tracker(Stream, lambda ids: [now for _ in ids], seen.append) as tracker:
        tracker.follow([view(State.RUNNING)])
        eventually(lambda: tracker.latest("s") == now == seen[-1], 10)


def test_a_late_stream_never_shows_a_server_as_it_was_before():
    well = view(State.RUNNING)
    stream, seen = Stream(), []
    stream.last_id = "1-7-1"
    with Tracker(lambda: stream, lambda ids: [well for _ in ids], seen.append, lambda: "1-7") as tracker:
        tracker.follow([well])
        stream.script.put(msgspec.structs.replace(well, endpoint="earlier:1"))
        stream.script.put(view(State.STOPPED))
        tracker.wait([well], until=(), timeout_s=PATIENCE_S)
    assert seen == [well, view(State.STOPPED)]


@pytest.mark.parametrize("code", [Code.UNAUTHORIZED, Code.BAD_CONFIG])
def test_it_works_again_once_a_refused_token_or_authority_is_mended(monkeypatch, code):
    monkeypatch.setattr(tracker_module, "REFUSED_RETRY_S", 0.01, raising=False)
    refusing, seen = True, SimpleQueue()

    def connect() -> Stream:
        if refusing:
            raise WeightlineError(code, "refused")
        streams.append(Stream())
        return streams[-1]

    streams = []
    with Tracker(connect, lambda ids: [view(State.QUEUED) for _ in ids], seen.put) as tracker:
        with pytest.raises(WeightlineError, match="refused"):
            tracker.wait([view(State.QUEUED)], timeout_s=PATIENCE_S)
        refusing = False
        eventually(lambda: streams)
        streams[0].script.put(view(State.RUNNING))
        assert tracker.wait([view(State.QUEUED)], timeout_s=PATIENCE_S) == [view(State.RUNNING)]


def test_a_loop_of_short_waits_learns_of_a_long_outage(monkeypatch):
    monkeypatch.setattr(tracker_module, "PATIENCE_S", 0)
    outcomes, trying = SimpleQueue(), SimpleQueue()

    def connect() -> Stream:
        trying.put(True)
        if outcomes.get() == "fails":
            raise WeightlineError(Code.CATALOG_UNAVAILABLE, "away")
        return Stream()

    with Tracker(connect, lambda ids: [view(State.QUEUED) for _ in ids], None) as tracker:
        trying.get(timeout=PATIENCE_S)
        with pytest.raises(TimeoutError):
            tracker.wait([view(State.QUEUED)], timeout_s=0)
        # The second try begins and fails between two waits.
        for _ in range(2):
            outcomes.put("fails")
            trying.get(timeout=PATIENCE_S)
        with pytest.raises(WeightlineError, match="away"):
            tracker.wait([view(State.QUEUED)], timeout_s=0)
        outcomes.put("connects")
