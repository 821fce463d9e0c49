"""Keeps a set of starts up to date from one event stream."""

import math
import random
import threading
import time
from collections import Counter
from collections.abc import Callable, Collection, Iterable
from queue import SimpleQueue
from typing import Self

from msgspec.structs import replace

from weightline.client.events import EventStream
from weightline.client.forking import await_before_fork
from weightline.client.patience import PATIENCE_S
from weightline.records.positions import Position
from weightline.records.reasons import PASSING, Code, WeightlineError
from weightline.records.starts import ENDED_STATES, State
from weightline.records.views import StartView

OnChange = Callable[[StartView], None]

SETTLED = frozenset(State) - {State.QUEUED, State.PLACED}
RETRY_S = 0.4
REFUSED_RETRY_S = 2.0
SAME_WAIT_S = 30.0
"""A wait that follows one that timed out this soon goes on with it, since a try can outlast a short one."""

_MENDABLE = (Code.UNAUTHORIZED, Code.BAD_CONFIG)
"""These end once the client's files have the new token or authority."""
_ORDER = {state: index for index, state in enumerate(State)}


def _stage(start: StartView) -> tuple[int, int]:
    return _ORDER[start.state], start.attempt


def _health(start: StartView) -> tuple[object, ...]:
    """What can change in a server that stays in its state. Before it runs, a reason is no event."""
    if start.state not in (State.RUNNING, State.STOPPING):
        return ()
    reason = start.reason and (start.reason.code, start.reason.cause)
    members = [replace(member, progress=None) for member in start.members or ()]
    return replace(start, progress=None, reason=None, members=()), reason, members


