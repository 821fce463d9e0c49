"""Memory for frames, which all of a process's connections share.

A buffer comes back by itself when the last view of it is gone, so it cannot be reused while any thread reads
it. The one that came back last is lent first, since it is the likeliest to be in the processor's cache.
"""

import ctypes
import mmap
import weakref
from collections import defaultdict
from functools import cache
from typing import Any

SMALL_BYTES = 16 * 1024
"""Up to this size, the ordinary allocator is quicker."""
HEADROOM_BYTES = 4096
"""Blocks are a power of two and this much, which leaves room for a frame's header and tag."""
MAX_SPARE_BYTES = 128 * 1024 * 1024
"""The most that the pool keeps in spare blocks of one size."""


class BufferPool:
    """Spare blocks, by size. They go back to the system with the last reference to the pool."""

    def __init__(self) -> None:
        self.spare: defaultdict[int, list[mmap.mmap]] = defaultdict(list)


_current = weakref.ref(BufferPool())


def shared_pool() -> BufferPool:
    """Each open connection holds on to it, so an idle agent keeps no buffers."""
    global _current
    if (pool := _current()) is None:
        _current = weakref.ref(pool := BufferPool())
    return pool


def take(size: int) -> memoryview:
    """It may hold the bytes of an earlier use."""
    if size <= SMALL_BYTES:
        return memoryview(bytearray(size))
    block_bytes = (1 << (size - HEADROOM_BYTES - 1).bit_length()) + HEADROOM_BYTES
    spare = shared_pool().spare[block_bytes]
    try:
        block = spare.pop()
    except IndexError:
        block = mmap.mmap(-1, block_bytes, mmap.MAP_PRIVATE)
    loan = _loan_type(block_bytes).from_buffer(block)
    loan.block, loan.spare = block, spare
    return memoryview(loan).cast("B")[:size]


@cache
def _loan_type(size: int) -> Any:
    """The object that views of a block refer to."""

    def give_back(loan: Any) -> None:
        if len(loan.spare) * size < MAX_SPARE_BYTES:
            loan.spare.append(loan.block)

    return type("Loan", (ctypes.c_ubyte * size,), {"__del__": give_back, "__slots__": ("block", "spare")})
