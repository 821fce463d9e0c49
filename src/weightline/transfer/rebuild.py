"""The first step of a fetch that has a base: it makes what chunks it can, and leaves the rest lacking."""

import logging
import math
import threading
import time
from collections.abc import Callable, Iterator
from itertools import chain, groupby, islice, zip_longest

from weightline.common.cgroups import usable_cores
from weightline.common.threads import WorkerPool
from weightline.records.manifests import Manifest
from weightline.records.plans import Recipe
from weightline.transfer.context import TransferContext
from weightline.transfer.copy import ArrivingCopy
from weightline.transfer.descriptors import is_shortage
from weightline.transfer.files import ArrivingFile, StoredFile
from weightline.transfer.native import Room, Shared, check, fields, library
from weightline.transfer.rebuild_inputs import Inputs, Made, chunks_of
from weightline.transfer.stripes import cut, file_order

log = logging.getLogger(__name__)

MOST_HOPS = 32
"""As in rebuild.h."""
RUN_BYTES = 64 * 1024 * 1024
"""A run takes its huge pages at once, which interrupts every core."""
SHORT_RUN_BYTES = 8 * 1024 * 1024
"""So that threads share a small copy evenly, and one that waits for the disk still shows progress."""
MAX_THREADS = 64
EXAMINED_CHUNKS = 16
"""For so many of a file's chunks that came out wrong, the bytes that they were made from are hashed."""
_HELPERS = WorkerPool("rebuild", MAX_THREADS - 1)

Run = tuple[ArrivingFile, range]


class Rebuilder(Shared):
    """rebuild.h describes it. Make it on the thread that will use it."""

    _fields_ = fields("exchange cores instructions scratch room slot_bytes", "paid_s")
    whole = "Rebuilder"

    def __init__(self, context: TransferContext, slot_bytes: int) -> None:
        self._scratch, self._room = Room(), Room()
        self._scratch.reserve(library().delta_scratch_bytes())
        self._room.reserve((MOST_HOPS + 2) * slot_bytes)
        shared = context.served.exchange.address, context.cores.cap.address, context.instructions
        super().__init__(*shared, self._scratch.address, self._room.address, slot_bytes, time.thread_time())


