"""Getting a fetch's chunks from the page cache onto the disk as they arrive."""

import asyncio
import math
import threading
import time
from collections import deque
from collections.abc import Iterable
from contextlib import suppress

from weightline.common.threads import in_thread
from weightline.transfer.descriptors import RETRY_S, is_shortage
from weightline.transfer.files import ArrivingFile

MIB = 1024 * 1024
PAUSE_S = (0.01, 0.5)
"""The least and most time between writes while the disk keeps up.

Between them, it is the time that GATHER_BYTES take to arrive.
"""
GATHER_BYTES = 32 * MIB
GATHER_S = 0.03
"""A pause gathers no more work than this. A disk that is only as fast as the link never makes that up."""
TURN_S = 0.25
"""A thread begins no further range after this long, so that fetches share it."""
STAY_S = 0.5
"""A thread that a slow disk keeps busy waits so long for more work, unless threads are scarce."""
WINDOW_S = 0.1
"""The disk is given this much work at a time. More would only delay other writers, and the fetch's end."""
WINDOW_BYTES = (MIB, 128 * MIB)
MAX_RANGE_BYTES = 8 * MIB
MAX_BATCH_RANGES = 256
RATE_MEMORY_S = 0.5

Range = tuple[ArrivingFile, int, int]
"""A file, an offset and a length."""


