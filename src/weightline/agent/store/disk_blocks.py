"""Which blocks of a file have lately come from the disk itself, so that no read has to repeat another's.

A block counts if it was read past the page cache. It also counts if none of its pages was in the cache
shortly before it was hashed: whoever brought them in had them from the disk. A cached page proves nothing.
A block that a fetch has written is no read, but it can hold no rot from before that.
"""

import mmap
import threading
import time
from array import array
from collections.abc import Sequence
from contextlib import suppress
from math import inf

from weightline.agent import kernel
from weightline.agent.store import files
from weightline.agent.store.residency import BLOCK_BYTES, BlockHashes
from weightline.policy.agent.events import Stamp
from weightline.records.manifests import FileEntry

KEPT_S = 600.0
LOOK_AHEAD_BYTES = 32 * 1024 * 1024
"""The kernel reads ahead into the next span, so a look covers the beginning of that too."""


class DiskBlocks:
    """One file's blocks as the disk gave them. Times are monotonic, and are from before each read."""

    def __init__(self, entry: FileEntry) -> None:
        self.used_at = -inf
        self._hashes = BlockHashes(entry)
        self._read_at = array("d", [-inf]) * len(self._hashes.known)
        self._absent_at, self._written_at = self._read_at[:], self._read_at[:]

    def fetched(self, chunk_list: bytes, written_at: Sequence[float], read_back: bytes | bytearray) -> None:
        """`written_at` is by chunk. `read_back` marks the blocks that were read as they were written."""
        step, rest = divmod(BLOCK_BYTES, self._hashes.entry.chunk_bytes)
        if not rest:
            self._hashes.learn(0, self._hashes.entry.bytes, chunk_list)
            for block in range(len(self._written_at)):
                self._written_at[block] = min(written_at[block * step : (block + 1) * step])
                self._read_at[block] = self._written_at[block] if read_back and read_back[block] else -inf

    def read_directly(self, start: int, stop: int, hashes: bytes, began_at: float) -> None:
        self._hashes.learn(start, stop, hashes)
        for block in _blocks(start, stop):
            self._read_at[block] = max(self._read_at[block], began_at)

    def look_at_cache(self, path: str, start: int, stop: int) -> list[float]:
        """When each block of a span that is about to be read through the cache was last seen absent."""
        now, end = time.monotonic(), min(stop + LOOK_AHEAD_BYTES, self._hashes.entry.bytes)
        with suppress(OSError), files.open_file(path) as file:
            # An empty span stands for the first bytes, whose reading brings nothing in if they are cached.
            if kernel.is_local(file.fileno()) and (stop or 0 in kernel.cached_pages(file.fileno(), 0, 1)):
                pages, step = (
                    kernel.cached_pages(file.fileno(), start, end - start),
                    BLOCK_BYTES // mmap.PAGESIZE,
                )
                for index, block in enumerate(_blocks(start, end)):
                    if pages.find(1, index * step, (index + 1) * step) < 0:
                        self._absent_at[block] = now
        return [self._absent_at[block] for block in _blocks(start, stop)]

    def read_through_cache(self, start: int, stop: int, hashes: bytes, absent_at: list[float]) -> None:
        span = self._hashes.part(start, stop)
        for block, at in zip(_blocks(start, stop), absent_at, strict=True):
            if at > self._read_at[block]:
                first, end = block * BLOCK_BYTES, min((block + 1) * BLOCK_BYTES, stop)
                part = self._hashes.part(first, end)
                self.read_directly(first, end, hashes[part.start - span.start : part.stop - span.start], at)

    def lend(self, since: float, to: BlockHashes, counts_writes: bool) -> float:
        """Hands over the blocks that were read or written since then. Returns the oldest of their reads."""
        times = map(max, self._read_at, self._written_at) if counts_writes else self._read_at
        recent = {block: self._read_at[block] for block, at in enumerate(times) if at >= since}
        for block in recent:
            start, stop = block * BLOCK_BYTES, min((block + 1) * BLOCK_BYTES, to.entry.bytes)
            to.learn(start, stop, bytes(self._hashes.chunk_list[self._hashes.part(start, stop)]))
        return min(recent.values(), default=inf)

    def right_since(self) -> float:
        """Since when every block has been read, if together they match the file's digest."""
        return min(self._read_at) if self._hashes.is_right else -inf


class RecentReads:
    """The records of the files that have lately been read. Any thread may use it."""

    def __init__(self) -> None:
        self._files: dict[tuple[int, int, str], DiskBlocks] = {}
        self._lock = threading.Lock()

    def of(self, entry: FileEntry, stamp: Stamp) -> DiskBlocks:
        now, key = time.monotonic(), _key(entry, stamp)
        with self._lock:
            known = self._files.pop(key, None)
            blocks = self._files[key] = known or DiskBlocks(entry)
            blocks.used_at = now
            while self._files[oldest := next(iter(self._files))].used_at < now - KEPT_S:
                del self._files[oldest]
        return blocks

    def forget(self, entry: FileEntry, stamp: Stamp) -> None:
        with self._lock:
            self._files.pop(_key(entry, stamp), None)


def _key(entry: FileEntry, stamp: Stamp) -> tuple[int, int, str]:
    return stamp.inode, stamp.modified_ns, entry.digest


def _blocks(start: int, stop: int) -> range:
    return range(start // BLOCK_BYTES, -(-stop // BLOCK_BYTES))
