"""System calls that Python lacks. Conda's builds lack more than others, as they are made for old systems."""

import ctypes
import errno
import mmap
import os

_PIDFD_SEND_SIGNAL, _PIDFD_OPEN = 424, 434
_MFD_CLOEXEC = 1
_F_SETFL = 4
_MADV_HUGEPAGE, _MADV_POPULATE_READ = 14, 22

libc = ctypes.CDLL(None, use_errno=True)
libc.mmap.restype = ctypes.c_void_p


def memfd_create(name: str) -> int:
    return check("memfd_create", libc.memfd_create(name.encode(), _MFD_CLOEXEC))


def pidfd_open(pid: int) -> int:
    return check("pidfd_open", _system_call(_PIDFD_OPEN, pid, 0))


def pidfd_send_signal(handle: int, number: int) -> None:
    check("pidfd_send_signal", _system_call(_PIDFD_SEND_SIGNAL, handle, number, 0, 0))


def cache_huge_page(descriptor: int, offset: int) -> None:
    """Only advice: it does nothing where it cannot, and a bad sector raises no signal.

    The mmap module would hold the interpreter lock while the disk reads.
    """
    size, place = ctypes.c_size_t(mmap.PAGESIZE), ctypes.c_long(offset)
    address = ctypes.c_void_p(libc.mmap(None, size, mmap.PROT_READ, mmap.MAP_SHARED, descriptor, place))
    if libc.madvise(address, size, _MADV_HUGEPAGE) == 0:
        libc.madvise(address, size, _MADV_POPULATE_READ)
    libc.munmap(address, size)


def bypass_cache(descriptor: int) -> bool:
    """Says whether it is sure to have. Some file systems agree and use the cache all the same."""
    libc.fcntl(descriptor, _F_SETFL, os.O_DIRECT)
    try:
        os.pread(descriptor, 1, 0)
    except OSError as error:
        # A disk cannot read one byte.
        return error.errno == errno.EINVAL
    return False


def trim_heap() -> None:
    """Left alone, malloc keeps all freed memory that lies below any that is in use."""
    libc.malloc_trim(0)


def check(call: str, result: int) -> int:
    if result < 0:
        code = ctypes.get_errno()
        raise OSError(code, f"{call}: {os.strerror(code)}")
    return result


def _system_call(*words: int) -> int:
    return int(libc.syscall(*map(ctypes.c_long, words)))
