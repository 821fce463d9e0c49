"""Holds every call by which a server could read a disk past the page cache, until the agent allows them.

A seccomp filter sees a call's number and its plain arguments. So it holds an `open` or `fcntl` only with
O_DIRECT, and all other opens cost a few instructions. The flags of `openat2` and the requests of an io_uring
lie in memory, where it cannot look, so it holds each `openat2` and the making of each ring. A clone of a file
shares its blocks and not its pages, so it holds those too. If the keeper dies, the calls fail.
A ring that exists is beyond the filter, so the agent hears of the first, and shields that server no more.
"""

import _thread
import ctypes
import errno
import os

from weightline.agent.kernel import check, libc

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable

_SET_MODE_FILTER, _PR_SET_NO_NEW_PRIVS = 1, 38
_SPEC_ALLOW, _NEW_LISTENER, _WAIT_KILLABLE = 4, 8, 32
_RECEIVE, _SEND, _CONTINUE = 0xC0502100, 0xC0182101, 1
_LOAD, _IF_EQUAL, _IF_AT_LEAST, _IF_ANY_BIT, _RETURN = 0x20, 0x15, 0x35, 0x45, 0x06
_ALLOW, _HOLD, _FAIL = 0x7FFF0000, 0x7FC00000, 0x00050000
_NUMBER_AT, _ARCHITECTURE_AT, _ARGUMENTS_AT = 0, 4, 16
_X32 = 0x40000000
_IO_URING_SETUP, _OPENAT2 = 425, 437
_LIBUV_RING_ENTRIES = 64, 256
"""The sizes of the rings that libuv makes for each event loop, and does without if it cannot."""
_F_SETFL, _FICLONE, _FICLONERANGE = 4, 0x40049409, 0x4020940D
_OLDEST_LINUX = 5, 5
"""Older ones can hold a call, but cannot let it go on."""
_MACHINES = {
    "x86_64": {"audit": 0xC000003E, "seccomp": 317, "open": 2, "openat": 257, "by_handle": 304}
    | {"fcntl": 72, "ioctl": 16, "copy_file_range": 326},
    "aarch64": {"audit": 0xC00000B7, "seccomp": 277, "openat": 56, "by_handle": 265}
    | {"fcntl": 25, "ioctl": 29, "copy_file_range": 285},
}

OWN_THREADS: set[int] = set()
"""The keeper's threads that are verifying a disk. They have the filter too, but are never held."""

_Step = tuple[int, int, int, int]
"""An operation, how many steps it skips if true and if false, and its operand."""


