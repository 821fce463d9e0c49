"""Everything that peers may read from this machine, by digest."""

import threading

from weightline.transfer.files import ArrivingFile, StoredFile


class ServedFiles:
    """Whole files and arriving ones. A connection can wait here for a piece to arrive."""

    def __init__(self) -> None:
        self.whole: dict[str, StoredFile] = {}
        self.arriving: dict[str, ArrivingFile] = {}
        self._waiting: dict[tuple[str, int], list[threading.Lock]] = {}
        self._lock = threading.Lock()

    def find(self, digest: str) -> StoredFile | None:
        return self.whole.get(digest) or self.arriving.get(digest)

    def wait_for(self, digest: str, index: int, timeout_s: float) -> None:
        """Returns once the piece is held, or at the timeout."""
        key = (digest, index)
        waiter = threading.Lock()
        waiter.acquire()
        with self._lock:
            file = self.find(digest)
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

    def announce(self, digest: str, index: int) -> None:
        """Call after the piece has become held."""
        with self._lock:
            for waiter in self._waiting.pop((digest, index), ()):
                waiter.release()
