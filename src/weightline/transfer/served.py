"""Everything that peers may read from this machine, by digest."""

import threading
from collections.abc import Iterable

from weightline.transfer.files import ArrivingFile, StoredFile
from weightline.transfer.wire import CHUNK_LIST


class ServedFiles:
    """Whole files and arriving ones. A connection can wait here for a piece to arrive."""

    def __init__(self) -> None:
        self.whole: dict[str, StoredFile] = {}
        self._arriving: dict[str, tuple[ArrivingFile, ...]] = {}
        """The files being fetched, by digest. Two fetches may fill the same file, each at its own path."""
        self._waiting: dict[tuple[str, int], list[threading.Lock]] = {}
        self._lock = threading.Lock()

    def add_arriving(self, file: ArrivingFile) -> None:
        self._arriving[file.entry.digest] = (*self._arriving.get(file.entry.digest, ()), file)

    def remove_arriving(self, file: ArrivingFile) -> None:
        digest = file.entry.digest
        if others := tuple(each for each in self._arriving.get(digest, ()) if each is not file):
            self._arriving[digest] = others
        else:
            self._arriving.pop(digest, None)

    def find(self, digest: str, index: int) -> StoredFile | None:
        """The file with that digest. If there are several, it prefers one that holds that piece."""
        if whole := self.whole.get(digest):
            return whole
        arriving = self._arriving.get(digest, ())
        for file in arriving[1:]:
            if CHUNK_LIST <= index < file.chunk_count and file.holds(index):
                return file
        return arriving[0] if arriving else None

    def wait_for(self, digest: str, index: int, timeout_s: float) -> None:
        """Returns once the piece may be on offer, or at the timeout."""
        key = (digest, index)
        waiter = threading.Lock()
        waiter.acquire()
        with self._lock:
            file = self.find(digest, index)
            if file and index < file.chunk_count and file.holds(index):
                return
            waiters = self._waiting.setdefault(key, [])
            waiters.append(waiter)
        if not waiter.acquire(timeout=max(timeout_s, 0)):
            with self._lock:
                waiters.remove(waiter)
                if not waiters and self._waiting.get(key) is waiters:
                    del self._waiting[key]

    def is_awaited(self, digest: str, index: int) -> bool:
        return (digest, index) in self._waiting

    def announce(self, digest: str, indexes: Iterable[int]) -> None:
        """Wakes the connections that wait for these pieces. Call it once they can be read."""
        with self._lock:
            for index in indexes:
                for waiter in self._waiting.pop((digest, index), ()):
                    waiter.release()
