"""Measures how slow the disk is, and waits out shortages of descriptors and memory."""

import errno
import logging
import os
import threading
import time
from collections import deque
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path
from typing import NamedTuple, TypeVar

log = logging.getLogger(__name__)

SHORTAGES = (errno.EMFILE, errno.ENFILE, errno.ENOMEM)
"""Errors that say nothing of the disk, and pass when other work ends."""
RETRY_S = 0.25
_SHORTAGE_LASTS_S = 2.0
_LONGEST_GAP_S = 1.0
"""Looks that are further apart, as when the agent was paused, say nothing of the time between them."""
_LOOKS_KEPT = 6
_WORK_LOOKED_AT = 4

T = TypeVar("T")


@dataclass(slots=True)
class _Work:
    thread: int
    began_at: float
    is_small: bool
    blocked_s: float = 0.0


class _ThreadState(NamedTuple):
    is_runnable: bool
    is_in_kernel: bool
    """It sleeps in a system call, and not on one of this process's own locks."""
    switches: int


class Delays:
    """A record of what disk work waits for. Its duration alone would blame the disk for a busy agent.

    Threads that use the disk write to it, and the event loop reads it without touching the disk.
    """

    def __init__(self) -> None:
        self._working: dict[object, _Work] = {}
        self._looked_at = time.monotonic()
        self._switches: dict[int, int] = {}
        self._disk_seen: deque[bool] = deque([True], _LOOKS_KEPT)
        self._shortage = ("", -_SHORTAGE_LASTS_S)

    @contextmanager
    def timing(self, is_small: bool = True) -> Iterator[None]:
        """Wraps disk work. A small operation is one that any well disk does quickly."""
        key = object()
        self._working[key] = _Work(threading.get_native_id(), time.monotonic(), is_small)
        try:
            yield
        finally:
            del self._working[key]

    def look(self) -> float:
        """Asks the kernel what the oldest work is waiting for. Call it about twice a second.

        Returns the longest that a small operation which is under way has been seen to wait for the disk.
        """
        now, since = time.monotonic(), self._looked_at
        working = list(self._working.copy().values())
        small = [work for work in working if work.is_small][:_WORK_LOOKED_AT]
        threads = {work.thread for work in (*small, *working[:_WORK_LOOKED_AT])}
        states = {thread: state for thread in threads if (state := _state_of(thread))}
        in_kernel = {thread for thread, state in states.items() if state.is_in_kernel}
        # One that waits for the interpreter keeps waking. One that is held to a rate does not.
        still = {t for t, s in states.items() if not s.is_runnable and s.switches == self._switches.get(t)}
        self._disk_seen.append(bool(in_kernel or (states and len(still) == len(states))))
        self._looked_at, self._switches = now, {thread: state.switches for thread, state in states.items()}
        for work in small:
            if work.thread in in_kernel | still:
                work.blocked_s += min(now - max(since, work.began_at), _LONGEST_GAP_S)
        return max((work.blocked_s for work in small), default=0.0)

    @property
    def disk_is_idle(self) -> bool:
        """Whether most of the last looks found no work that was waiting for the disk."""
        return 2 * sum(self._disk_seen) < len(self._disk_seen)

    @property
    def shortage(self) -> str | None:
        text, at = self._shortage
        return text if time.monotonic() < at + _SHORTAGE_LASTS_S else None

    def is_shortage(self, error: OSError) -> bool:
        """Whether the error is a passing shortage.

        If so it is noted, and the caller should try again after RETRY_S.
        """
        if error.errno not in SHORTAGES:
            return False
        if not self.shortage:
            log.warning("disk work is waiting: %s", error)
        self._shortage = (os.strerror(error.errno).lower(), time.monotonic())
        return True

    def patiently(self, work: Callable[[], T], cancelled: Callable[[], bool] = lambda: False) -> T:
        """Repeats `work` for as long as it fails for a shortage."""
        while True:
            try:
                with self.timing(is_small=False):
                    return work()
            except OSError as error:
                if not self.is_shortage(error) or cancelled():
                    raise
            time.sleep(RETRY_S)


def _state_of(thread: int) -> _ThreadState | None:
    with suppress(OSError):
        status = Path(f"/proc/self/task/{thread}/status").read_text()
        state, switches = (
            status.split(f"\n{key}:")[1].split()[0] for key in ("State", "voluntary_ctxt_switches")
        )
        # A file system in user space lets its callers sleep lightly.
        sleeps_in = "0"
        with suppress(OSError):
            sleeps_in = Path(f"/proc/self/task/{thread}/wchan").read_text()
        is_in_kernel = state == "D" or not (sleeps_in == "0" or "futex" in sleeps_in)
        return _ThreadState(state == "R", is_in_kernel, int(switches))
    return None
