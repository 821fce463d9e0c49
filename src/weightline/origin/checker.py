"""The own origin's side of checks.py. It reads the disk itself, since the page cache would hide rot."""

import fcntl
import math
import mmap
import os
import re
import sys
import threading
import time
from collections import OrderedDict
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor, wait
from contextlib import suppress
from dataclasses import dataclass, field
from http import HTTPStatus
from itertools import count
from typing import TypeVar

from weightline.common.chunks import hash_chunks
from weightline.origin.bad_spots import DISK_ERRORS, BadSpots
from weightline.origin.checks import FILES_A_LOOK, Hashed, Seen
from weightline.origin.disk import ObjectFiles, etag_of
from weightline.origin.etags import is_as_recorded
from weightline.origin.http_server import Refusal
from weightline.origin.layout import FILES, Kind, Record, StoredCopy, copies_in, data_key
from weightline.origin.vetting import MAX_RECORD_BYTES

K = TypeVar("K")
V = TypeVar("V")

FIRST_ANSWER_S, ANSWER_S = 0.1, 1.0
"""It answers after so long with the hashes that it has, so callers see progress and need no patience.

The first comes sooner, since its rate decides whether a start goes on in memory.
"""
IN_TURN_EVERY = 4
"""One read in so many is the one that has queued longest. The others go to the caller that asked first."""
READERS, LOOKS_AT_ONCE, MOST_QUEUED, REMEMBERED = 4, 8, 16_384, 65_536
ABANDONED_S = 3.0
FETCHING_S, AHEAD_SHARE = 0.25, 0.1
"""For so long after it has sent weights, reads that nobody waits for get this share of one reader's time."""
_LOOK = re.compile(rf"(?:[0-9a-f]{{64}}){{1,{FILES_A_LOOK}}}")
_HASH = re.compile(
    rf"({'|'.join(str(2**n) for n in range(16, 24))})\.(\d{{1,9}})\.(\d{{1,9}})\.(\d{{1,12}})\.([01])/(.+)"
)
_Chunk = tuple[tuple[str, str, int], int]
"""An object's key, ETag and size of chunks, and a chunk's number."""


@dataclass(slots=True)
class _Read:
    first_asked_at: float
    renewed_at: float
    done: Future[None] = field(default_factory=Future)
    is_begun: bool = False


