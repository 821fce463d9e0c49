"""What an operator would see meanwhile. Each watcher has a process, and ends only when that is killed."""

import time
from collections import Counter
from collections.abc import Callable
from pathlib import Path
from threading import Thread
from typing import Any, NamedTuple

from bench.fleet.caller import Caller
from bench.fleet.notes import sleep_until
from weightline.client import Code, WeightlineError

STILL_S = 10.0


class Change(NamedTuple):
    """An event, and when a client heard it."""

    at: float
    id: str
    version: str
    state: str
    machine: str | None
    attempt: int
    gpus: list[int]
    reason: dict[str, Any] | None
    source: str | None
    fetched: bool
    deployment: str | None
    placed_at: float | None


def watch_events(setup: Path, logs: Path) -> None:
    caller, last = Caller(setup, logs), None
    while True:
        try:
            with caller.client.events(last) as stream:
                try:
                    for start in stream:
                        caller.notes.add("events", row=[getattr(start, name) for name in Change._fields[1:]])
                finally:
                    last = stream.last_id
        except WeightlineError as error:
            caller.notes.add("errors", call="events", reason=error.reason)
            last = None if error.reason.code is Code.EVENTS_EXPIRED else last
            time.sleep(0.2)


def watch_lists(setup: Path, logs: Path) -> None:
    """The machines that are not ready, the starts that wait, and the status."""
    caller, unchanged = Caller(setup, logs), dict[tuple[object, ...], float]()
    client = caller.client

    def absent() -> dict[str, object]:
        return {
            "machines": [each.name for state in ("silent", "dead") for each in client.machines(state=state)]
        }

    def waiting() -> dict[str, object]:
        nonlocal unchanged
        before, unchanged, began = unchanged, {}, time.time()
        starts = list(client.starts(state="queued,placed"))
        for each in (each for each in starts if not each.reason):
            progress = each.progress and (each.progress.phase, each.progress.done_bytes)
            mark = (each.id, each.machine, each.state, each.attempt, progress)
            unchanged[mark] = before.get(mark, time.time())
        reasons = {each.id: each.reason for each in starts if each.reason}
        kinds = {id: f"{reason.code.value} {reason.cause or ''}" for id, reason in reasons.items()}
        return {
            "still": [mark for mark, since in unchanged.items() if began - since > STILL_S],
            "kinds": Counter(kinds.values()),
            "examples": {kind: reasons[id].message for id, kind in kinds.items()},
        }

    def poll(kind: str, every_s: float, ask: Callable[[], dict[str, object]]) -> None:
        while True:
            began = time.time()
            try:
                caller.notes.add(kind, **ask())
            except WeightlineError as error:
                caller.notes.add("errors", call=kind, reason=error.reason)
            sleep_until(max(began + every_s, time.time() + 0.1))

    Thread(target=poll, args=("absent", 1, absent)).start()
    Thread(target=poll, args=("waiting", 2, waiting)).start()
    poll("status", 2, lambda: {"status": client.status()})


WATCHERS = (watch_events, watch_lists)
