"""The files of one fetch as they fill: what its feeds share."""

import threading
import time
from collections.abc import Callable, Iterator, Mapping
from pathlib import Path

from weightline.chunks import Buffer
from weightline.protocol.threads import Crew
from weightline.records.manifests import Manifest
from weightline.transfer.files import ArrivingFile
from weightline.transfer.meter import Meter
from weightline.transfer.shelf import Shelf
from weightline.transfer.stripes import Piece, Stripes
from weightline.transfer.wire import CHUNK_LIST, Note

CHECKING_THREADS = 4
"""More of them only queue for the GIL."""
_CHECKERS = Crew("check", CHECKING_THREADS - 1)


class ArrivingCopy:
    def __init__(
        self, manifest: Manifest, targets: Mapping[str, Path], shelf: Shelf, explain: Callable[[int], Note]
    ) -> None:
        """`explain` says what a stripe is waiting for."""

        def explain_chunk(file: ArrivingFile, chunk: int) -> Note:
            return explain(self.stripes.stripe_of(file, chunk))

        entries = manifest.distinct_files()
        self.files = {d: ArrivingFile(entries[d], path, explain_chunk) for d, path in targets.items()}
        self.stripes: Stripes = Stripes(manifest, self.files)
        self.meters = [Meter() for _ in range(self.stripes.count)]
        self.advanced_at = time.monotonic()
        self.checked_bytes: int | None = None
        """While bytes left by an earlier attempt are being hashed, how many are done."""
        self._shelf = shelf

    @property
    def complete(self) -> bool:
        return not any(self.stripes.lacking_bytes)

    def prepare(self, stop: threading.Event) -> None:
        """Creates the files and hashes whatever they hold. One that is already whole needs no source."""
        leftovers = [(file, chunk) for file in self.files.values() for chunk in file.prepare()]
        if not leftovers:
            return
        self.checked_bytes = 0

        def check(chunks: Iterator[tuple[ArrivingFile, int]]) -> None:
            scratch = memoryview(bytearray(max(file.entry.chunk_bytes for file in self.files.values())))
            for file, chunk in chunks:
                if stop.is_set():
                    return
                file.hash_leftover(chunk, scratch)
                self.checked_bytes = (self.checked_bytes or 0) + file.piece_bytes(chunk)

        _CHECKERS.share(check, leftovers, min(CHECKING_THREADS, 1 + len(leftovers) // 256))
        for file in self.files.values():
            if file.leftovers and file.matches(CHUNK_LIST, file.leftovers):
                self._learn(file, bytes(file.leftovers))
        self.advanced_at = time.monotonic()
        self.checked_bytes = None

    def keep(self, piece: Piece, data: Buffer) -> None:
        """Stores a piece that has passed its hash, and lets peers have it."""
        if piece.chunk == CHUNK_LIST:
            self._learn(piece.file, bytes(data))
        else:
            piece.file.write(piece.chunk, data)
            self._hold(piece.file, piece.chunk)
        self.advanced_at = time.monotonic()

    def _learn(self, file: ArrivingFile, chunk_list: bytes) -> None:
        file.chunk_list = chunk_list
        self._shelf.announce(file.entry.digest, CHUNK_LIST)
        for chunk in file.good_leftovers(chunk_list):
            self._hold(file, chunk)
        file.leftovers = None

    def _hold(self, file: ArrivingFile, chunk: int) -> None:
        self.stripes.hold(file, chunk)
        self._shelf.announce(file.entry.digest, chunk)
