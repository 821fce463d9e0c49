"""Bounds the threads and buffers of an agent's fetches, however many versions it is asked for."""

import asyncio
import threading
from collections.abc import Callable, Collection
from itertools import count

from weightline.common.threads import in_thread, on_files

MAX_THREADS = 48
"""Enough threads to fetch two of the largest versions at once. Each holds one or two chunks."""
POLL_S = 0.02


class FetchPool:
    """Lends threads to stripes, first come, first served."""

    def __init__(self) -> None:
        self._line: list[int] = []
        self._tickets = count()

    @property
    def wanted(self) -> bool:
        """Whether some work is waiting for a thread. From any thread."""
        return len(self._line) > MAX_THREADS

    async def run(self, work: Callable[[], None], stop: threading.Event, sizes: Collection[int] = ()) -> None:
        """Runs `work` in a thread, unless `stop` is set before its turn has come.

        Work that waits only for the disk gives the `sizes` of its files.
        """
        self._line.append(ticket := next(self._tickets))
        try:
            while not stop.is_set():
                if ticket in self._line[:MAX_THREADS]:
                    return await (on_files(sizes, "fetch", work) if sizes else in_thread("fetch", work))
                await asyncio.sleep(POLL_S)
        finally:
            self._line.remove(ticket)
