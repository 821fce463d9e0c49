"""The files of one fetch as they fill: what its stripes share."""

import threading
import time
from collections.abc import Callable, Iterator, Mapping, Sequence
from pathlib import Path

from msgspec.structs import replace

from weightline.common.threads import WorkerPool
from weightline.records.manifests import Manifest
from weightline.transfer.files import ArrivingFile
from weightline.transfer.native import Room
from weightline.transfer.served import ServedFiles
from weightline.transfer.stripes import Allowance, Stripes
from weightline.transfer.wire import CHUNK_LIST, Keepalive
from weightline.transfer.write_back import WriteBack

CHECKING_THREADS = 4
"""The threads that hash bytes which are already on the disk. More would only queue for the GIL."""
_CHECKERS = WorkerPool("check", CHECKING_THREADS - 1)


class ArrivingCopy:
    """Counts the pieces that have been stored, and passes them on to the write-back."""

    stripes: Stripes

    def __init__(
        self,
        manifest: Manifest,
        targets: Mapping[str, Path],
        served: ServedFiles,
        write_back: WriteBack,
        explain: Callable[[int], Keepalive],
        allowance: Allowance | None = None,
    ) -> None:
        """`explain` says what a stripe is waiting for."""

        def explain_chunk(file: ArrivingFile, chunk: int) -> Keepalive:
            if chunk != CHUNK_LIST:
                return explain(self.stripes.stripe_of(file, chunk))
            # Any stripe with a share of the file may bring its list, so that waits only on those above all.
            first, *others = map(explain, self.stripes.sharing(file) or [0])
            above_all = (name for name in first.upstream if all(name in each.upstream for each in others))
            return replace(first, upstream=tuple(above_all))

        entries = manifest.distinct_files()
        self.files = {d: ArrivingFile(entries[d], path, explain_chunk) for d, path in targets.items()}
        self.advanced_at = time.monotonic()
        self.checked_bytes: int | None = None
        """While bytes left by an earlier attempt are being hashed, how many are done."""
        self.version = manifest.version
        self.found: list[int] = []
        """The bytes of each file that were right already."""
        self._manifest = manifest
        self._served = served
        self._allowance = allowance
        self._write_back = write_back

    def cut(self, count: int) -> None:
        """Divides what is still lacking into that many stripes. Nothing may be storing pieces meanwhile."""
        self.stripes = Stripes(self._manifest, self.files, count, self._allowance)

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
            scratch = Room()
            for file, chunk in chunks:
                if stop.is_set():
                    return
                file.hash_leftover(chunk, scratch)
                self.checked_bytes = (self.checked_bytes or 0) + file.piece_bytes(chunk)

        _CHECKERS.share(check, leftovers, min(CHECKING_THREADS, 1 + len(leftovers) // 256))
        for file in self.files.values():
            if file.leftovers and file.matches(CHUNK_LIST, file.leftovers):
                self.learn(file, bytes(file.leftovers))
        self.advanced_at = time.monotonic()
        self.checked_bytes = None

    def learn(self, file: ArrivingFile, chunk_list: bytes) -> None:
        """Takes a chunk list that has passed its hash."""
        right = file.learn(chunk_list)
        self._served.announce(file.entry.digest, [CHUNK_LIST, *right])
        self.found.append(sum(map(file.piece_bytes, right)))
        self.hold(file, right)
        file.leftovers = None

    def hold(self, file: ArrivingFile, chunks: Sequence[int]) -> None:
        """Counts chunks that are in the file and have passed their hashes."""
        new, step = (chunk for chunk in chunks if self.stripes.hold(file, chunk)), file.entry.chunk_bytes
        self._write_back.add([(file, chunk * step, file.piece_bytes(chunk)) for chunk in new])
        self.advanced_at = time.monotonic()
