"""Getting a fetch's chunks from the page cache onto the disk as they arrive."""

import asyncio
import time
from collections import deque
from contextlib import suppress

from weightline.protocol.threads import in_thread
from weightline.transfer.descriptors import RETRY_S, is_shortage
from weightline.transfer.files import ArrivingFile

PAUSE_S = 0.5
"""How long chunks gather while the disk keeps up."""
BATCH_S = 0.5
"""A batch is sized to take about this long, so that progress shows on any disk."""
BATCH_BYTES = (256 * 1024, 256 * 1024 * 1024)
MAX_BATCH_RANGES = 1024

Range = tuple[ArrivingFile, int, int]
"""A file, an offset and a length."""


class WriteBack:
    """One fetch's write-back. It has threads of its own, so a slow disk holds up neither receiving nor peers.

    It makes nothing durable, but leaves the store's final fsync little to do.
    """

    def __init__(self, threads: asyncio.Semaphore) -> None:
        self.pending: deque[Range] = deque()
        """Any thread may add to it."""
        self.written_bytes = 0
        self.advanced_at = time.monotonic()
        self.bytes_per_s = 0.0
        """Of the last batch."""
        self.busy_since: float | None = None
        self._threads = threads
        self._batch_bytes = 4 * BATCH_BYTES[0]
        self._finishing = asyncio.Event()
        self._cancelled = False

    def finish(self) -> None:
        """Nothing more will be added, so `run` returns once all is written."""
        self._finishing.set()

    def cancel(self) -> None:
        """`run` returns after the batch under way."""
        self._cancelled = True
        self._finishing.set()

    async def run(self) -> None:
        """Raises OSError if the disk fails. A later fsync might not report that error again."""
        while not self._cancelled and (self.pending or not self._finishing.is_set()):
            batch = self._take_batch()
            size = sum(length for *_, length in batch)
            is_full = size >= self._batch_bytes or len(batch) == MAX_BATCH_RANGES
            if batch:
                await self._write(batch, size, is_full)
            if not is_full:
                with suppress(TimeoutError):
                    await asyncio.wait_for(self._finishing.wait(), PAUSE_S)

    def _take_batch(self) -> list[Range]:
        """Ranges that follow one another in a file are joined."""
        starts: dict[tuple[ArrivingFile, int], int] = {}
        room = self._batch_bytes
        while self.pending and room and len(starts) < MAX_BATCH_RANGES:
            file, offset, length = self.pending.popleft()
            if length > room:
                self.pending.appendleft((file, offset + room, length - room))
                length = room
            starts[file, offset + length] = starts.pop((file, offset), offset)
            room -= length
        return [(file, start, end - start) for (file, end), start in starts.items()]

    async def _write(self, batch: list[Range], size: int, is_full: bool) -> None:
        self.busy_since = began_at = time.monotonic()
        try:
            async with self._threads:
                await in_thread("write-back", self._write_ranges, batch)
        except OSError as error:
            if not is_shortage(error):
                raise
            self.pending.extendleft(reversed(batch))
            await asyncio.sleep(RETRY_S)
        else:
            self.bytes_per_s = size / max(time.monotonic() - began_at, 0.001)
            fitting = round(self.bytes_per_s * BATCH_S)
            if is_full or time.monotonic() > began_at + BATCH_S:
                self._batch_bytes = max(min(fitting, 8 * self._batch_bytes, BATCH_BYTES[1]), BATCH_BYTES[0])
        finally:
            self.busy_since = None

    def _write_ranges(self, batch: list[Range]) -> None:
        """Takes each range off the batch once it is written."""
        for file, offset, length in batch:
            if not self._cancelled:
                file.write_back(offset, length, wait=False)
        while batch and not self._cancelled:
            file, offset, length = batch[-1]
            file.write_back(offset, length, wait=True)
            batch.pop()
            self.written_bytes += length
            self.advanced_at = time.monotonic()
