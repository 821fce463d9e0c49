"""System calls that Python lacks. Conda's builds lack more than others, as they are made for old systems."""

import ctypes
import os

_PIDFD_SEND_SIGNAL, _PIDFD_OPEN = 424, 434
_MFD_CLOEXEC = 1

libc = ctypes.CDLL(None, use_errno=True)


def memfd_create(name: str) -> int:
    return check("memfd_create", libc.memfd_create(name.encode(), _MFD_CLOEXEC))


def pidfd_open(pid: int) -> int:
    return check("pidfd_open", _system_call(_PIDFD_OPEN, pid, 0))


def pidfd_send_signal(handle: int, number: int) -> None:
    check("pidfd_send_signal", _system_call(_PIDFD_SEND_SIGNAL, handle, number, 0, 0))


def check(call: str, result: int) -> int:
    if result < 0:
        code = ctypes.get_errno()
        raise OSError(code, f"{call}: {os.strerror(code)}")
    return result


def _system_call(*words: int) -> int:
    return int(libc.syscall(*map(ctypes.c_long, words)))