class WriteBack:
    """One fetch's write-back. It has threads of its own, so a slow disk holds up neither receiving nor peers.

    It makes nothing durable, but leaves the store's flush little to do.
    """

    def __init__(self, threads: asyncio.Semaphore) -> None:
        self.pending: deque[Range] = deque()
        self.written_bytes = 0
        self.bytes_per_s = 0.0
        """The disk's rate over the time in which it had work. It is 0 until that is known."""
        self.busy_since: float | None = None
        """Since when the disk has had work without a break."""
        self.advanced_at = time.monotonic()
        self._threads = threads
        self._window_bytes = 8 * MIB
        self._recent_bytes = self._recent_s = 0.0
        self._stopping, self._news = asyncio.Event(), asyncio.Event()
        self._idle_loop: asyncio.AbstractEventLoop | None = None
        """Set while `run` waits for work."""
        self._roused, self._rested_at = threading.Event(), time.monotonic()

    def add(self, ranges: Iterable[Range]) -> None:
        """Any thread may call it."""
        self.pending += ranges
        self._roused.set()
        if loop := self._idle_loop:
            with suppress(RuntimeError):  # The loop has closed.
                loop.call_soon_threadsafe(self._news.set)

    def stop(self) -> None:
        """`run` returns after the system call under way, and leaves the rest to the store's flush."""
        self._stopping.set()
        self._news.set()
        self._roused.set()

    async def run(self) -> None:
        """Writes chunks back until `stop`.

        Raises OSError if the disk fails, since a later fsync might not report that error again.
        """
        pause_s, longest_s = PAUSE_S[0], GATHER_S
        while not self._stopping.is_set():
            before = self.written_bytes
            if self.pending and await self._take_turn():
                continue
            if self.busy_since is not None:
                now = time.monotonic()
                longest_s = GATHER_S * (now - self._rested_at) / max(now - self.busy_since, 1e-6)
                self.busy_since, self._rested_at = None, now
            pause_s *= 2 if self.written_bytes - before < GATHER_BYTES else 0.5
            pause_s = min(max(pause_s, PAUSE_S[0]), PAUSE_S[1], longest_s)
            await self._rest(pause_s)

    async def _rest(self, pause_s: float) -> None:
        """Returns after that time, but not before there is work."""
        until, self._idle_loop = time.monotonic() + pause_s, asyncio.get_running_loop()
        while not (self.pending or self._stopping.is_set()):
            self._news.clear()
            await self._news.wait()
        self._idle_loop = None
        if (left_s := until - time.monotonic()) > 0:
            with suppress(TimeoutError):
                async with asyncio.timeout(left_s):
                    await self._stopping.wait()

    async def _take_turn(self) -> bool:
        """Returns whether the disk is behind."""
        self.busy_since = self.busy_since or time.monotonic()
        while self._threads.locked() and not self._stopping.is_set():
            await asyncio.sleep(PAUSE_S[0])
        if self._stopping.is_set():
            return False
        try:
            async with self._threads:
                return await in_thread("write-back", self._write_while_behind)
        except OSError as error:
            if not is_shortage(error):
                raise
        await asyncio.sleep(RETRY_S)
        return False

    def _write_while_behind(self) -> bool:
        """No pause is due meanwhile, so the event loop need not be woken."""
        while (is_behind := self._write()) and not self._threads.locked():
            self._roused.clear()
            if not (self.pending or self._stopping.is_set()):
                self.busy_since, self._rested_at = None, time.monotonic()
                if not self._roused.wait(STAY_S):
                    break
                self.busy_since = time.monotonic()
        return is_behind

    def _write(self) -> bool:
        """Writes pending ranges back, with about `_window_bytes` in flight at a time.

        It starts no more after TURN_S, and returns whether it took so long that no pause is due.
        """
        self.advanced_at = began_at = time.monotonic()
        batch, begun, begun_bytes = self._take_batch(), 0, 0
        try:
            while batch and not self._stopping.is_set():
                in_time = time.monotonic() < began_at + TURN_S
                if in_time and begun == len(batch) and begun_bytes >= self._window_bytes / 4:
                    batch += self._take_batch()
                if in_time and begun < len(batch) and begun_bytes < self._window_bytes:
                    file, offset, length = batch[begun]
                    file.write_back(offset, length, wait=False)
                    begun, begun_bytes = begun + 1, begun_bytes + length
                elif begun:
                    count, size = self._wait_for_oldest(batch, begun)
                    begun, begun_bytes = begun - count, begun_bytes - size
                    if not batch and GATHER_S <= time.monotonic() - began_at < TURN_S:
                        batch = self._take_batch()
                else:
                    break
            return time.monotonic() >= began_at + GATHER_S
        finally:
            self.pending.extendleft(reversed(batch))

    @property
    def _step_bytes(self) -> int:
        """A quarter of the window, but not so little that a slow disk costs many system calls."""
        return max(self._window_bytes // 4, MIB)

    def _wait_for_oldest(self, batch: deque[Range], begun: int) -> tuple[int, int]:
        """Takes a step of the window off the batch, and returns how many ranges and bytes that was.

        A disk works roughly in order, so only the last range is waited for. That saves turns at the GIL.
        """
        count = size = 0
        while count < begun and size < self._step_bytes:
            file, offset, length = batch[count]
            count, size = count + 1, size + length
        file.write_back(offset, length, wait=True)
        for _ in range(count):
            batch.popleft()
        self._advance(size, time.monotonic())
        return count, size

    def _advance(self, size: int, now: float) -> None:
        took_s, self.advanced_at = now - self.advanced_at, now
        kept = math.exp(-took_s / RATE_MEMORY_S)
        self._recent_bytes, self._recent_s = self._recent_bytes * kept + size, self._recent_s * kept + took_s
        self.written_bytes += size
        self.bytes_per_s = self._recent_bytes / max(self._recent_s, 1e-6)
        window = min(round(self.bytes_per_s * WINDOW_S), 2 * self._window_bytes, WINDOW_BYTES[1])
        self._window_bytes = max(window, WINDOW_BYTES[0])

    def _take_batch(self) -> deque[Range]:
        """Takes a batch of pending ranges, and joins those that follow one another in a file."""
        most = min(self._step_bytes, MAX_RANGE_BYTES)
        starts: dict[tuple[ArrivingFile, int], int] = {}
        while self.pending and len(starts) < MAX_BATCH_RANGES:
            file, offset, length = self.pending.popleft()
            end = offset + length
            joins = end - starts.get((file, offset), offset) <= most
            starts[file, end] = starts.pop((file, offset), offset) if joins else offset
        return deque((file, start, end - start) for (file, end), start in starts.items())
