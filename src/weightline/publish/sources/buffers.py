"""Memory for the parts of local files. Clearing fresh pages costs more than reading into them."""

import ctypes
import mmap
import weakref
from contextlib import suppress

_HUGE_PAGE_BYTES = 2 * 1024 * 1024


class Buffers:
    """A large buffer is used again once its last view has gone. Any thread may take one."""

    def __init__(self) -> None:
        self._free: list[mmap.mmap] = []

    def take(self, size: int) -> memoryview:
        if size < _HUGE_PAGE_BYTES:
            return memoryview(bytearray(size))
        pages = self._pages(size)
        lent = (ctypes.c_ubyte * len(pages)).from_buffer(pages)
        weakref.finalize(lent, self._free.append, pages)
        return memoryview(lent).cast("B")[:size]

    def _pages(self, size: int) -> mmap.mmap:
        with suppress(IndexError):
            if len(pages := self._free.pop()) >= size:
                return pages
        pages = mmap.mmap(-1, size + -size % _HUGE_PAGE_BYTES, mmap.MAP_PRIVATE)
        with suppress(AttributeError, OSError):
            pages.madvise(mmap.MADV_HUGEPAGE)
        return pages
