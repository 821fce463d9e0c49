"""The threads that make records, and the delta file into which those go."""

import asyncio
import os
import threading
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from tempfile import SpooledTemporaryFile
from typing import TypeVar

from weightline.common.chunks import Buffer
from weightline.publish.sources.base import Source, SourceFile
from weightline.transfer.delta import DeltaCodec
from weightline.transfer.delta_files import Counterpart, head_of
from weightline.transfer.native import Room

T = TypeVar("T")

_IN_MEMORY_BYTES = 64 * 1024 * 1024
_MOST_THREADS = 16


class FailedTrial(Exception):
    """A record did not give back the bytes that it was made from."""


class Bench(threading.local):
    """Each thread's own codec and buffers, which stay in its core's cache."""

    def __init__(self) -> None:
        self.chunk, self.joined = Room(), Room()
        self._codec = DeltaCodec()

    def record(self, base: Buffer, target: Buffer) -> bytes:
        """A record that has been tried."""
        record = self._codec.make(base, target)
        if not self._codec.gives(base, record, target):
            raise FailedTrial("in its trial, it did not give back the file's bytes")
        return record


class Workers:
    def __init__(self) -> None:
        self.count = min(_MOST_THREADS, len(os.sched_getaffinity(0)))
        self._threads, self._bench = ThreadPoolExecutor(self.count), Bench()

    async def run(self, work: Callable[[Bench], T]) -> T:
        return await asyncio.get_running_loop().run_in_executor(self._threads, work, self._bench)

    def close(self) -> None:
        self._threads.shutdown(wait=False, cancel_futures=True)


class DeltaFile(Source):
    """It collects the records, and is then a source of one file. A large one waits in a temporary file."""

    local = True

    def __init__(self, path: str, counterpart: Counterpart) -> None:
        self.counterpart = counterpart
        self.bytes = 0
        self._path, self._head = path, b""
        self._lengths: list[int] = []
        self._records = SpooledTemporaryFile(_IN_MEMORY_BYTES)  # noqa: SIM115

    def add(self, records: list[bytes]) -> None:
        self._records.writelines(records)
        self._records.flush()
        self._lengths += map(len, records)
        self.bytes += sum(map(len, records))

    def finish(self, chunk_list: bytes) -> None:
        self._head = head_of(self.counterpart, self._lengths, chunk_list)
        self.bytes += len(self._head)

    async def files(self) -> list[SourceFile]:
        return [SourceFile(self._path, self.bytes)]

    async def read(self, file: SourceFile, start: int, end: int) -> Buffer:
        head = self._head[start:end]
        self._records.seek(max(0, start - len(self._head)))
        return head + self._records.read(end - start - len(head))

    async def close(self) -> None:
        self._records.close()
