"""Server-sent events, carried on from controller to controller."""

from abc import ABC, abstractmethod
from collections.abc import Iterator
from contextlib import suppress
from http.client import HTTPException
from typing import Generic, Self, TypeVar

import msgspec

from weightline.client.access import Access
from weightline.client.controllers import Attempt, Call
from weightline.records.views import StartView

SILENCE_S = 1.2
"""A controller that is keeping up with the catalog writes several times within this."""
FORWARDED_SILENCE_S = 3.0

Item = TypeVar("Item")
Event = tuple[str, bytes]
"""Its kind and its data."""

decode_start = msgspec.json.Decoder(StartView).decode


class Stream(ABC, Generic[Item]):
    """Connected once made. Iterating gives each change once, in order, until `close`.

    Raises WeightlineError if no controller can be reached, or EVENTS_EXPIRED if changes were missed.
    """

    def __init__(
        self,
        access: Access,
        path: str,
        after: str | None,
        timeout_s: float,
        is_forwarded: bool,
    ) -> None:
        self.last_id = after
        self._access = access
        self._timeout_s = timeout_s
        self._path = path
        self._silence_s = FORWARDED_SILENCE_S if is_forwarded else SILENCE_S
        self._closed = False
        self._attempt = self._connect()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def close(self) -> None:
        """Ends the stream. It may be called from any thread."""
        self._closed = True
        self._attempt.abandon()

    def __iter__(self) -> Iterator[Item]:
        while True:
            try:
                with suppress(OSError, HTTPException):
                    yield from self._read()
            finally:
                self._attempt.connection.close()
            if self._closed:
                return
            self._controllers.avoid(self._attempt.controller)
            self._attempt = self._connect()

    def _connect(self) -> Attempt:
        reach = self._access.current()
        self._controllers, self._headers = reach.controllers, reach.headers
        headers = {**reach.headers, "Last-Event-ID": self.last_id} if self.last_id else reach.headers
        attempt = self._controllers.ask(Call("GET", self._path, None, headers, self._timeout_s, stream=True))
        self.last_id = attempt.response.getheader("Last-Event-ID", self.last_id)
        if attempt.connection.sock:
            attempt.connection.sock.settimeout(self._silence_s)
        return attempt

    def _read(self) -> Iterator[Item]:
        partial = bytearray()
        while not self._closed and (received := self._attempt.response.read1(1 << 16)):
            partial += received
            # One event may be megabytes long, so only what is new is searched.
            if (end := partial.rfind(b"\n\n", -len(received) - 1)) >= 0:
                events = bytes(partial[:end]).split(b"\n\n")
                del partial[: end + 2]
                yield from self._take(self._parse(events))
            # A slow controller's events come steadily but late. Only calls can show that.
            if self._controllers.has_better_than(self._attempt.controller):
                return
            if self._access.current().headers != self._headers:
                return  # The new token may see other things.

    def _parse(self, events: list[bytes]) -> Iterator[Event]:
        for event in events:
            fields = dict(line.partition(b": ")[::2] for line in event.split(b"\n"))
            if b"id" in fields:
                self.last_id = fields[b"id"].decode()
            if b"event" in fields:
                yield fields[b"event"].decode(), fields.get(b"data", b"")

    @abstractmethod
    def _take(self, events: Iterator[Event]) -> Iterator[Item]:
        """Turns the events that arrived together into items."""


class EventStream(Stream[StartView]):
    """The changes to starts."""

    def _take(self, events: Iterator[Event]) -> Iterator[StartView]:
        return (decode_start(data) for kind, data in events if kind == "start")
