"""Recent events, encoded once for all listeners. A listener is only a position in this log."""

import asyncio
import re
from bisect import bisect_right
from collections.abc import Iterable
from contextlib import suppress
from typing import NamedTuple

import msgspec

from weightline.records.names import shown
from weightline.records.reasons import Code, WeightlineError
from weightline.records.views import StartView

MAX_LOG_BYTES = 32 * 1024 * 1024
MAX_READ_EVENTS = 1_000
_WHOLE = 10**9
_ID = re.compile(r"([0-9]{1,20})-([0-9]{1,20})(?:-([0-9]{1,9}))?")


class Position(NamedTuple):
    """After the first `events` of a catalog revision. Every controller numbers events alike."""

    generation: int
    revision: int
    events: int = _WHOLE

    @classmethod
    def parse(cls, event_id: str) -> "Position":
        if match := _ID.fullmatch(event_id.strip()):
            return cls(*(int(number) for number in match.groups() if number))
        raise WeightlineError(Code.BAD_REQUEST, f"Last-Event-ID {shown(event_id)} is not the id of an event")

    def __str__(self) -> str:
        return "-".join(map(str, self if self.events < _WHOLE else self[:2]))


class Batch(NamedTuple):
    revision: int
    events: list[bytes]


def encode_batch(generation: int, revision: int, starts: Iterable[StartView]) -> Batch:
    return Batch(
        revision,
        [
            b"id: %d-%d-%d\nevent: start\ndata: %s\n\n"
            % (generation, revision, number, msgspec.json.encode(start))
            for number, start in enumerate(sorted(starts, key=lambda start: start.id), 1)
        ],
    )


class EventLog:
    def __init__(self, max_bytes: int = MAX_LOG_BYTES) -> None:
        self._max_bytes = max_bytes
        self._grown = asyncio.Event()
        self.restart(0, 0)

    def restart(self, generation: int, revision: int) -> None:
        """The mirror jumped here, so what happened before is unknown."""
        self.oldest = self.newest = Position(generation, revision)
        self._batches: list[Batch] = []
        self._bytes = 0
        self._wake()

    def append(self, revision: int, starts: Iterable[StartView]) -> None:
        self.newest = Position(self.newest.generation, revision)
        batch = encode_batch(self.newest.generation, revision, starts)
        if batch.events:
            self._batches.append(batch)
            self._bytes += sum(map(len, batch.events))
            if self._bytes > self._max_bytes:
                self._trim()
            self._wake()

    def covers(self, position: Position) -> bool:
        return self.oldest <= position <= self.newest

    def read(self, position: Position) -> tuple[list[bytes], Position]:
        """Some of the events after a position that the log covers, and the position after them."""
        events: list[bytes] = []
        first = bisect_right(self._batches, position.revision - 1, key=lambda batch: batch.revision)
        for index in range(first, len(self._batches)):
            revision, encoded = self._batches[index]
            events += encoded[position.events :] if revision == position.revision else encoded
            if len(events) >= MAX_READ_EVENTS:
                return events, Position(position.generation, revision)
        return events, self.newest

    async def wait(self, timeout_s: float) -> None:
        with suppress(TimeoutError):
            async with asyncio.timeout(timeout_s):
                await self._grown.wait()

    def _wake(self) -> None:
        self._grown.set()
        self._grown.clear()

    def _trim(self) -> None:
        dropped = 0
        while self._bytes > self._max_bytes * 0.99:
            batch = self._batches[dropped]
            self._bytes -= sum(map(len, batch.events))
            self.oldest = Position(self.oldest.generation, batch.revision)
            dropped += 1
        del self._batches[:dropped]
