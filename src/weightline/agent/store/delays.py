"""Measures how slow the disk is, and waits out shortages of descriptors and memory."""

import errno
import logging
import os
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from typing import TypeVar

log = logging.getLogger(__name__)

SHORTAGES = (errno.EMFILE, errno.ENFILE, errno.ENOMEM)
"""Errors that say nothing of the disk, and pass when other work ends."""
RETRY_S = 0.25
_SHORTAGE_LASTS_S = 2.0

T = TypeVar("T")


class Delays:
    """A record of how long disk operations take.

    Threads that use the disk write to it, and the event loop reads it without touching the disk.
    """

    def __init__(self) -> None:
        self._began: dict[object, float] = {}
        self._longest_s = 0.0
        self._shortage = ("", -_SHORTAGE_LASTS_S)

    @contextmanager
    def timing(self) -> Iterator[None]:
        """Wraps an operation that any well disk does quickly."""
        key = object()
        self._began[key] = time.monotonic()
        try:
            yield
        finally:
            self._longest_s = max(self._longest_s, time.monotonic() - self._began.pop(key))

    def take_longest_s(self) -> float:
        """The longest operation that has ended since the last call, or is still under way."""
        now = time.monotonic()
        longest_s, self._longest_s = self._longest_s, 0.0
        return max(longest_s, now - min(self._began.copy().values(), default=now))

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
                return work()
            except OSError as error:
                if not self.is_shortage(error) or cancelled():
                    raise
            time.sleep(RETRY_S)
