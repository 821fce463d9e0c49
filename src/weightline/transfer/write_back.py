"""Getting a fetch's chunks from the page cache onto the disk as they arrive."""

import asyncio
import time
from collections import deque
from contextlib import suppress

from weightline.common.threads import in_thread
from weightline.transfer.descriptors import RETRY_S, is_shortage
from weightline.transfer.files import ArrivingFile

PAUSE_S = 0.5
"""How long chunks gather while the disk keeps up."""
BATCH_S = 0.5
"""A thread begins no further range after this long, so that fetches share it and ranges are resized."""
RANGE_S = 0.25
"""A range is sized to take at most this long, so that progress shows on any disk."""
RANGE_BYTES = (256 * 1024, 4 * 1024 * 1024)
MAX_BATCH_RANGES = 256
IN_FLIGHT_BYTES = 32 * 1024 * 1024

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
        self._range_bytes = 4 * RANGE_BYTES[0]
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
            is_behind = bool(self.pending)
            if batch:
                await self._write(batch)
            if not (is_behind or batch):
                with suppress(TimeoutError):
                    await asyncio.wait_for(self._finishing.wait(), PAUSE_S)

    def _take_batch(self) -> deque[Range]:
        """Ranges that follow one another in a file are joined, and long ones are cut."""
        starts: dict[tuple[ArrivingFile, int], int] = {}
        while self.pending and len(starts) < MAX_BATCH_RANGES:
            file, offset, length = self.pending.popleft()
            if length > self._range_bytes:
                self.pending.appendleft((file, offset + self._range_bytes, length - self._range_bytes))
                length = self._range_bytes
            end = offset + length
            joins = end - starts.get((file, offset), offset) <= self._range_bytes
            starts[file, end] = starts.pop((file, offset), offset) if joins else offset
        return deque((file, start, end - start) for (file, end), start in starts.items())

    async def _write(self, batch: deque[Range]) -> None:
        """Leaves in the batch what was not written, and makes that pending again."""
        self.busy_since, before = time.monotonic(), self.written_bytes
        try:
            async with self._threads:
                await in_thread("write-back", self._write_ranges, batch)
        except OSError as error:
            if not is_shortage(error):
                raise
            await asyncio.sleep(RETRY_S)
        took_s, self.busy_since = time.monotonic() - self.busy_since, None
        self.pending.extendleft(reversed(batch))
        self.bytes_per_s = (self.written_bytes - before) / max(took_s, 0.001)
        self._range_bytes = min(max(round(self.bytes_per_s * RANGE_S), RANGE_BYTES[0]), RANGE_BYTES[1])

    def _write_ranges(self, batch: deque[Range]) -> None:
        """Keeps the disk busy with later ranges while it waits for the first, and then takes that off."""
        deadline = time.monotonic() + BATCH_S
        begun = in_flight_bytes = 0
        while batch and not self._cancelled:
            in_time = time.monotonic() < deadline
            if in_time and begun < len(batch) and in_flight_bytes < IN_FLIGHT_BYTES:
                file, offset, length = batch[begun]
                file.write_back(offset, length, wait=False)
                begun, in_flight_bytes = begun + 1, in_flight_bytes + length
            elif begun:
                file, offset, length = batch[0]
                file.write_back(offset, length, wait=True)
                batch.popleft()
                begun, in_flight_bytes = begun - 1, in_flight_bytes - length
                self.written_bytes += length
                self.advanced_at = time.monotonic()
            else:
                return
