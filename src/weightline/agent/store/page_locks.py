"""Keeping proven pages in memory, so that a server cannot meet the disk before that has been read."""

import threading

from weightline.agent import host
from weightline.agent.store.residency import MappedFile, Place


class PageLock:
    """What one inspection has locked. Any thread may call its methods, which block and raise nothing."""

    def __init__(self, job: int, files: list[MappedFile]) -> None:
        self.files = files
        self._job = job
        self._places: dict[MappedFile, Place] = {}
        self._mutex = threading.Lock()
        self._released = False

    @property
    def is_lost(self) -> bool:
        """It does not block."""
        return not all(place.mapper.alive for place in self._places.copy().values())

    def take(self, file: MappedFile) -> None:
        """Locks the pages that the file has mapped, and any that it maps later. It reads none in."""
        with self._mutex:
            is_new = file.place is not None and file.place != self._places.get(file)
            if is_new and file in self.files and not self._released and (place := file.lock_pages(self._job)):
                self._places[file] = place

    def covers(self, file: MappedFile) -> bool:
        """Ask it after the last look for holes, which must itself follow `take`."""
        return file.place is not None and self._places.get(file) == file.place and all(file.proven.known)

    def release(self) -> None:
        with self._mutex:
            self._released = True
            for mapper in {place.mapper for place in self._places.values()}:
                mapper.unlock(self._job)


def is_memory_short(locked_bytes: int) -> bool:
    """Whether these pages should be given back soon."""
    return host.available_memory_bytes() < locked_bytes


def has_memory_for(further_bytes: int) -> bool:
    """A lock leaves some room for the server that is about to start."""
    return further_bytes <= 0.75 * host.available_memory_bytes()
