"""The threads that make records, and the delta file into which those go."""

import asyncio
import os
import threading
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from tempfile import SpooledTemporaryFile
from typing import TypeVar

from weightline.common.chunks import Buffer
from weightline.publish.sources.base import Source, SourceFile
from weightline.transfer.delta_batch import BatchMaker, Records
from weightline.transfer.delta_files import Counterpart, head_of

T = TypeVar("T")

_IN_MEMORY_BYTES = 64 * 1024 * 1024
_MOST_THREADS = 16


class _OwnMaker(threading.local):
    def __init__(self) -> None:
        self.maker = BatchMaker()


class Workers:
    def __init__(self) -> None:
        self.count = min(_MOST_THREADS, len(os.sched_getaffinity(0)))
        self._threads, self._own = ThreadPoolExecutor(self.count), _OwnMaker()

    async def run(self, work: Callable[[BatchMaker], T]) -> T:
        return await asyncio.get_running_loop().run_in_executor(self._threads, lambda: work(self._own.maker))

    def close(self) -> None:
        self._threads.shutdown(wait=False, cancel_futures=True)


class DeltaFile:
    """It collects the records. A large one waits in a temporary file."""

    def __init__(self, path: str, counterpart: Counterpart) -> None:
        self.path, self.counterpart = path, counterpart
        self.bytes = 0
        self._head = b""
        self._lengths: list[int] = []
        self._records = SpooledTemporaryFile(_IN_MEMORY_BYTES)  # noqa: SIM115

    def add(self, records: Records) -> None:
        self.bytes += self._records.write(records.joined)
        self._records.flush()
        self._lengths += records.lengths

    def finish(self, chunk_list: bytes) -> None:
        self._head = head_of(self.counterpart, self._lengths, chunk_list)
        self.bytes += len(self._head)

    def read(self, start: int, end: int) -> Buffer:
        head = self._head[start:end]
        self._records.seek(max(0, start - len(self._head)))
        return head + self._records.read(end - start - len(head))

    def close(self) -> None:
        self._records.close()


class DeltaSource(Source):
    local = True

    def __init__(self, deltas: Iterable[DeltaFile]) -> None:
        self._deltas = {delta.path: delta for delta in deltas}

    async def files(self) -> list[SourceFile]:
        return [SourceFile(path, delta.bytes) for path, delta in self._deltas.items()]

    async def read(self, file: SourceFile, start: int, end: int) -> Buffer:
        return self._deltas[file.path].read(start, end)
