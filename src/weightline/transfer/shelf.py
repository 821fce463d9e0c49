"""Everything that peers may read from this machine, by digest."""

import threading

from weightline.transfer.files import ArrivingFile, StoredFile
from weightline.transfer.stream import Stream


class Shelf:
    def __init__(self) -> None:
        self.whole: dict[str, StoredFile] = {}
        self.arriving: dict[str, ArrivingFile] = {}
        self.sending: dict[Stream, str] = {}
        """The digest that each connection has open now."""
        self._waiting: dict[tuple[str, int], list[threading.Lock]] = {}
        self._lock = threading.Lock()

    def find(self, digest: str) -> StoredFile | None:
        return self.whole.get(digest) or self.arriving.get(digest)

    def recall(self, digest: str) -> None:
        """Call it after taking a file off. A paused peer would otherwise keep its space in use."""
        for stream, sent in self.sending.copy().items():
            if sent == digest and self.find(digest) is None:
                stream.abort()

    def wait_for(self, digest: str, index: int, timeout_s: float) -> None:
        """Returns once the piece is held, or at the timeout."""
        key = (digest, index)
        bell = threading.Lock()
        bell.acquire()
        with self._lock:
            file = self.find(digest)
            if file and index < file.chunk_count and file.holds(index):
                return
            bells = self._waiting.setdefault(key, [])
            bells.append(bell)
        if not bell.acquire(timeout=max(timeout_s, 0)):
            with self._lock:
                bells.remove(bell)
                if not bells and self._waiting.get(key) is bells:
                    del self._waiting[key]

    def is_awaited(self, digest: str, index: int) -> bool:
        return (digest, index) in self._waiting

    def announce(self, digest: str, index: int) -> None:
        """Call after the piece has become held."""
        with self._lock:
            for bell in self._waiting.pop((digest, index), ()):
                bell.release()
