"""Makes etcd's connections fail soon after their peer falls silent.

etcd 3.5 waits on a silent Raft stream without a limit. After a partition the stream then stays still until
TCP's next retransmission, which backs off to two minutes. A stream that has failed is dialled again at once.
etcd has no setting for this, so the supervisor sets TCP keepalive on etcd's own sockets.
"""

import ctypes
import errno
import logging
import os
import socket
import threading
import time
from collections.abc import Callable
from contextlib import ExitStack, suppress
from pathlib import Path

# A well stream carries a heartbeat every 1.7 s, so it is not probed. A silent one fails after 6 s.
IDLE_S, INTERVAL_S, PROBES = 2, 1, 4
_LOOK_EVERY_S = 1.0
_PIDFD_OPEN, _PIDFD_GETFD = 434, 438
_libc = ctypes.CDLL(None, use_errno=True)
log = logging.getLogger(__name__)


def shorten_keepalive_while(pid: int, running: Callable[[], bool]) -> None:
    """Looks after each connection of the child `pid`, from a thread of its own."""

    def work() -> None:
        done: set[str] = set()
        try:
            while running():
                sockets = _sockets(pid)
                done &= sockets.keys()
                done |= {name for name in sockets.keys() - done if _is_set(pid, sockets[name])}
                time.sleep(_LOOK_EVERY_S)
        except OSError as error:
            log.warning(
                "cannot set etcd's keepalive, so it may be slow to return from a partition: %s", error
            )

    threading.Thread(target=work, name="etcd-keepalive", daemon=True).start()


def _sockets(pid: int) -> dict[str, int]:
    """The process's descriptors, by their sockets' names."""
    found = {}
    # The folder of a process that is starting or ending may be unreadable.
    with suppress(OSError):
        for link in Path(f"/proc/{pid}/fd").iterdir():
            with suppress(FileNotFoundError):
                if (name := os.readlink(link)).startswith("socket:"):
                    found[name] = int(link.name)
    return found


def _system_call(*arguments: int) -> int:
    """Python has no `pidfd_getfd`, and conda's builds have no `pidfd_open` either."""
    result: int = _libc.syscall(*map(ctypes.c_long, arguments))
    if result < 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
    return result


def _is_set(pid: int, descriptor: int) -> bool:
    """Whether the socket needs no other look. Go sets its own times late, so ours are checked once more."""
    try:
        with ExitStack() as stack:
            process = _system_call(_PIDFD_OPEN, pid, 0)
            stack.callback(os.close, process)
            copy = _system_call(_PIDFD_GETFD, process, descriptor, 0)
            stack.callback(os.close, copy)
            line = socket.socket(fileno=copy)
            stack.callback(line.detach)
            if line.family == socket.AF_UNIX or line.getsockopt(socket.SOL_SOCKET, socket.SO_ACCEPTCONN):
                return True
            if line.getsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE) == IDLE_S:
                return True
            line.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
            line.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPINTVL, INTERVAL_S)
            line.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPCNT, PROBES)
            line.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, IDLE_S)
    except OSError as error:
        # Any other error means that the socket has been closed meanwhile, or is not TCP.
        if error.errno in (errno.EPERM, errno.ENOSYS):
            raise
    return False
