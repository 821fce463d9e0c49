"""Giving the runs that a benchmark compares equally fast memory."""

import ctypes
import mmap
from concurrent.futures import ThreadPoolExecutor

_MADV_POPULATE_WRITE = 23
_STEP_BYTES = 2**27


def touch_free_memory(size: int) -> None:
    """Call it just before a run that will fill `size` bytes of page cache.

    A virtual machine may hand pages that stay free for two seconds back to its host, and their next use then
    costs up to a second for each GB. Otherwise a run's speed depends on what the run before it freed.
    """
    madvise = ctypes.CDLL(None).madvise  # Python's own holds the interpreter lock.
    madvise.argtypes = ctypes.c_void_p, ctypes.c_size_t, ctypes.c_int
    with mmap.mmap(-1, size * 3 // 2, mmap.MAP_PRIVATE) as pages, ThreadPoolExecutor(16) as threads:
        pages.madvise(mmap.MADV_HUGEPAGE)
        start = ctypes.addressof(ctypes.c_char.from_buffer(pages))
        for at in range(0, len(pages), _STEP_BYTES):
            threads.submit(madvise, start + at, min(_STEP_BYTES, len(pages) - at), _MADV_POPULATE_WRITE)
