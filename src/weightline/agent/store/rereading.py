"""Hashing files that are already on the disk, in parallel."""

import errno
import marshal
import os
import subprocess
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import AbstractContextManager, ExitStack, contextmanager, suppress
from functools import partial
from itertools import chain, repeat
from subprocess import PIPE
from typing import IO, cast

from weightline.agent.store import files
from weightline.agent.store.disk import Disk
from weightline.agent.store.hasher import Span, hash_span, new_buffer
from weightline.common.chunks import MAX_CHUNK_BYTES, digest_of
from weightline.common.light_python import light_python
from weightline.common.rate_limiter import RateLimiter
from weightline.common.threads import WorkerPool, in_thread
from weightline.policy.agent import layout
from weightline.policy.agent.actions import Inspect
from weightline.policy.agent.events import Inspected
from weightline.policy.footprint import stored_list_bytes
from weightline.records.manifests import FileEntry

_MIB = 1024 * 1024
THREADS = 4
WORKERS = min(16, len(os.sched_getaffinity(0)))
BYTES_PER_WORKER = 128 * _MIB
"""Enough to be worth a process's start-up."""
SPAN_BYTES = (4 * _MIB, 64 * _MIB)
"""The unit of work, of progress and of cancelling. The kernel reads ahead within one."""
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
_WORKER = light_python("weightline.agent.store.hasher", "blake3")
_READERS = WorkerPool("reread", max(WORKERS, THREADS) - 1)
_WORKER_SLOTS = threading.Semaphore(WORKERS)

_Hasher = Callable[[Span], bytes | int]


class Pass:
    """One reading of some files."""

    def __init__(self, limiter: RateLimiter, from_disk: bool = False, gently: bool = False) -> None:
        self.done_bytes = 0
        self._limiters = [limiter, RateLimiter(SCRUB_BYTES_PER_S)] if gently else [limiter]
        self._from_disk = from_disk
        self._gently = gently
        self._cancelled = threading.Event()

    @property
    def cancelled(self) -> bool:
        return self._cancelled.is_set()

    def cancel(self) -> None:
        self._cancelled.set()

    def chunk_lists(self, entries: Sequence[tuple[str, FileEntry]]) -> dict[str, bytes]:
        """By path, for those of these files that match their digests. Blocks, and raises OSError."""
        total = sum(file.bytes for _, file in entries)
        spans = {path: self._spans(path, file, total) for path, file in entries}
        work = [span for of_file in spans.values() for span in of_file]
        workers = 0 if self._gently else min(WORKERS, total // BYTES_PER_WORKER)
        threads = 1 if self._gently else min(THREADS, 1 + total // SPAN_BYTES[0] + len(entries) // 64)
        # This thread hashes too, so that the disk is busy while the workers start.
        hashers = chain([_in_thread], repeat(_in_worker if workers > threads else _in_thread))
        results: dict[Span, bytes] = {}
        _READERS.share(lambda queue: self._drain(queue, next(hashers), results), work, max(workers, threads))
        lists = {path: b"".join(results.get(span, b"") for span in spans[path]) for path in spans}
        return {path: lists[path] for path, file in entries if digest_of(lists[path]) == file.digest}

    def _spans(self, path: str, file: FileEntry, total_bytes: int) -> list[Span]:
        step = min(max(total_bytes // 64, SPAN_BYTES[0]), SPAN_BYTES[1])
        step -= step % MAX_CHUNK_BYTES  # Whole chunks, and whole huge pages.
        return [
            (path, start, min(start + step, file.bytes), file.chunk_bytes, self._from_disk)
            for start in range(0, file.bytes, step)
        ]

    def _drain(
        self,
        queue: Iterator[Span],
        hasher: Callable[[], AbstractContextManager[_Hasher]],
        results: dict[Span, bytes],
    ) -> None:
        with hasher() as hash_one:
            for span in queue:
                path, start, stop = span[:3]
                due = max(limiter.reserve(stop - start) for limiter in self._limiters)
                if self.cancelled or (due and self._cancelled.wait(due - time.monotonic())):
                    return
                result = hash_one(span)
                if isinstance(result, bytes):
                    results[span] = result
                elif result not in _FAULTS_OF_THE_FILE:
                    raise OSError(result, os.strerror(result), path)
                self.done_bytes += stop - start


@contextmanager
def _in_thread() -> Iterator[_Hasher]:
    buffer = new_buffer()
    yield lambda span: hash_span(span, buffer)


@contextmanager
def _in_worker() -> Iterator[_Hasher]:
    """Or in this thread after all, if no process is to be had."""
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


async def inspect(disk: Disk, order: Inspect, reading: Pass) -> Inspected:
    """Raises OSError."""
    try:
        work = partial(_inspect, disk, order, reading)
        return await in_thread("inspect", disk.delays.patiently, work, lambda: reading.cancelled)
    finally:
        reading.cancel()


def _inspect(disk: Disk, order: Inspect, reading: Pass) -> Inspected:
    reading.done_bytes = 0
    for path in order.files:
        # It comes before the stamp, which it would move. A file that cannot be opened fails its hash.
        with suppress(OSError), disk.delays.timing(), files.open_file(disk.path(path)) as file:
            files.settle_mode(file.fileno())
    before = disk.stamps(order.files)
    sized = {
        path: order.files[path] for path, stamp in before.items() if stamp.bytes == order.files[path].bytes
    }
    lists = reading.chunk_lists([(disk.path(path), entry) for path, entry in sized.items()])
    sound = {path: before[path] for path in sized if disk.path(path) in lists}
    for path in sound:
        if stored_list_bytes(sized[path]) and not reading.cancelled:
            # The stored list is only for peers, and can rot like anything else.
            with suppress(OSError):
                files.save_chunk_list(
                    disk.path(layout.chunk_list_path(sized[path].digest)), lists[disk.path(path)]
                )
    stamps = disk.stamps(f"{layout.copy_path(m.version)}/{f.path}" for m in order.manifests for f in m.files)
    faults = {m.version: fault for m in order.manifests if (fault := disk.folder_fault(m))}
    return Inspected(order.job, sound, stamps, faults, disk.free())
