"""Makes a fork wait for the client's threads that are about to end.

A thread that has used OpenSSL takes one of its global locks as it exits, after Python has let go of it.
A child that is forked just then inherits the lock, and hangs in its first handshake.
"""

import os
import threading
import time
from collections import deque
from contextlib import suppress

FORK_WAIT_S = 1.0
"""A thread that is still there after this long is waiting for a controller, and holds no lock."""

_ending: deque[threading.Thread] = deque(maxlen=256)


def await_before_fork(thread: threading.Thread) -> None:
    """The thread must have been started."""
    _ending.append(thread)


def _wait() -> None:
    deadline = time.monotonic() + FORK_WAIT_S
    with suppress(IndexError):
        while thread := _ending.pop():
            while (
                thread is not threading.current_thread() and _exists(thread) and time.monotonic() < deadline
            ):
                time.sleep(0.001)


def _exists(thread: threading.Thread) -> bool:
    return thread.is_alive() or os.path.exists(f"/proc/self/task/{thread.native_id}")


os.register_at_fork(before=_wait)
