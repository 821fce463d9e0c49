"""The memory in which the own origin's connections hold the bytes that they are moving."""

import mmap
import threading
from collections import deque
from collections.abc import Iterator
from contextlib import contextmanager

LEAST_BYTES = 32 * 1024
"""A connection may always have this much, so none waits for those that are slow."""
_SHARES = 16


class Buffers:
    """A few large ones that are used again, and then ever smaller ones. Safe across threads."""

    def __init__(self, large_count: int, large_bytes: int, further_bytes: int) -> None:
        self._large = deque(_fresh(large_bytes) for _ in range(large_count))
        self._free_bytes = further_bytes
        self._booking = threading.Lock()

    @contextmanager
    def lent(self, wanted_bytes: int) -> Iterator[memoryview]:
        """It may be shorter than was wanted."""
        if wanted_bytes <= LEAST_BYTES:
            yield memoryview(bytearray(wanted_bytes))
        elif (large := self._take_large()) is not None:
            try:
                yield large[:wanted_bytes]
            finally:
                self._large.append(large)
        else:
            # Busy connections take and return these all the time, which evens their shares out.
            size = max(min(wanted_bytes, self._free_bytes // _SHARES), LEAST_BYTES)
            self._book(size)
            try:
                yield _fresh(size)
            finally:
                self._book(-size)

    def _take_large(self) -> memoryview | None:
        try:
            return self._large.pop()
        except IndexError:
            return None

    def _book(self, size: int) -> None:
        with self._booking:
            self._free_bytes -= size


def _fresh(size: int) -> memoryview:
    """Its pages cost nothing until they are used, and go back to the system with the last reference."""
    return memoryview(mmap.mmap(-1, size, mmap.MAP_PRIVATE))
