"""glibc's heap, from which the origin's client takes a buffer for each range."""

import ctypes
import mmap

_M_TRIM_THRESHOLD, _M_TOP_PAD, _M_MMAP_THRESHOLD, _M_MMAP_MAX, _M_ARENA_MAX = -1, -2, -3, -4, -8
_USUAL_MMAP_MAX = 65536
_PAD_BYTES = 16 * 1024**2
_LIBC = ctypes.CDLL(None)
_LIBC.malloc.restype = ctypes.c_size_t


class Heap:
    """Keeps freed buffers for the next ranges, since faulting in new pages costs as much as receiving."""

    def __init__(self, kept_bytes: int) -> None:
        self._kept_bytes = kept_bytes
        self._huge_at = 0

    def keep_buffers(self) -> None:
        # With an arena each, the threads would each keep their freed buffers.
        _LIBC.mallopt(_M_ARENA_MAX, 1)
        _LIBC.mallopt(_M_MMAP_THRESHOLD, 2 * _PAD_BYTES)
        _LIBC.mallopt(_M_TRIM_THRESHOLD, self._kept_bytes + 4 * _PAD_BYTES)
        _LIBC.mallopt(_M_TOP_PAD, _PAD_BYTES)

    def use_huge_pages(self) -> None:
        """Grows the heap by untouched room, whose first use will fault in 2 MiB at a time."""
        if not self._huge_at:
            _LIBC.mallopt(_M_MMAP_MAX, 0)
            self._huge_at = _LIBC.malloc(ctypes.c_size_t(self._kept_bytes))
            _LIBC.mallopt(_M_MMAP_MAX, _USUAL_MMAP_MAX)
            self._advise(mmap.MADV_HUGEPAGE)
            _LIBC.free(ctypes.c_size_t(self._huge_at))

    def give_back(self) -> None:
        """glibc would keep any freed buffer that lies below one in use."""
        # The kernel would otherwise fill the holes again, to make huge pages.
        self._advise(mmap.MADV_NOHUGEPAGE)
        self._huge_at = 0
        _LIBC.malloc_trim(0)

    def _advise(self, advice: int) -> None:
        if self._huge_at:
            start = self._huge_at - self._huge_at % mmap.PAGESIZE
            _LIBC.madvise(ctypes.c_size_t(start), ctypes.c_size_t(self._kept_bytes), advice)
