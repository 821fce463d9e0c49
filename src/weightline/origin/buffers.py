"""The memory in which the own origin's connections hold the bytes that they are moving."""

import mmap
from collections import deque
from collections.abc import Iterator, Mapping
from contextlib import contextmanager

LEAST_BYTES = 32 * 1024
"""A connection may always have this much, so none waits for those that are slow."""


class Buffers:
    """A few large ones and many smaller ones, which are all used again. Safe across threads.

    It takes no lock, since a thread would hold that while it waits for the interpreter's.
    """

    def __init__(self, counts: Mapping[int, int]) -> None:
        """`counts` says how many there are of each size."""
        self._free = {size: deque(_fresh(size, counts[size])) for size in counts}

    @property
    def longest(self) -> int:
        """Of those that are free just now."""
        return max((size for size, free in self._free.items() if free), default=LEAST_BYTES)

    @contextmanager
    def lent(self, wanted_bytes: int) -> Iterator[memoryview]:
        """The smallest that is long enough, or else the longest that is free."""
        sizes = sorted(self._free, key=lambda size: (size < wanted_bytes, abs(size - wanted_bytes)))
        for size in sizes if wanted_bytes > LEAST_BYTES else ():
            try:
                buffer = self._free[size].pop()
            except IndexError:
                continue
            try:
                yield buffer[:wanted_bytes]
            finally:
                self._free[size].append(buffer)
            return
        yield memoryview(bytearray(min(wanted_bytes, LEAST_BYTES)))


def _fresh(size: int, count: int) -> Iterator[memoryview]:
    """Their pages cost nothing until they are used."""
    whole = memoryview(mmap.mmap(-1, size * count, mmap.MAP_PRIVATE))
    return (whole[at : at + size] for at in range(0, len(whole), size))
