"""Hashing files that are already on the disk, in parallel, but for what is proven to be in memory."""

import errno
import marshal
import os
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import AbstractContextManager, ExitStack, contextmanager, suppress
from functools import partial
from itertools import chain, repeat
from math import inf
from subprocess import PIPE
from typing import IO, cast

from weightline.agent import kernel
from weightline.agent.hasher import Span, hash_span, new_buffer
from weightline.agent.store import files
from weightline.agent.store.disk import Disk
from weightline.agent.store.disk_blocks import DiskBlocks
from weightline.agent.store.leased_files import LeasedFile
from weightline.agent.store.residency import BLOCK_BYTES, LOCK_WAIT_S, LOOK_BYTES, BlockHashes, MappedFile
from weightline.common.cgroups import usable_cores
from weightline.common.chunks import digest_of
from weightline.common.light_python import light_python
from weightline.common.rate_limiter import RateLimiter
from weightline.common.threads import WorkerPool, on_files
from weightline.policy.agent import layout
from weightline.policy.agent.actions import Inspect
from weightline.policy.agent.disk_usage import MIN_MAPPED_BYTES
from weightline.policy.agent.events import Inspected
from weightline.policy.footprint import SMALL_FILE_BYTES, stored_list_bytes
from weightline.records.manifests import FileEntry

_MIB = 1024 * 1024
THREADS = 4
WORKERS = min(16, usable_cores())
BYTES_PER_WORKER = 128 * _MIB
"""Each hashing process gets at least this much, so that it is worth its start-up."""
SPAN_BYTES = (4 * _MIB, 64 * _MIB)
"""The unit of work, of progress and of cancelling. The kernel reads ahead within one."""
QUICK_SPAN_S = 1.0
SCRUB_BYTES_PER_S = 200e6
_FAULTS_OF_THE_FILE = (
    errno.ENOENT,
    errno.ENOTDIR,
    errno.EISDIR,
    errno.ELOOP,
    errno.EACCES,
    errno.EIO,
    errno.EBADMSG,
    errno.EUCLEAN,
)
_WORKER = light_python("weightline.agent.hasher", "blake3")
_READERS = WorkerPool("reread", max(WORKERS, THREADS) - 1)
_WORKER_SLOTS = threading.Semaphore(WORKERS)

_Hasher = Callable[[Span], bytes | int]
Proof = MappedFile | LeasedFile


