"""Hashing files that are already on the disk, in parallel and through the page cache."""

import asyncio
import errno
import os
import threading
import time
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from typing import NamedTuple

from weightline.agent.disk import Disk
from weightline.chunks import HASH_BYTES, MAX_CHUNK_BYTES, digest_of, hash_chunks
from weightline.policy.agent import layout
from weightline.policy.agent.actions import Inspect
from weightline.policy.agent.events import Inspected, Stamps
from weightline.protocol.limiter import Limiter
from weightline.records.manifests import FileEntry

READERS = min(16, max(4, len(os.sched_getaffinity(0))))
"""At least four, so that a small machine still keeps its disk busy while it hashes."""
MIN_SHARE_BYTES = 8 * 1024 * 1024
MAX_SHARE_BYTES = 256 * 1024 * 1024
SCRUB_BYTES_PER_S = 200e6
_FAULTS_OF_THE_FILE = (errno.ENOENT, errno.EIO, errno.EISDIR, errno.ELOOP, errno.EBADMSG, errno.EUCLEAN)


class _Share(NamedTuple):
    """A run of one file that one thread reads in order, so that the kernel reads ahead of it."""

    path: str
    file: FileEntry
    offsets: range
    chunk_list: bytearray


class Pass:
    """One reading of some files."""

    def __init__(self, limiter: Limiter, from_disk: bool = False, gently: bool = False) -> None:
        self.done_bytes = 0
        self._limiters = [limiter, Limiter(SCRUB_BYTES_PER_S)] if gently else [limiter]
        self._from_disk = from_disk
        self._gently = gently
        self._cancelled = threading.Event()

    @property
    def cancelled(self) -> bool:
        return self._cancelled.is_set()

    def cancel(self) -> None:
        self._cancelled.set()

    def chunk_lists(self, files: Sequence[tuple[str, FileEntry]]) -> dict[str, bytes]:
        """By digest, for those of the files at these paths that match it. Blocks."""
        total = sum(file.bytes for _, file in files)
        share_bytes = min(MAX_SHARE_BYTES, max(MIN_SHARE_BYTES, total // (READERS * 2)))
        lists = {file.digest: bytearray(layout.chunk_list_bytes(file)) for _, file in files}
        shares = [share for path, f in files for share in _shares(path, f, share_bytes, lists[f.digest])]
        queue = iter(shares)
        helpers = 0 if self._gently else min(READERS, total // MIN_SHARE_BYTES + len(files) // 64) - 1
        with ThreadPoolExecutor(READERS, "reread") as pool:
            helping = [pool.submit(self._read_all, queue) for _ in range(helpers)]
            self._read_all(queue)
        for helper in helping:
            helper.result()
        return {digest: bytes(hashes) for digest, hashes in lists.items() if digest_of(hashes) == digest}

    def _read_all(self, queue: Iterator[_Share]) -> None:
        buffer = memoryview(bytearray(MAX_CHUNK_BYTES))
        for share in queue:
            try:
                self._read(share, buffer)
            except OSError as error:
                # A file that cannot be read is left with a wrong chunk list, and so counts as damaged.
                if error.errno not in _FAULTS_OF_THE_FILE:
                    self.cancel()
                    raise

    def _read(self, share: _Share, buffer: memoryview) -> None:
        path, file, offsets, chunk_list = share
        descriptor = os.open(path, os.O_RDONLY | os.O_NOFOLLOW | os.O_NONBLOCK)
        try:
            span = (descriptor, offsets.start, offsets.stop - offsets.start)
            if self._from_disk:
                os.posix_fadvise(*span, os.POSIX_FADV_DONTNEED)
            os.posix_fadvise(*span, os.POSIX_FADV_SEQUENTIAL)
            for offset in offsets:
                piece = buffer[: min(offsets.step, offsets.stop - offset)]
                due = max(limiter.reserve(len(piece)) for limiter in self._limiters)
                if self.cancelled or (due and self._cancelled.wait(due - time.monotonic())):
                    return
                if os.preadv(descriptor, [piece], offset) != len(piece):
                    return
                hashes = hash_chunks(piece, file.chunk_bytes)
                at = offset // file.chunk_bytes * HASH_BYTES
                chunk_list[at : at + len(hashes)] = hashes
                self.done_bytes += len(piece)
            if self._gently:
                os.posix_fadvise(*span, os.POSIX_FADV_DONTNEED)
        finally:
            os.close(descriptor)


def _shares(path: str, file: FileEntry, share_bytes: int, chunk_list: bytearray) -> Iterator[_Share]:
    piece_bytes = MAX_CHUNK_BYTES // file.chunk_bytes * file.chunk_bytes
    share_bytes -= share_bytes % piece_bytes
    for start in range(0, file.bytes, share_bytes):
        yield _Share(path, file, range(start, min(file.bytes, start + share_bytes), piece_bytes), chunk_list)


async def inspect(disk: Disk, order: Inspect, reading: Pass, threads: ThreadPoolExecutor) -> Inspected:
    """Raises OSError."""
    try:
        return await asyncio.get_running_loop().run_in_executor(threads, _inspect, disk, order, reading)
    finally:
        reading.cancel()


def _inspect(disk: Disk, order: Inspect, reading: Pass) -> Inspected:
    files = order.manifest.distinct_files()
    sound: Stamps = {}
    if order.digests:
        before = disk.stamps(order.digests)
        sized = [digest for digest, stamp in before.items() if stamp.bytes == files[digest].bytes]
        for digest, hashes in reading.chunk_lists([(disk.blob(d), files[d]) for d in sized]).items():
            sound[digest] = before[digest]
            _mend_chunk_list(disk.path(layout.chunk_list_path(digest)), hashes)
    stamps = disk.stamps(files)
    return Inspected(order.job, sound, stamps, disk.folder_fault(order.manifest, stamps))


def _mend_chunk_list(path: str, hashes: bytes) -> None:
    """The stored list is only for peers, and can rot like anything else."""
    with suppress(OSError), open(path, "r+b") as file:
        if file.read() != hashes:
            file.seek(0)
            file.write(hashes)
            file.truncate()