class Rebuild:
    """One pass over a copy's files. Peers are served each chunk as soon as it has passed its hash."""

    def __init__(
        self, context: TransferContext, recipe: Recipe, on_damage: Callable[[StoredFile], None]
    ) -> None:
        self.rebuilt_bytes = 0
        self.began_at = time.monotonic()
        self._context = context
        self._cold = frozenset(recipe.cold)
        self._on_damage = on_damage
        self._inputs = Inputs(context.served.whole, recipe.hops)
        self._made: dict[ArrivingFile, Made] = {}

    def run(self, copy: ArrivingCopy, manifest: Manifest, stop: threading.Event) -> None:
        """Raises OSError only if a chunk cannot be written."""
        targets = [file for digest, file in copy.files.items() if digest in self._inputs.hops]
        for file in targets:
            if not all(file.held) and (made := self._inputs.made(file.entry.digest)) is not None:
                copy.learn(file, made.index.chunk_list)
                self._made[file] = made

        def work(runs: Iterator[Run]) -> None:
            slot_bytes = max(hop.target.chunk_bytes for hop in self._inputs.hops.values())
            rebuilder = Rebuilder(self._context, slot_bytes)
            try:
                for file, chunks in runs:
                    if stop.wait(self._wait_for_disk_s(file, chunks)):
                        return
                    self._store(rebuilder, copy, file, chunks)
            finally:
                library().rebuilder_close(rebuilder.address)

        self.began_at = time.monotonic()
        threads = min(math.ceil(self._context.cores.cores), usable_cores(), MAX_THREADS)
        even_bytes = 0 if self._cold else sum(file.entry.bytes for file in self._made) // (4 * threads)
        run_bytes = min(max(even_bytes, SHORT_RUN_BYTES), RUN_BYTES)
        _HELPERS.share(work, self._runs(manifest, copy.stripes.count, run_bytes), threads)
        if not stop.is_set():
            self._account_for(copy.version, [file for file in targets if not all(file.held)])

    def _runs(self, manifest: Manifest, stripes: int, run_bytes: int) -> Iterator[Run]:
        """In the order in which peers with no base ask for them."""
        bounds, files = cut(manifest, stripes), {file.entry.digest: file for file in self._made}

        def runs_of(stripe: int) -> Iterator[Run]:
            for file in filter(None, map(files.get, file_order(manifest, stripe, stripes))):
                first, end = bounds[file.entry.digest][stripe : stripe + 2]
                step = max(run_bytes // file.entry.chunk_bytes, 1)
                for is_held, alike in groupby(file.held[first:end]):
                    chunks = range(first, first := first + len(bytes(alike)))
                    if not is_held:
                        yield from ((file, chunks[at : at + step]) for at in range(0, len(chunks), step))

        return filter(None, chain.from_iterable(zip_longest(*map(runs_of, range(stripes)))))

    def _wait_for_disk_s(self, file: ArrivingFile, chunks: range) -> float:
        limiter, step = self._context.disk_reads, file.entry.chunk_bytes
        if not (limiter.bytes_per_s and self._cold):
            return 0.0
        readings = self._made[file].readings(chunks.start * step, len(chunks) * step, set())
        size = sum(length for stored, _, length in readings if stored.entry.digest in self._cold)
        return max(limiter.reserve(size) - time.monotonic(), 0.0) if size else 0.0

    def _store(self, rebuilder: Rebuilder, copy: ArrivingCopy, file: ArrivingFile, chunks: range) -> None:
        context, place, size = self._context, file.place(), sum(map(file.piece_bytes, chunks))
        context.take_blocks(size)
        arguments = file.native.address, place.address, self._made[file].address, chunks.start, chunks.stop
        try:
            check(library().rebuilder_run(rebuilder.address, *arguments))
        except OSError as error:
            if not is_shortage(error):
                raise
        finally:
            copy.hold(file, stored := list(filter(file.holds, chunks)))
            stored_bytes = sum(map(file.piece_bytes, stored))
            context.take_blocks(stored_bytes - size)
            self.rebuilt_bytes += stored_bytes
            context.rebuilt_bytes += stored_bytes

    def _account_for(self, version: str, unfinished: list[ArrivingFile]) -> None:
        """Finds out whether one of this machine's own files is to blame, so that it is repaired."""
        doubtful = {delta: set(range(delta.chunk_count)) for delta in self._inputs.problems}
        lacking_bytes = 0
        for file in unfinished:
            lacking = [chunk for chunk, is_held in enumerate(file.held) if not is_held]
            lacking_bytes += sum(map(file.piece_bytes, lacking))
            step = file.entry.chunk_bytes
            for chunk in islice(lacking, EXAMINED_CHUNKS if file in self._made else 0):
                for stored, offset, length in self._made[file].readings(chunk * step, step, set()):
                    doubtful.setdefault(stored, set()).update(chunks_of(stored.entry, offset, length))
        self._context.unrebuilt_bytes += lacking_bytes
        causes = list(self._inputs.problems.values())
        for stored, chunks in doubtful.items():
            if not _is_sound(stored, chunks):
                causes.insert(0, f"this machine's {stored.paths[-1]} is damaged or gone")
                self._on_damage(stored)
        if lacking_bytes:
            cause = causes[0] if causes else "its delta does not give the manifest's bytes"
            log.warning("%d bytes of %s will be fetched whole, since %s", lacking_bytes, version, cause)


def _is_sound(file: StoredFile, chunks: set[int]) -> bool:
    try:
        room = Room()
        return all(file.matches(chunk, file.read(chunk, room)) for chunk in chunks)
    except OSError as error:
        return is_shortage(error)
