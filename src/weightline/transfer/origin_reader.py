"""The thread on which an agent reads the origin, and the memory that all its reads share."""

import asyncio
import ctypes
import math
import os
import threading
import time
from collections.abc import Callable, Coroutine, Sequence
from concurrent.futures import Future
from contextlib import suppress
from typing import Any, TypeVar

import uvloop
from obstore.store import MemoryStore

from weightline.common import threads
from weightline.common.cgroups import usable_cores
from weightline.origin.bucket import IDLE_S
from weightline.origin.checks import Haste
from weightline.origin.evidence import Evidence
from weightline.origin.examiner import Examiner
from weightline.origin.hedging import Hedger
from weightline.origin.layout import purged_key
from weightline.origin.listing import exists
from weightline.origin.store import Origin
from weightline.origin.stores import Stores
from weightline.origin.tasks import SharedCalls
from weightline.records.manifests import FileEntry, Manifest
from weightline.records.mirrors import Mirror
from weightline.records.names import version_of
from weightline.records.parts import part_manifests
from weightline.transfer.cores import CoreBudget
from weightline.transfer.link import Inbound
from weightline.transfer.origin_rate import ArrivalRate
from weightline.transfer.origin_refusal import OriginRefusal

T = TypeVar("T")

MEMORY_BYTES = 1200 * 1024**2
"""The most memory that all reads hold together. It covers 0.4 s at 25 Gbit/s."""
LEAST_ROOM_BYTES = 64 * 1024**2
ROOM_S, ROOM_ANSWERS, ROOM_RANGES = 0.25, 12, 2
"""Within those, all reads hold what the link brings in that time, or in so many quickest answers or ranges.

The usual times would not do, since they grow with the reads that wait for this process.
"""
MAX_READS = 320
"""The most reads in flight. Each has a connection, with buffers in the origin's client."""
PROOF_READS = 16
"""The most ranges in flight, of 8 MiB each, while a last copy is read at the origin."""
PROOF_SLICE_S = 0.02
"""A proof takes a capped link for so long at a time, so that a fetch's chunks pass in between."""
BOOK_EVERY_S = 0.02
RISE = 1.4
"""Waiting sources are woken each time the rate of arrivals has grown by this factor."""
_M_TRIM_THRESHOLD, _M_TOP_PAD, _M_MMAP_THRESHOLD, _M_ARENA_MAX = -1, -2, -3, -8
_LIBC = ctypes.CDLL(None)
_THREADS = "/proc/self/task"
_client_clocks: list[int] = []