class ReadBlocker:
    """Applies to this thread, and to the threads and processes that it starts from now on."""

    def __init__(self, tell: "Callable[..., None]", refuses_loop_rings: bool = False) -> None:
        """`tell` takes notes for the agent. Raises OSError if this machine cannot do it."""
        system = os.uname()
        release = tuple(
            int(part) for part in system.release.replace("-", ".").split(".")[:2] if part.isdigit()
        )
        if system.machine not in _MACHINES or release < _OLDEST_LINUX:
            raise OSError(errno.ENOSYS, "this kernel cannot hold a system call")
        calls = _MACHINES[system.machine]
        rules = _filter(calls, refuses_loop_rings)
        steps = [code | true << 16 | false << 24 | operand << 32 for code, true, false, operand in rules]
        code = (ctypes.c_uint64 * len(steps))(*steps)
        program = (ctypes.c_uint64 * 2)(len(steps), ctypes.addressof(code))
        check("prctl", libc.prctl(_PR_SET_NO_NEW_PRIVS, *map(ctypes.c_ulong, (1, 0, 0, 0))))
        # From Linux 5.19 a signal with a handler leaves a held call alone, as it does any `open` of a file.
        for flags in (_SPEC_ALLOW | _NEW_LISTENER | _WAIT_KILLABLE, _SPEC_ALLOW | _NEW_LISTENER):
            words = map(ctypes.c_long, (calls["seccomp"], _SET_MODE_FILTER, flags))
            if (listener := libc.syscall(*words, program)) >= 0:
                break
        self.listener = check("seccomp", listener)
        """It is readable when `take` has a call to take."""
        self._held: list[int] = []
        self._tell = tell
        self._has_ring = False

    def take(self, must_hold: bool) -> None:
        """A filter cannot be removed, so calls also come when they may go on at once."""
        notice = (ctypes.c_uint64 * 10)()
        if libc.ioctl(self.listener, ctypes.c_ulong(_RECEIVE), notice) < 0:
            return  # The caller has been interrupted or killed.
        if notice[2] & 0xFFFFFFFF == _IO_URING_SETUP and not self._has_ring:
            self._has_ring = True
            self._tell(has_ring=True)
        if not must_hold or notice[1] & 0xFFFFFFFF in OWN_THREADS:
            self._let_go(notice[0])
        else:
            self._held.append(notice[0])
            if len(self._held) == 1:
                self._tell(reads_wait=True)

    def release(self) -> None:
        held, self._held = self._held, []
        for call in held:
            self._let_go(call)
        if held:
            self._tell(reads_wait=False)

    def _let_go(self, call: int) -> None:
        libc.ioctl(self.listener, ctypes.c_ulong(_SEND), (ctypes.c_uint64 * 3)(call, 0, _CONTINUE << 32))


def can_hold() -> bool:
    """Tries it on a thread, which takes the filter away as it ends."""
    worked, done = [], _thread.allocate_lock()

    def attempt() -> None:
        try:
            os.close(ReadBlocker(lambda **_: None).listener)
            worked.append(True)
        except OSError:
            return
        finally:
            done.release()

    done.acquire()
    _thread.start_new_thread(attempt, ())
    done.acquire()
    return bool(worked)


def _filter(calls: dict[str, int], refuses_loop_rings: bool) -> list[_Step]:
    hold, allow = (_RETURN, 0, 0, _HOLD), (_RETURN, 0, 0, _ALLOW)

    def argument(index: int) -> _Step:
        return _LOAD, 0, 0, _ARGUMENTS_AT + 8 * index

    def hold_if(test: int, operand: int) -> list[_Step]:
        return [(test, 0, 1, operand), hold]

    def if_direct(index: int) -> list[_Step]:
        return [argument(index), *hold_if(_IF_ANY_BIT, os.O_DIRECT)]

    rules = {
        "ioctl": [argument(1), *hold_if(_IF_EQUAL, _FICLONE), *hold_if(_IF_EQUAL, _FICLONERANGE)],
        "openat": if_direct(2),
        "open": if_direct(1),
        "by_handle": if_direct(2),
        "fcntl": [argument(1), (_IF_EQUAL, 1, 0, _F_SETFL), allow, *if_direct(2)],
    }
    # Calls by another convention have other numbers, so all of those are held.
    steps = [(_LOAD, 0, 0, _ARCHITECTURE_AT), (_IF_EQUAL, 1, 0, calls["audit"]), hold]
    steps += [(_LOAD, 0, 0, _NUMBER_AT), *hold_if(_IF_AT_LEAST, _X32)]
    for name, rule in rules.items():
        steps += [(_IF_EQUAL, 0, len(rule) + 1, calls[name]), *rule, allow] if name in calls else []
    for number in (_OPENAT2, calls["copy_file_range"]):
        steps += hold_if(_IF_EQUAL, number)
    steps += [(_IF_EQUAL, 1, 0, _IO_URING_SETUP), allow, argument(0)]
    for entries in _LIBUV_RING_ENTRIES if refuses_loop_rings else ():
        steps += [(_IF_EQUAL, 0, 1, entries), (_RETURN, 0, 0, _FAIL | errno.ENOSYS)]
    return [*steps, hold]