class Tracker:
    """Safe to share between threads. It outlasts any outage, and looks up whatever it may have missed.

    `on_change` is called for each followed start's first form, each later state or attempt, and each
    change in a server, as of its reason, version or attachments, one call at a time. It must be quick.
    """

    def __init__(
        self,
        events: Callable[[], EventStream],
        lookup: Callable[[Iterable[str]], list[StartView]],
        on_change: OnChange | None,
        newest_event: Callable[[], str | None] = lambda: None,
    ) -> None:
        self._newest_event = newest_event
        self._read_by: dict[str, Position | None] = {}
        """For servers whose form was read, the last event that may be older. None until that is known."""
        self._events = events
        self._lookup = lookup
        self._on_change = on_change
        self._changed = threading.Condition()
        self._followed: dict[str, StartView] = {}
        self._awaited: Counter[str] = Counter()
        self._forgotten: set[str] = set()
        """These stay in `_followed` only while some call of `wait` needs them."""
        self._failure: BaseException | None = None
        self._vanished: set[str] = set()
        self._overtaken: dict[str, bool] = {}
        """For the ids in the lookup that is under way, whether the stream has told of them meanwhile."""
        self._outage: tuple[float, float, WeightlineError] | None = None
        """When it began, when the last try began, and how that failed."""
        self._refusal: tuple[float, WeightlineError] | None = None
        """When a try last failed for a token or an authority, and how."""
        self._timed_out = -math.inf, -math.inf
        """When the latest run of waits that timed out began, and when the last of them ended."""
        self._closed = threading.Event()
        self._stream: EventStream | None = None
        self._to_check: SimpleQueue[list[str] | None] = SimpleQueue()
        self._threads = [
            threading.Thread(target=self._guard, args=(work,), daemon=True)
            for work in (self._listen, self._check)
        ]
        for thread in self._threads:
            thread.start()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def close(self) -> None:
        """Ends its stream. Leaving a `with` block does the same."""
        self._closed.set()
        self._to_check.put(None)
        self._fail(RuntimeError("the tracker is closed"))
        if self._stream:
            self._stream.close()
        for thread in self._threads:
            await_before_fork(thread)

    def follow(self, starts: Iterable[StartView]) -> None:
        """Returns at once."""
        starts = list(starts)
        with self._changed:
            self._forgotten.difference_update(start.id for start in starts)
            added = [start for start in starts if start.id not in self._followed]
            for start in added:
                self._accept(start)
                if _health(start):
                    self._read_by[start.id] = None
        # Their events may have passed already.
        self._to_check.put([start.id for start in added if start.state not in ENDED_STATES])

    def forget(self, ids: Iterable[str]) -> None:
        """Stops following these starts. A `wait` that is under way still returns them."""
        with self._changed:
            for start_id in ids:
                if self._awaited[start_id]:
                    self._forgotten.add(start_id)
                else:
                    self._followed.pop(start_id, None)
                    self._read_by.pop(start_id, None)
                    self._forgotten.discard(start_id)
                    self._vanished.discard(start_id)

    def latest(self, start_id: str) -> StartView:
        """Gives the newest form of a followed start, without a call."""
        return self._followed[start_id]

    def wait(
        self,
        starts: Iterable[StartView],
        until: Collection[State] = SETTLED,
        timeout_s: float | None = None,
    ) -> list[StartView]:
        """Follows the starts, and returns them once each is in `until` or has ended.

        Raises TimeoutError, or WeightlineError after a long outage or if the catalog does not know a start.
        """
        starts = list(starts)
        ids = [start.id for start in starts]
        with self._changed:
            self._awaited.update(ids)
            try:
                self.follow(starts)
                return self._wait(ids, {*until, *ENDED_STATES}, timeout_s)
            finally:
                self._awaited -= Counter(ids)
                self.forget(self._forgotten.intersection(ids))

    def _wait(self, ids: list[str], goal: set[State], timeout_s: float | None) -> list[StartView]:
        pending, began = list(ids), time.monotonic()
        waiting_since = self._timed_out[0] if began - self._timed_out[1] < SAME_WAIT_S else began
        self._timed_out = -math.inf, -math.inf

        def reached() -> bool:
            while pending and self._followed[pending[-1]].state in goal:
                pending.pop()
            if pending:
                self._raise_if_hopeless(pending[-1], began, waiting_since)
            return not pending

        if not self._changed.wait_for(reached, timeout_s):
            self._timed_out = waiting_since, time.monotonic()
            start = self._followed[pending[-1]]
            raise TimeoutError(f"{start.id} is still {start.state} after {timeout_s:g} s")
        return [self._followed[start_id] for start_id in ids]

    def _raise_if_hopeless(self, start_id: str, wait_began: float, waiting_since: float) -> None:
        if self._failure:
            raise self._failure
        if self._refusal and self._refusal[0] >= wait_began:
            raise self._refusal[1]
        if start_id in self._vanished:
            raise WeightlineError(Code.UNKNOWN_START, f"the catalog no longer knows {start_id}")
        if outage := self._outage:
            began, tried_at, error = outage
            # A try from before this wait may have failed in an outage that has ended since.
            if tried_at >= waiting_since and time.monotonic() - began >= PATIENCE_S:
                raise error

    def _accept(self, start: StartView) -> None:
        self._followed[start.id] = start
        if self._on_change and start.id not in self._forgotten:
            self._on_change(start)
        self._changed.notify_all()

    def _see(self, start: StartView, may_be_stale: bool = False) -> None:
        self._vanished.discard(start.id)
        if (known := self._followed.get(start.id)) is None:
            return
        differs = _stage(start) == _stage(known) and _health(start) != _health(known)
        if _stage(start) > _stage(known) or (differs and not may_be_stale):
            self._accept(start)

    def _listen(self) -> None:
        tried_at = time.monotonic()
        try:
            self._stream = self._events()
        except WeightlineError as error:
            with self._changed:
                self._outage = self._outage[0] if self._outage else time.monotonic(), tried_at, error
                self._changed.notify_all()
            raise
        self._outage = None
        with self._stream as stream:
            if self._closed.is_set():
                return
            with self._changed:
                self._to_check.put(
                    [id for id, each in self._followed.items() if each.state not in ENDED_STATES]
                )
            for start in stream:
                with self._changed:
                    if self._may_be_old(start, stream.last_id):
                        self._see(start, may_be_stale=True)
                        self._to_check.put([start.id])
                        continue
                    self._read_by.pop(start.id, None)
                    if start.id in self._overtaken:
                        self._overtaken[start.id] = True
                    self._see(start)

    def _may_be_old(self, start: StartView, event_id: str | None) -> bool:
        if event_id is None or start.id not in self._read_by:
            return False
        return (last := self._read_by[start.id]) is None or Position.parse(event_id) <= last

    def _check(self) -> None:
        while (ids := self._to_check.get()) is not None:
            while not self._to_check.empty():
                ids += self._to_check.get() or []
            if self._closed.is_set():
                return
            with self._changed:
                self._overtaken = dict.fromkeys(ids, False)
            try:
                found = self._lookup(ids)
                newest = self._newest_event() if any(map(_health, found)) else None
            except WeightlineError:
                self._to_check.put(ids)
                raise
            with self._changed:
                self._vanished.update(ids)
                for start in found:
                    self._see(start, may_be_stale=self._overtaken[start.id])
                    if newest and _health(start) and start.id in self._followed:
                        self._read_by[start.id] = Position.parse(newest)
                self._overtaken = {}
                self._changed.notify_all()

    def _guard(self, work: Callable[[], None]) -> None:
        while not self._closed.is_set():
            try:
                work()
            except WeightlineError as error:
                if error.reason.code in _MENDABLE:
                    with self._changed:
                        self._refusal = time.monotonic(), error
                        self._changed.notify_all()
                    self._closed.wait(REFUSED_RETRY_S)
                elif error.reason.code not in (*PASSING, Code.EVENTS_EXPIRED):
                    return self._fail(error)
                self._closed.wait(random.uniform(0, RETRY_S))
            except Exception as error:
                return self._fail(error)
        return None

    def _fail(self, error: BaseException) -> None:
        with self._changed:
            self._failure = self._failure or error
            self._changed.notify_all()