class Checker:
    """Safe across threads. It keeps nothing that a later question could be answered from."""

    def __init__(self, disk: ObjectFiles, bad_spots: BadSpots, pay: Callable[[int], None]) -> None:
        """`pay` waits until so many bytes may be read."""
        self.fetched_at = -math.inf
        self._disk, self._bad_spots, self._pay = disk, bad_spots, pay
        self._readers = {False: ThreadPoolExecutor(READERS, "hash"), True: ThreadPoolExecutor(1, "hash")}
        self._queued: dict[bool, dict[_Chunk, _Read]] = {False: {}, True: {}}
        """By whether nobody waits."""
        self._turns = {False: count(1), True: count(1)}
        self._hashed = OrderedDict[_Chunk, tuple[float, bytes]]()
        """When each chunk's last read began, and its hash."""
        self._looked = OrderedDict[str, tuple[float, Seen]]()
        """The same for each file's last look, by SHA-256."""
        self._lock, self._looking = threading.Lock(), threading.Semaphore(LOOKS_AT_ONCE)

    def look(self, hashes: str, device: str, is_abandoned: Callable[[], bool]) -> Seen:
        """Callers share each look at a file that began after they asked, so a long queue is soon served."""
        if not _LOOK.fullmatch(hashes):
            raise Refusal(HTTPStatus.BAD_REQUEST, f"name 1 to {FILES_A_LOOK} files by their SHA-256s")
        asked_at, seen = time.monotonic(), Seen(device, {}, {})
        with self._looking:
            if is_abandoned():
                raise ConnectionAbortedError
            for sha256 in (hashes[at : at + 64] for at in range(0, len(hashes), 64)):
                if not (found := self._looked.get(sha256)) or found[0] < asked_at:
                    found = time.monotonic(), self._look_at(sha256)
                    self._remember(self._looked, sha256, found)
                seen.sizes.update(found[1].sizes)
                seen.intact.update(found[1].intact)
        return seen

    def _look_at(self, sha256: str) -> Seen:
        listed = dict(self._disk.list(f"{FILES}/{sha256}/", "", sys.maxsize))
        seen = Seen("", {key: status.st_size for key, status in listed.items()}, {})
        for best, *_ in copies_in(seen.sizes).values():
            with suppress(OSError):  # The caller finds out why.
                if best.kind is not Kind.LINKED and (etag := self._etag_if_intact(best, listed[best.key])):
                    seen.intact[best.key] = etag
        return seen

    def _remember(self, findings: OrderedDict[K, tuple[float, V]], key: K, found: tuple[float, V]) -> None:
        with self._lock:
            findings[key] = max(found, findings.get(key, found), key=lambda each: each[0])
            findings.move_to_end(key)
            if len(findings) > REMEMBERED:
                findings.popitem(last=False)

    def _etag_if_intact(self, copy: StoredCopy, recorded: os.stat_result) -> str | None:
        key = copy.key if copy.kind is Kind.INLINE else data_key(copy.id)
        file, data = self._disk.open(key)
        if data.st_size != copy.bytes or self._bad_spots.is_unreadable(key, file.fileno()):
            return None
        content = _from_disk(self._disk.path(copy.key), 0, min(recorded.st_size, MAX_RECORD_BYTES))
        if copy.kind is Kind.INLINE:
            return etag_of(data) if hash_chunks(content, copy.chunk_bytes).hex() == copy.hash else None
        record, is_newer = (
            Record.read(copy.digest, bytes(content)),
            int(data.st_mtime) > int(recorded.st_mtime),
        )
        return etag_of(data) if record and is_as_recorded(copy, record, etag_of(data), is_newer) else None

    def hash(self, call: str, may_read: Callable[[str], bool]) -> Hashed:
        if not (asked := _HASH.fullmatch(call)):
            raise Refusal(HTTPStatus.BAD_REQUEST, "the request for hashes is malformed")
        (chunk_bytes, index, most, age_ms, is_ahead), key = map(int, asked.groups()[:5]), asked[6]
        asked_at = time.monotonic() - age_ms / 1000
        until = time.monotonic() + min(max(FIRST_ANSWER_S, age_ms / 1000), ANSWER_S)
        try:
            if not may_read(key):
                return Hashed(None)
            status, hashes = self._disk.open(key)[1], bytearray()
            whole, end = (
                (key, etag_of(status), chunk_bytes),
                min(index + most, -(-status.st_size // chunk_bytes)),
            )
            while index < end and time.monotonic() < until:
                # In a long queue each caller has one place, so that all of them see progress.
                depth = READERS if len(self._queued[bool(is_ahead)]) < 4 * READERS else 1
                chunks = [(whole, each) for each in range(index, min(index + depth, end))]
                found, *_ = [self._hash_or_read(chunk, asked_at, bool(is_ahead)) for chunk in chunks]
                if isinstance(found, bytes):
                    hashes += found
                    index += 1
                elif wait([found], until - time.monotonic()).done:
                    found.result()
        except OSError as error:
            if isinstance(error, FileNotFoundError) or error.errno in DISK_ERRORS:
                return Hashed(None)
            raise
        return Hashed(status.st_size, bytes(hashes))

    def _hash_or_read(self, chunk: _Chunk, asked_at: float, is_ahead: bool) -> bytes | Future[None]:
        """Callers share each read that began after they asked. With a full queue, no read begins."""
        with self._lock:
            read_at, found = self._hashed.get(chunk, (-math.inf, b""))
            if read_at >= asked_at:
                return found
            if chunk not in (queued := self._queued[is_ahead]):
                if len(queued) >= MOST_QUEUED:
                    return Future()
                queued[chunk] = _Read(asked_at, asked_at)
                self._readers[is_ahead].submit(self._read_next, is_ahead)
            read = queued[chunk]
            read.first_asked_at, read.renewed_at = min(read.first_asked_at, asked_at), time.monotonic()
            return read.done

    def _read_next(self, is_ahead: bool) -> None:
        """Side by side, all callers would end together. In order, most can evict and fetch far sooner."""
        with self._lock:
            queued = self._queued[is_ahead]
            due = (chunk for chunk, read in queued.items() if not read.is_begun)
            is_in_turn = not next(self._turns[is_ahead]) % IN_TURN_EVERY
            chunk = next(due) if is_in_turn else min(due, key=lambda each: queued[each].first_asked_at)
            read, failure = queued[chunk], None
            read.is_begun = True
        try:
            if time.monotonic() <= read.renewed_at + ABANDONED_S:
                self._read(chunk, is_ahead)
        except Exception as error:  # Its callers raise it.
            failure = error
        with self._lock:
            del queued[chunk]
        if failure:
            read.done.set_exception(failure)
        else:
            read.done.set_result(None)

    def _read(self, chunk: _Chunk, is_ahead: bool) -> None:
        (key, _, length), began_at = chunk[0], time.monotonic()
        with self._bad_spots.watching(key, offset := chunk[1] * length, length):
            data = _from_disk(self._disk.path(key), offset, length)
        self._pay(len(data))
        found = began_at, hash_chunks(data, length)
        if is_ahead and began_at < self.fetched_at + FETCHING_S:
            time.sleep(min((time.monotonic() - began_at) * (1 / AHEAD_SHARE - 1), ANSWER_S))
        self._remember(self._hashed, chunk, found)


def _from_disk(path: str, offset: int, length: int) -> memoryview:
    """The offset is a multiple of the page size, and so is the length unless it reaches the file's end."""
    with open(path, "rb", buffering=0) as file:
        try:
            fcntl.fcntl(file, fcntl.F_SETFL, os.O_DIRECT)
        except OSError:
            os.posix_fadvise(file.fileno(), offset, length, os.POSIX_FADV_DONTNEED)
        pages = max(math.ceil(length / mmap.PAGESIZE), 1)
        buffer = memoryview(mmap.mmap(-1, pages * mmap.PAGESIZE, mmap.MAP_PRIVATE))
        return buffer[: os.preadv(file.fileno(), [buffer], offset)]
