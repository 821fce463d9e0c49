"""The stream of changes to starts, carried on from controller to controller."""

from collections.abc import Iterator, Mapping
from contextlib import suppress
from http.client import HTTPException
from typing import Self

import msgspec

from weightline.client.controllers import Attempt, Call, Controllers, at_site
from weightline.records.views import StartView

SILENCE_S = 1.2
"""A controller that is keeping up with the catalog writes several times within this."""
FORWARDED_SILENCE_S = 3.0

_decode_start = msgspec.json.Decoder(StartView).decode


class EventStream:
    """Connected once made. Iterating gives each change once, in order, until `close`.

    Raises WeightlineError if no controller can be reached, or EVENTS_EXPIRED if changes were missed.
    """

    def __init__(
        self,
        controllers: Controllers,
        headers: Mapping[str, str],
        after: str | None,
        timeout_s: float,
        site: str | None = None,
    ) -> None:
        self.last_id = after
        self._controllers = controllers
        self._headers = headers
        self._timeout_s = timeout_s
        self._site = site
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

    def __iter__(self) -> Iterator[StartView]:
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
        headers = {**self._headers, "Last-Event-ID": self.last_id} if self.last_id else self._headers
        attempt = self._controllers.ask(
            Call("GET", at_site("/v1/events", self._site), None, headers, self._timeout_s, stream=True)
        )
        self.last_id = attempt.response.getheader("Last-Event-ID", self.last_id)
        if attempt.connection.sock:
            attempt.connection.sock.settimeout(FORWARDED_SILENCE_S if self._site else SILENCE_S)
        return attempt

    def _read(self) -> Iterator[StartView]:
        partial = b""
        while not self._closed and (received := self._attempt.response.read1(1 << 16)):
            *events, partial = (partial + received).split(b"\n\n")
            for event in events:
                fields = dict(line.partition(b": ")[::2] for line in event.split(b"\n"))
                if b"id" in fields:
                    self.last_id = fields[b"id"].decode()
                if fields.get(b"event") == b"start":
                    yield _decode_start(fields[b"data"])
            # A slow controller's events come steadily but late. Only calls can show that.
            if self._controllers.has_better_than(self._attempt.controller):
                return
