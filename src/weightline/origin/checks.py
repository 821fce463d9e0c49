"""Asking Weightline's own origin to check files on its disk, so that they need not cross the network.

Both calls are reads of keys under files/, so they need the same rights and connections as any other read.
An origin of release 0.8.0 answers that it has no such object.
"""

import asyncio
import math
import time
from dataclasses import dataclass, field
from enum import Enum, auto
from typing import TypeVar

from msgspec import DecodeError, msgpack

from weightline.origin.bucket import Bucket, Gone
from weightline.origin.layout import FILES, StoredCopy, copies_in
from weightline.origin.tasks import in_parallel
from weightline.records.base import Data
from weightline.records.reasons import Code, WeightlineError

T = TypeVar("T")

LOOK, HASH = f"{FILES}/look/", f"{FILES}/hash/"
FILES_A_LOOK = 120
"""Their hashes fit in the 8 kB that proxies allow a URL."""
AHEAD_BYTES = 64 * 1024 * 1024
"""So much is hashed at a time if nobody waits, so that the caller can set the pace."""
GATHER_S = 0.01
ASK_AGAIN_S = 60.0


class Haste(Enum):
    AHEAD = auto()
    """Nobody waits for the read."""
    USUAL = auto()
    START = auto()
    """A start waits, so the read may take as many connections as a fetch."""


@dataclass(frozen=True)
class Ask:
    haste: Haste = Haste.USUAL
    at: float = field(default_factory=time.monotonic)


class Seen(Data):
    """The answer to LOOK + SHA256SHA256..."""

    device: str
    sizes: dict[str, int]
    """A listing of those files' folders."""
    intact: dict[str, str]
    """By key: the ETag of the bytes of each copy that is as it was saved. It says nothing of the others."""


class Hashed(Data):
    """The answer to HASH + CHUNK_BYTES.FIRST.COUNT.MILLISECONDS_SINCE_THE_ASK.IS_AHEAD/KEY."""

    size: int | None
    """None if the object is missing, or the disk cannot read it."""
    hashes: bytes = b""
    """Of as many of those chunks as it has read within a second, which may be none."""


Sighting = tuple[dict[str, list[StoredCopy]], dict[str, str]]
"""The copies by SHA-256, and `Seen.intact`."""


class Checks:
    """For one event loop. Each call gives None if the store does not have it."""

    def __init__(self, bucket: Bucket) -> None:
        self.device = ""
        self._bucket = bucket
        self._lacked_until = -math.inf
        self._batch: tuple[set[str], asyncio.Future[Sighting | None]] | None = None

    @property
    def _may_answer(self) -> bool:
        return self._bucket.is_own and time.monotonic() >= self._lacked_until

    async def look(self, hashes: set[str]) -> Sighting | None:
        """Those who ask together share a request, which is sent after the last of them has asked."""
        if not self._may_answer:
            return None
        if self._batch is None:
            self._batch = (wanted := set[str]()), asyncio.ensure_future(self._look(wanted))
            self._batch[1].add_done_callback(lambda done: done.cancelled() or done.exception())
        self._batch[0].update(hashes)
        return await asyncio.shield(self._batch[1])

    async def hashes(self, key: str, copy: StoredCopy, offset: int, ask: Ask) -> bytes | None:
        """Of one or more chunks from that offset on, by reads of the disk that began after the ask."""
        is_ahead, size = ask.haste is Haste.AHEAD, copy.chunk_bytes
        span = f"{size}.{offset // size}.{math.ceil((AHEAD_BYTES if is_ahead else copy.bytes) / size)}"
        while True:
            age_ms = int((time.monotonic() - ask.at) * 1000)
            if (answer := await self._call(f"{HASH}{span}.{age_ms}.{is_ahead:d}/{key}", Hashed)) is None:
                return None
            if answer.size != copy.bytes:
                raise Gone("is gone, or has another size")
            if answer.hashes:
                return answer.hashes

    async def _look(self, wanted: set[str]) -> Sighting | None:
        await asyncio.sleep(GATHER_S)
        self._batch, hashes = None, sorted(wanted)
        calls = (LOOK + "".join(hashes[at : at + FILES_A_LOOK]) for at in range(0, len(hashes), FILES_A_LOOK))
        sizes, intact = dict[str, int](), dict[str, str]()
        for seen in await in_parallel(lambda call: self._call(call, Seen), calls):
            if seen is None:
                return None
            sizes |= seen.sizes
            intact |= seen.intact
            self.device = seen.device
        return copies_in(sizes), intact

    async def _call(self, key: str, kind: type[T]) -> T | None:
        try:
            if self._may_answer:
                return msgpack.decode(await self._bucket.call(key), type=kind)
        except Gone:
            self._lacked_until, self.device = time.monotonic() + ASK_AGAIN_S, ""
        except (DecodeError, UnicodeDecodeError):
            message = f"cannot use {self._bucket.access.url}: a gateway answers with a page of its own"
            raise WeightlineError(Code.ORIGIN_UNAVAILABLE, message) from None
        return None