class _Reading:
    """One file in one pass. With a mapping or a lease, the blocks that are proven count as hashed."""

    def __init__(self, entry: FileEntry, mapped: Proof | None, on_disk: DiskBlocks | None) -> None:
        self.mapped = mapped
        self.is_carried = isinstance(mapped, LeasedFile) and 1 in mapped.proven.known
        self.on_disk = on_disk
        self.hashes = mapped.proven if mapped else BlockHashes(entry)
        self.fresh = BlockHashes(entry)
        """What this pass has hashed, or tried to."""

    def lacking(self, step: int) -> Iterator[tuple[int, int]]:
        """The starts and stops of what is still to be hashed, none longer than `step`."""
        blocks, stop = len(self.fresh.known), 0
        done = (int.from_bytes(self.hashes.known) | int.from_bytes(self.fresh.known)).to_bytes(blocks) + b"\1"
        while (start := done.find(0, stop)) >= 0:
            stop = min(done.find(1, start), start + step // BLOCK_BYTES)
            yield start * BLOCK_BYTES, min(stop * BLOCK_BYTES, self.fresh.entry.bytes)

    def learn(self, start: int, stop: int, hashes: bytes | None) -> None:
        """None if they could not be read. That fails the file in this pass, and proves nothing."""
        self.fresh.learn(start, stop, hashes or b"")
        self.hashes.learn(start, stop, hashes or b"")
        if hashes is None:
            self.hashes.forget(start, stop)

    def look_again(self) -> None:
        """A long pass gives pages time to leave, and a writer time to come."""
        if self.mapped and not self.mapped.refresh():
            self.mapped, self.hashes = None, BlockHashes(self.fresh.entry)
            self.is_carried = False
            self.fresh.forget()


class Pass:
    """One reading of some files."""

    def __init__(
        self,
        limiter: RateLimiter,
        from_disk: bool = False,
        gently: bool = False,
        disk_age_s: float | None = None,
        counts_writes: bool = False,
    ) -> None:
        """The arguments after the first are as in `Inspect`."""
        self.began_at = time.monotonic()
        self.joined_at: dict[str, float] = {}
        """By path: when the oldest block that it left out was read."""
        self.done_bytes = 0
        self.hashed: set[str] = set()
        """The files of which anything was read."""
        self.carried: set[str] = set()
        """Those of which it took anything from an earlier read under their leases."""
        self._limiters = [limiter]
        self._since = inf if disk_age_s is None else self.began_at - disk_age_s
        if gently and disk_age_s is None:
            # Through the cache, it reads what a fetch has just put there.
            self._limiters = [limiter, RateLimiter(SCRUB_BYTES_PER_S)] if from_disk else [RateLimiter(None)]
        self._from_disk = from_disk
        self._gently = gently
        self._counts_writes = counts_writes
        self._cancelled = threading.Event()

    @property
    def cancelled(self) -> bool:
        return self._cancelled.is_set()

    def cancel(self) -> None:
        self._cancelled.set()

    def chunk_lists(
        self,
        entries: Sequence[tuple[str, FileEntry]],
        mapped: Mapping[str, Proof] = {},
        on_disk: Mapping[str, DiskBlocks] = {},
    ) -> dict[str, bytes]:
        """By path, for those of these files that match their digests. Blocks, and raises OSError.

        The caller has locked and opened the files in `mapped`.
        """
        readings = {path: _Reading(entry, mapped.get(path), on_disk.get(path)) for path, entry in entries}
        for path, blocks in on_disk.items() if self._from_disk else ():
            self.joined_at[path] = blocks.lend(self._since, readings[path].hashes, self._counts_writes)
        while not self.cancelled and self._hash_lacking(readings):
            for reading in readings.values():
                reading.look_again()
        self.carried = {path for path, reading in readings.items() if reading.is_carried}
        lists = {path: bytes(reading.hashes.chunk_list) for path, reading in readings.items()}
        right = {path: lists[path] for path, file in entries if digest_of(lists[path]) == file.digest}
        return {} if self.cancelled else right

    def _hash_lacking(self, readings: dict[str, _Reading]) -> bool:
        """Returns False if nothing was."""
        total = sum(stop - start for each in readings.values() for start, stop in each.lacking(sys.maxsize))
        step = min(max(total // 64, SPAN_BYTES[0]), SPAN_BYTES[1])
        work = [
            (path, start, stop, reading.fresh.entry.chunk_bytes, self._from_disk)
            for path, reading in readings.items()
            for start, stop in reading.lacking(step)
        ]
        if work:
            workers = 0 if self._gently else min(WORKERS, total // BYTES_PER_WORKER)
            # For small files, threads only queue for the interpreter lock.
            bulk = sum(stop - start for _, start, stop, *_ in work if stop - start > SMALL_FILE_BYTES)
            threads = 1 if self._gently else min(THREADS, 1 + bulk // SPAN_BYTES[0])
            # This thread hashes too, so that the disk is busy while the workers start.
            hashers = chain([_in_thread], repeat(_in_worker if workers > threads else _in_thread))
            _READERS.share(
                lambda queue: self._drain(queue, next(hashers), readings), work, max(workers, threads)
            )
        return bool(work)

    def _take_turn(self, size: int) -> bool:
        """Waits for the limiters, and returns False if cancelled. Every pin reads small files, at once."""
        is_limited = not self.cancelled and (size > SMALL_FILE_BYTES or self._gently)
        if is_limited and (due := max(limiter.reserve(size) for limiter in self._limiters)):
            self._cancelled.wait(due - time.monotonic())
        return not self.cancelled

    def _drain(
        self,
        queue: Iterator[Span],
        hasher: Callable[[], AbstractContextManager[_Hasher]],
        readings: dict[str, _Reading],
    ) -> None:
        with hasher() as hash_one:
            # Whoever needs the disk next waits for at most one span of a gentle read.
            for span in (
                _paced(queue, BLOCK_BYTES if self._gently else SPAN_BYTES[1]) if self._from_disk else queue
            ):
                path, start, stop = span[:3]
                if not self._take_turn(stop - start):
                    return
                began_at, blocks = time.monotonic(), readings[path].on_disk
                absent_at = blocks.look_at_cache(path, start, stop) if blocks and not self._from_disk else []
                if mapped := readings[path].mapped:
                    mapped.fill(start, stop)
                result = hash_one(span)
                if isinstance(result, int) and result not in _FAULTS_OF_THE_FILE:
                    raise OSError(result, os.strerror(result), path)
                readings[path].learn(start, stop, result if isinstance(result, bytes) else None)
                if blocks and isinstance(result, bytes):
                    if self._from_disk:
                        blocks.read_directly(start, stop, result, began_at)
                    else:
                        blocks.read_through_cache(start, stop, result, absent_at)
                self.hashed.add(path)
                self.done_bytes += stop - start


def _paced(queue: Iterator[Span], longest: int) -> Iterator[Span]:
    """Cuts spans to what takes about a second, so that a slow disk is not taken for one that hangs."""
    most = BLOCK_BYTES
    for path, start, end, chunk_bytes, from_disk in queue:
        while True:
            began_at, stop = time.monotonic(), min(start + most, end)
            yield path, start, stop, chunk_bytes, from_disk
            is_quick = time.monotonic() < began_at + QUICK_SPAN_S
            most = min(4 * most, longest) if is_quick else max(most // 4, BLOCK_BYTES)
            if (start := stop) == end:
                break


@contextmanager
def _in_thread() -> Iterator[_Hasher]:
    buffer = new_buffer()
    yield lambda span: hash_span(span, buffer)


@contextmanager
def _in_worker() -> Iterator[_Hasher]:
    """Hashes in a worker process, or in this thread if none can be started."""
    with ExitStack() as cleanup:
        worker = None
        if _WORKER_SLOTS.acquire(blocking=False):
            cleanup.callback(_WORKER_SLOTS.release)
            with suppress(OSError):
                worker = cleanup.enter_context(subprocess.Popen(_WORKER, stdin=PIPE, stdout=PIPE))
        if worker is None:
            yield cleanup.enter_context(_in_thread())
            return
        requests, replies = cast(IO[bytes], worker.stdin), cast(IO[bytes], worker.stdout)

        def ask(span: Span) -> bytes | int:
            marshal.dump(span, requests)
            requests.flush()
            try:
                return cast(bytes | int, marshal.load(replies))
            except EOFError:
                raise ChildProcessError(errno.ECHILD, "the process that hashed it died", span[0]) from None

        yield ask


async def inspect(disk: Disk, order: Inspect, reading: Pass, mapped: Mapping[str, Proof]) -> Inspected:
    """`mapped` is by path, as in the order. Raises OSError."""
    try:
        work = partial(_inspect, disk, order, reading, mapped)
        sizes = [file.bytes for manifest in order.copies.values() for file in manifest.files]
        return await on_files(sizes, "inspect", disk.delays.patiently, work, lambda: reading.cancelled)
    finally:
        reading.cancel()


def _inspect(disk: Disk, order: Inspect, reading: Pass, mapped: Mapping[str, Proof]) -> Inspected:
    reading.done_bytes = 0
    recent = disk.recent_reads
    for path, entry in order.files.items():
        # It comes before the stamp, which it would move. A file that cannot be opened fails its hash.
        with suppress(OSError), disk.delays.timing(), files.open_file(disk.path(path)) as file:
            if entry.bytes >= MIN_MAPPED_BYTES and not order.from_disk:
                # Its first bytes are about to be read in.
                recent.of(entry, files.stamp_of(os.fstat(file.fileno()))).look_at_cache(disk.path(path), 0, 0)
            files.settle_mode(file.fileno())
    before = disk.stamps(order.files)
    sized = {
        path: order.files[path] for path, stamp in before.items() if stamp.bytes == order.files[path].bytes
    }
    on_disk = {
        p: recent.of(entry, before[p]) for p, entry in sized.items() if entry.bytes >= MIN_MAPPED_BYTES
    }
    with ExitStack() as locks:
        if order.from_disk:
            _uncover(disk, _lock({p: mapped[p] for p in sized if p in order.mappings}, locks))
            locks.close()
        proofs = order.leases if order.from_disk else mapped
        usable = _lock({path: mapped[path] for path in sized if path in proofs}, locks)
        opened = _open({disk.path(path): file for path, file in usable.items()})
        after = {}
        try:
            entries = [(disk.path(path), entry) for path, entry in sized.items()]
            lists = reading.chunk_lists(entries, opened, {disk.path(p): each for p, each in on_disk.items()})
            after = disk.stamps(usable)
        finally:
            # Files are hashed by their paths, so a proof holds only if the path led to one file throughout.
            for path, mapping in usable.items():
                if disk.path(path) in reading.hashed and after.get(path) != before[path]:
                    mapping.proven.forget()
    sound = {path: before[path] for path in sized if disk.path(path) in lists}
    disk_ages = {}
    for path, blocks in on_disk.items():
        if path in sound:
            read_at = reading.joined_at[disk.path(path)] if order.from_disk else blocks.right_since()
            disk_ages[path] = max(0.0, reading.began_at - read_at)
        elif not reading.cancelled:
            recent.forget(sized[path], before[path])
    for path in sound:
        if stored_list_bytes(sized[path]) and disk.path(path) in reading.hashed:
            # The stored list is only for peers, and can rot like anything else.
            with suppress(OSError):
                files.save_record(
                    disk.path(layout.chunk_list_path(sized[path].digest)), lists[disk.path(path)]
                )
    stamps = disk.stamps(f"{folder}/{f.path}" for folder, m in order.copies.items() for f in m.files)
    faults = {
        m.version: fault for folder, m in order.copies.items() if (fault := disk.folder_fault(m, folder))
    }
    unmappable = tuple(path for path, file in usable.items() if file.unmappable)
    shadowed = tuple(path for path in sound if order.from_disk and _is_shadowed(disk.path(path)))
    carried = tuple(path for path in sound if disk.path(path) in reading.carried)
    free, read_bytes = disk.free(), reading.done_bytes
    return Inspected(
        order.job, sound, stamps, faults, free, read_bytes, unmappable, shadowed, disk_ages, carried
    )


def _is_shadowed(path: str) -> bool:
    # One that has just gone shows in its stamp.
    with suppress(OSError), files.open_file(path) as file:
        return kernel.hides_disk(file.fileno())
    return False


def _lock(mapped: Mapping[str, Proof], locks: ExitStack) -> dict[str, Proof]:
    """A file that another pass keeps for long is left out, and so is simply hashed."""
    locked, deadline = {}, time.monotonic() + LOCK_WAIT_S
    for path, file in sorted(mapped.items(), key=lambda item: id(item[1])):
        if file.lock.acquire(timeout=max(0, deadline - time.monotonic())):
            locks.callback(file.lock.release)
            locked[path] = file
    return locked


def _open(mapped: Mapping[str, Proof]) -> dict[str, Proof]:
    opened = {}

    def drain(paths: Iterator[str]) -> None:
        for path in paths:
            if mapped[path].open(path):
                opened[path] = mapped[path]

    total = sum(file.proven.entry.bytes for file in mapped.values())
    _READERS.share(drain, mapped, min(THREADS, 1 + total // LOOK_BYTES))
    return opened


def _uncover(disk: Disk, mapped: Mapping[str, Proof]) -> None:
    """Without direct reads the disk is reached by dropping the cache, which spares pages that are mapped."""
    for path, mapping in mapped.items():
        with suppress(OSError), files.open_file(disk.path(path)) as file:
            if not (kernel.is_on_tmpfs(file.fileno()) or kernel.bypass_cache(file.fileno())):
                mapping.drop()
