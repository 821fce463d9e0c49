"""Recent events. A listener is only a position in this log."""

import asyncio
from bisect import bisect_right
from collections.abc import Callable, Iterable, Sequence
from contextlib import suppress
from operator import attrgetter

import msgspec

from weightline.records.positions import Position as Position
from weightline.records.starts import Start
from weightline.records.views import StartView

MAX_EVENTS = 100_000
MAX_READ_EVENTS = 250
FRESH_EVENTS = 10_000
"""Older ones are kept packed, since only a listener that is catching up reads them."""
KEPT_BYTES = 4_096
"""A larger event, as of a server with many attachments, is encoded for each listener, as an older one is."""
_pack, _unpack = msgspec.msgpack.Encoder().encode, msgspec.msgpack.Decoder(Start).decode


class _Event(msgspec.Struct, gc=False):
    revision: int
    number: int
    kept: Start | bytes
    encoded: bytes = b""

    @property
    def start(self) -> Start:
        return _unpack(self.kept) if isinstance(self.kept, bytes) else self.kept

    def pack(self) -> None:
        if not isinstance(self.kept, bytes):
            # The copy gives back the room that the encoder had set aside.
            self.kept, self.encoded = bytes(memoryview(_pack(self.kept))), b""


class EventLog:
    """Holds every event between `oldest` and `newest`."""

    def __init__(self, render: Callable[[Start], StartView], capacity: int = MAX_EVENTS) -> None:
        self._render = render
        self._capacity = capacity
        self._grown = asyncio.Event()
        self.restart(0, 0)

    def restart(self, generation: int, revision: int) -> None:
        """Empties the log after the image has jumped to this revision, since earlier events are unknown."""
        self.oldest = self.newest = Position(generation, revision)
        self.has_overflowed = False
        self._events: list[_Event] = []
        self._wake()

    def append(self, revision: int, starts: Sequence[Start]) -> None:
        self.newest = Position(self.newest.generation, revision)
        if starts:
            self._events += _numbered(revision, starts)
            self._pack(-FRESH_EVENTS - len(starts))
            self._trim()
            self._wake()

    def prepend(self, after: int, revisions: Iterable[tuple[int, Sequence[Start]]]) -> None:
        """Takes every revision between `after` and `oldest`."""
        self._events[:0] = [event for revision, starts in revisions for event in _numbered(revision, starts)]
        self.oldest = Position(self.oldest.generation, after)
        self._pack(0)
        self._trim()

    def covers(self, position: Position) -> bool:
        return self.oldest <= position <= self.newest

    def read(
        self, position: Position, is_wanted: Callable[[Start], bool] = lambda _: True
    ) -> tuple[list[bytes], Position]:
        """Some of the events after a position that the log covers, and the position after them."""
        events, reached = self._after(position)
        return [self._encode(event, start) for event in events if is_wanted(start := event.start)], reached

    def starts_after(self, position: Position) -> tuple[list[Start], Position]:
        """The same as records."""
        events, reached = self._after(position)
        return [event.start for event in events], reached

    def _after(self, position: Position) -> tuple[list[_Event], Position]:
        first = bisect_right(self._events, position[1:], key=attrgetter("revision", "number"))
        events = self._events[first : first + MAX_READ_EVENTS]
        more = first + len(events) < len(self._events)
        return events, self._position(events[-1]) if more else self.newest

    async def wait(self, timeout_s: float) -> None:
        with suppress(TimeoutError):
            async with asyncio.timeout(timeout_s):
                await self._grown.wait()

    def _position(self, event: _Event) -> Position:
        return Position(self.newest.generation, event.revision, event.number)

    def _encode(self, event: _Event, start: Start) -> bytes:
        # Left until now, so that a controller with no listeners spends nothing on it.
        if event.encoded:
            return event.encoded
        data = msgspec.json.encode(self._render(start))
        encoded = b"id: %d-%d-%d\nevent: start\ndata: %s\n\n" % (*self._position(event), data)
        event.encoded = encoded if event.kept is start and len(encoded) <= KEPT_BYTES else b""
        return encoded

    def _wake(self) -> None:
        self._grown.set()
        self._grown.clear()

    def _pack(self, first: int) -> None:
        for event in self._events[first:-FRESH_EVENTS]:
            event.pack()

    def _trim(self) -> None:
        if (excess := len(self._events) - self._capacity) > self._capacity // 100:
            self.oldest = self._position(self._events[excess - 1])
            self.has_overflowed = True
            del self._events[:excess]


def _numbered(revision: int, starts: Sequence[Start]) -> list[_Event]:
    ordered = sorted(starts, key=attrgetter("name"))
    return [_Event(revision, number, start) for number, start in enumerate(ordered, 1)]
