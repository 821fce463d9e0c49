"""Keeping proven pages in memory, so that a server cannot meet the disk before that has been read."""

import threading
from collections.abc import Mapping
from contextlib import suppress
from io import FileIO

from weightline.agent import host
from weightline.agent.store.residency import LOCK_WAIT_S, MappedFile, Mapper


class PageLock:
    """One LockPages. Any thread may call its methods, which raise nothing."""

    def __init__(self, job: int, files: Mapping[int, MappedFile]) -> None:
        self.files = files
        self._job = job
        self._mappers: set[Mapper] = set()
        self._mutex = threading.Lock()
        self._released = False

    @property
    def is_lost(self) -> bool:
        return any(not mapper.alive or self._job in mapper.breached for mapper in self._mappers.copy())

    def take(self) -> tuple[int, ...]:
        """Returns the numbers of the files whose proven pages are now all locked. It blocks."""
        return tuple(number for number, file in self.files.items() if self._take(file))

    def tie(self, file: FileIO, note: bytes) -> None:
        """Hands a server's tie over to the processes that still have the lock. It blocks."""
        with file, self._mutex:
            for mapper in self._mappers:
                if self._job not in mapper.breached:
                    with suppress(OSError):
                        mapper.call(("tie", self._job, note, file))

    def release(self) -> None:
        """It blocks."""
        with self._mutex:
            self._released = True
            for mapper in self._mappers:
                mapper.unlock(self._job)

    def _take(self, file: MappedFile) -> bool:
        with file.locking:
            if not file.lock.acquire(timeout=LOCK_WAIT_S):
                return False
            try:
                with self._mutex:
                    return not self._released and file.lock_pages(self._job, self._mappers)
            finally:
                file.lock.release()


def is_memory_short(locked_bytes: int) -> bool:
    """Whether these pages should be given back soon."""
    return host.available_memory_bytes() < locked_bytes


def has_memory_for(further_bytes: int) -> bool:
    """A lock leaves some room for the server that is starting."""
    return further_bytes <= 0.75 * host.available_memory_bytes()
