"""The room that all of an agent's reads of the origin share."""

import ctypes
import os
import threading

from obstore.store import MemoryStore

MEMORY_BYTES = 64 * 1024 * 1024
MAX_READS = 16
"""Each has buffers in the origin's client as well, and may keep one of its threads."""
_M_ARENA_MAX = -8


def start_origin_client() -> None:
    """Call it as the process starts: if the client's first thread is refused, it never works again."""
    # Left alone it keeps a thread for each core, and each of them keeps its freed buffers.
    os.environ.setdefault("TOKIO_WORKER_THREADS", "2")
    ctypes.CDLL(None).mallopt(_M_ARENA_MAX, 1)
    MemoryStore().put("first", b"")


class ReadAhead:
    """Safe across threads."""

    def __init__(self) -> None:
        self.readers: set[object] = set()
        self._bytes = self._reads = 0
        self._lock = threading.Lock()

    @property
    def share_bytes(self) -> float:
        return MEMORY_BYTES / len(self.readers)

    def book(self, count: int) -> int:
        """Returns what to release once the read's bytes are used: 0 if there is no room for it."""
        with self._lock:
            if self._reads == MAX_READS or self._bytes + count > MEMORY_BYTES:
                return 0
            self._reads += 1
            self._bytes += count
            return count

    def release(self, booked: int) -> None:
        with self._lock:
            self._reads -= booked > 0
            self._bytes -= booked