def client_threads() -> int:
    """How many threads the origin's client has to receive and decrypt: one for every eight cores, and at
    least two.
    """
    return max(min((os.cpu_count() or 1) // 8, usable_cores()), 2)


def start_origin_client() -> None:
    """Starts the origin client's threads.

    Call it as the process starts: if the client's first thread is refused, it never works again.
    """
    os.environ.setdefault("TOKIO_WORKER_THREADS", str(client_threads()))
    # With an arena each, the threads would each keep their freed buffers.
    _LIBC.mallopt(_M_ARENA_MAX, 1)
    # The client allocates a buffer for each range. Left alone, glibc would hand many of them back to the
    # kernel and fault them in again, so they stay on the heap until `_return_memory` or the agent trims it.
    _LIBC.mallopt(_M_MMAP_THRESHOLD, 32 * 1024**2)
    _LIBC.mallopt(_M_TRIM_THRESHOLD, MEMORY_BYTES)
    _LIBC.mallopt(_M_TOP_PAD, 16 * 1024**2)
    before = set(os.listdir(_THREADS))
    MemoryStore().put("first", b"")
    # Linux derives the clock of a thread's processor time from its id.
    _client_clocks[:] = [~int(thread) << 3 | 6 for thread in set(os.listdir(_THREADS)) - before]


class OriginReader:
    """Runs reads on an event loop of its own, so that thousands a second delay no heartbeat.

    The bytes are moved by obstore's threads, without the interpreter lock. Any thread may call the methods.
    """

    def __init__(
        self,
        stores: Stores,
        link_bytes_per_s: float | None = None,
        cores: CoreBudget | None = None,
        inbound: Inbound | None = None,
    ) -> None:
        self.stores = stores
        self.bodies = Hedger(margin=3, least_s=0.5, first_guess_s=1.0)
        """Repeats a range that is slow to arrive in full. The bucket repeats one that gets no answer."""
        self.refusal = OriginRefusal(stores)
        self.chunk_list = SharedCalls(stores.chunk_list)
        """Every stripe needs a file's list at the same moment, and that of a terabyte has 15 MB."""
        self.heard_at = -math.inf
        """When the origin last gave any of this machine's fetches an answer or bytes."""
        self._inbound = inbound
        self._evidence = Evidence(stores, self._examiner_of)
        self.ranges_proved = self._evidence.ranges_read
        self.proof_bytes = self.hashed_bytes = 0
        """What has been read only to prove that a store has it, and what a store has hashed instead."""
        self.link_bytes_per_s = link_bytes_per_s or math.inf
        self._cores = cores
        self._booked_ns, self._book_at = 0, 0.0
        self._arrivals = ArrivalRate()
        self._announced_bytes_per_s = 0.0
        self._sources: set[Callable[[], None]] = set()
        """For each open source, the call that makes it look at its window again."""
        self._bytes = self._reads = 0
        self._lock = threading.Lock()

    async def start(self) -> None:
        self._loop, self._closing = uvloop.new_event_loop(), asyncio.Event()
        self._closed: Future[None] = Future()
        await threads.start("origin", self._run)

    async def close(self) -> None:
        if not self._closed.done():
            self._loop.call_soon_threadsafe(self._closing.set)
            await asyncio.wrap_future(self._closed)

    def follow(self, mirrors: Sequence[Mirror], first: str) -> None:
        self._loop.call_soon_threadsafe(self.stores.follow, mirrors, first)

    def submit(self, read: Coroutine[Any, Any, T]) -> Future[T]:
        return asyncio.run_coroutine_threadsafe(read, self._loop)

    async def lost_among(
        self,
        files: Sequence[FileEntry],
        read: bool,
        ahead: bool = False,
        on_reading: Callable[[], object] = lambda: None,
    ) -> tuple[str, ...]:
        """The SHA-256s that no store has right, by a look alone unless `read`. Any event loop may ask."""
        haste = Haste.AHEAD if ahead else Haste.START
        examination = self._evidence.damage_in(files, haste if read else None, on_reading)
        return tuple(each.sha256 for each in await asyncio.wrap_future(self.submit(examination)))

    async def claimed(self, version: str) -> Manifest | None:
        """The manifest that the origin has on record for that name. Call it from any event loop."""
        claim = await asyncio.wrap_future(self.submit(self.stores.origin.claim_of(version_of(version))))
        manifests = (claim.manifest, *part_manifests(claim.manifest, claim.terms.parts)) if claim else ()
        return next((each for each in manifests if each.version == version), None)

    async def has_purged(self, version: str) -> bool:
        """Call it from any event loop."""
        return await asyncio.wrap_future(
            self.submit(exists(self.stores.origin.bucket, purged_key(version_of(version))))
        )

    async def needed_among(self, files: Sequence[FileEntry]) -> tuple[FileEntry, ...]:
        """Those that the origin's records give to an unpurged version. Call it from any event loop."""
        claims = await asyncio.wrap_future(
            self.submit(self.stores.origin.claims_beyond((), note_damage=False))
        )
        hashes = {file.sha256 for manifest, _ in claims for file in manifest.files}
        return tuple(file for file in files if file.sha256 in hashes)

    def join(self, source: Callable[[], None]) -> None:
        self._sources.add(source)

    def leave(self, source: Callable[[], None]) -> None:
        self._sources.discard(source)
        if not self._sources:
            self._loop.call_soon_threadsafe(self._loop.call_later, 1.0, self._return_memory)
            self._loop.call_soon_threadsafe(self._loop.call_later, 2 * IDLE_S + 1, self._return_memory)

    @property
    def source_count(self) -> int:
        return max(len(self._sources), 1)

    @property
    def share_bytes(self) -> float:
        return MEMORY_BYTES / self.source_count

    @property
    def arriving_bytes_per_s(self) -> float:
        """The rate at which the origin's bytes have lately arrived, for all sources together."""
        return min(self._arrivals.bytes_per_s(time.monotonic()), self.link_bytes_per_s)

    def note_arrival(self, count: int, began_at: float) -> None:
        """Records bytes that have arrived, on the reader's thread.

        A rise in the rate wakes the sources, so that they ask for more at once.
        """
        self._arrivals.add(count, began_at, now := time.monotonic())
        if self._cores and now >= self._book_at:
            with suppress(OSError):  # The ids are wrong if /proc is of another PID namespace.
                self._book_processor_time(self._cores, now)
        rate = self.arriving_bytes_per_s
        if rate > RISE * self._announced_bytes_per_s:
            self._announced_bytes_per_s = rate
            for wake in tuple(self._sources):
                wake()
        self._announced_bytes_per_s = min(self._announced_bytes_per_s, rate)

    def book(self, count: int, is_owed: bool = False) -> int:
        """Reserves memory for a read. Returns what to release afterwards, or 0 if there is no room."""
        with self._lock:
            room_bytes = min(self._room_bytes(), MEMORY_BYTES)
            if not is_owed and (self._reads >= MAX_READS or self._bytes + count > room_bytes):
                return 0
            self._reads += 1
            self._bytes += count
            return count

    def release(self, booked: int) -> None:
        with self._lock:
            self._reads -= booked > 0
            self._bytes -= booked

    def _room_bytes(self) -> float:
        if (bucket := self.stores.origin.bucket).limit.is_scarce:
            return MEMORY_BYTES
        ahead_s = max(ROOM_S, ROOM_ANSWERS * bucket.quickest_answer_s, ROOM_RANGES * self.bodies.quickest_s)
        return max(self.link_bytes_per_s * ahead_s, LEAST_ROOM_BYTES)

    def _examiner_of(self, store: Origin) -> Examiner:
        examiner = Examiner(store.bucket, store.copies, may_mark=False, ranges_at_once=PROOF_READS)
        examiner.on_read, examiner.on_hashed = self._count_proof, self._count_hashed
        examiner.is_fetching = lambda: bool(self._inbound and self._inbound.readers)
        return examiner

    async def _count_hashed(self, count: int) -> None:
        self.hashed_bytes += count

    async def _count_proof(self, count: int) -> None:
        while part := math.ceil(min(count, self.link_bytes_per_s * PROOF_SLICE_S)):
            self.proof_bytes, count = self.proof_bytes + part, count - part
            if self._inbound:
                await asyncio.sleep(self._inbound.reserve(part, 0, None) - time.monotonic())

    def _book_processor_time(self, cores: CoreBudget, now: float) -> None:
        """Books the processor time of this thread and the client's, except that from before a long pause."""
        used_ns = time.thread_time_ns() + sum(map(time.clock_gettime_ns, _client_clocks))
        if now < self._book_at + IDLE_S:
            cores.book(used_ns - self._booked_ns)
        self._booked_ns, self._book_at = used_ns, now + BOOK_EVERY_S

    def _run(self) -> None:
        try:
            with asyncio.Runner(loop_factory=lambda: self._loop) as runner:
                runner.run(self._closing.wait())
        finally:
            self._closed.set_result(None)

    def _return_memory(self) -> None:
        """Gives freed buffers back to the system. glibc would keep any that lie below one in use."""
        if not self._sources and hasattr(_LIBC, "malloc_trim"):
            _LIBC.malloc_trim(0)
