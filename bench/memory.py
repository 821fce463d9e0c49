"""Giving the runs that a benchmark compares equally fast memory."""

import mmap

_MADV_POPULATE_WRITE = 23


def touch_free_memory(size: int) -> None:
    """Call it just before a run that will fill `size` bytes of page cache.

    A virtual machine may hand pages that stay free for two seconds back to its host, and their next use then
    costs up to a second for each GB. Otherwise a run's speed depends on what the run before it freed.
    """
    with mmap.mmap(-1, size * 3 // 2, mmap.MAP_PRIVATE) as pages:
        pages.madvise(mmap.MADV_HUGEPAGE)
        pages.madvise(_MADV_POPULATE_WRITE)
