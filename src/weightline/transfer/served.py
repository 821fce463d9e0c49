"""Everything that peers may read from this machine, by digest."""

from collections.abc import Iterable

from weightline.transfer.files import ArrivingFile, StoredFile
from weightline.transfer.native import Shared, fields, library
from weightline.transfer.wire import CHUNK_LIST


class Exchange(Shared):
    """exchange.h describes it."""

    _fields_ = fields("waiting handed")
    whole = "Exchange"


class ServedFiles:
    """Whole files and arriving ones. Connections wait at the exchange for a piece to arrive."""

    def __init__(self) -> None:
        self.whole: dict[str, StoredFile] = {}
        self._arriving: dict[str, tuple[ArrivingFile, ...]] = {}
        """The files being fetched, by digest. Two fetches may fill the same file, each at its own path."""
        self.expected: frozenset[str] = frozenset()
        """The files that will be rebuilt here once their deltas have come."""
        self.exchange = Exchange()

    def withdraw(self, digest: str) -> None:
        if file := self.whole.pop(digest, None):
            file.native.is_withdrawn = True

    def add_arriving(self, file: ArrivingFile) -> None:
        self._arriving[file.entry.digest] = (*self._arriving.get(file.entry.digest, ()), file)

    def remove_arriving(self, file: ArrivingFile) -> None:
        digest, file.native.is_withdrawn = file.entry.digest, True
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

    def announce(self, digest: str, indexes: Iterable[int]) -> None:
        """Wakes the connections that wait for these pieces. Call it once they can be read."""
        for index in indexes:
            library(keep_gil=True).exchange_announce(
                self.exchange.address, bytes.fromhex(digest), index, None
            )
