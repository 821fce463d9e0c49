"""References to a file's pages, for hosts on which a lock alone does not keep them. It runs in the mapper.

Compaction may split a large page, which unmaps and so unlocks it. A page that has been spliced into a pipe
can be neither split nor reclaimed until that pipe is closed. No byte is copied.
"""

import ctypes
import errno
import os
import resource

from weightline.agent.kernel import blocks_read, check, libc

COMPACTION_SETTING = "/proc/sys/vm/compact_unevictable_allowed"
_F_SETPIPE_SZ, _SPLICE_NONBLOCK = 1031, 2
_PIPE_BYTES = 1 << 20
"""The usual limit. An ordinary user gets only some dozens of such pipes, and CAP_SYS_ADMIN any number."""
_SPARE_DESCRIPTORS = 512


def are_needed() -> bool:
    """Raises OSError."""
    try:
        with open(COMPACTION_SETTING, "rb") as setting:
            return setting.read().strip() != b"0"
    except FileNotFoundError:
        return True


def take(descriptor: int, size: int) -> list[int]:
    """Returns the pipes. Raises OSError, also as soon as a page had to come from the disk."""
    pipes: list[int] = []
    offset, before = ctypes.c_int64(), blocks_read()
    last_descriptor = resource.getrlimit(resource.RLIMIT_NOFILE)[0] - _SPARE_DESCRIPTORS
    try:
        while offset.value < size:
            kept, filled = os.pipe()
            pipes.append(kept)
            try:
                if kept > last_descriptor or libc.fcntl(filled, _F_SETPIPE_SZ, _PIPE_BYTES) < 0:
                    raise OSError(errno.ENOBUFS, "this process may have no more pipes")
                span = ctypes.byref(offset), filled, None, ctypes.c_size_t(_PIPE_BYTES), _SPLICE_NONBLOCK
                if not check("splice", libc.splice(descriptor, *span)) or blocks_read() != before:
                    raise OSError(errno.ENODATA, "a page has left memory")
            finally:
                os.close(filled)
    except OSError:
        release(pipes)
        raise
    return pipes


def release(pipes: list[int]) -> None:
    while pipes:
        os.close(pipes.pop())
