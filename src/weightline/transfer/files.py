"""Files on disk, piece by piece: whole ones, and ones that are still arriving."""

import ctypes
import errno
import os
from collections.abc import Callable, Sequence
from contextlib import AbstractContextManager
from pathlib import Path
from typing import Any, Protocol, TypeVar

from blake3 import blake3

from weightline.common.chunks import HASH_BYTES, Buffer, digest_of
from weightline.common.files import unless_moved
from weightline.records.manifests import FileEntry
from weightline.transfer.chunks import Run
from weightline.transfer.descriptors import SPARE
from weightline.transfer.native import Room
from weightline.transfer.pump import Flow
from weightline.transfer.wire import CHUNK_LIST, Keepalive

_START_WRITING = 2
_WRITE_AND_WAIT = 7
"""Flags of sync_file_range."""
_sync_file_range = ctypes.CDLL(None, use_errno=True).sync_file_range
_sync_file_range.argtypes = (ctypes.c_int, ctypes.c_int64, ctypes.c_int64, ctypes.c_uint)

T = TypeVar("T")


class Handle(Protocol):
    """A file open for reading and writing, which closes with its last reference."""

    def fileno(self) -> int:
        """The descriptor, for anything but reading."""

    def reading(self) -> AbstractContextManager[int]:
        """The descriptor, for reads in this thread. The store notes any that go to the disk."""


class StoredFile:
    """A whole, verified file. It is opened for each read, so nothing holds its space once it is deleted."""

    def __init__(self, entry: FileEntry, paths: Sequence[str], load_chunk_list: Callable[[], bytes]) -> None:
        """The file is at the first of `paths` that exists, so it can be renamed while peers read it."""
        self.entry = entry
        self.chunk_count = -(-entry.bytes // entry.chunk_bytes)
        self.handle: Handle | None = None
        """The store's open file, if any. Opening the path instead would break the store's lease on it."""
        self._paths = paths
        self._load_chunk_list = load_chunk_list

    def holds(self, index: int) -> bool:
        return True

    def explain(self, index: int) -> Keepalive:
        """What a piece that is not held is waiting for."""
        return Keepalive()

    def piece_bytes(self, index: int) -> int:
        if index == CHUNK_LIST:
            return self.chunk_count * HASH_BYTES
        return min(self.entry.chunk_bytes, self.entry.bytes - index * self.entry.chunk_bytes)

    def chunk_list_bytes(self) -> bytes:
        chunk_list = SPARE.run(self._load_chunk_list)
        if len(chunk_list) != self.piece_bytes(CHUNK_LIST):
            raise OSError(errno.EIO, "its chunk list has the wrong size", self._paths[-1])
        return chunk_list

    def send(self, run: Run, flow: Flow) -> None:
        if handle := self.handle:
            with handle.reading() as descriptor:
                run.send(descriptor, flow)
        else:
            SPARE.run(lambda: self._at_path(run.send, flow))

    def read(self, index: int, room: Room) -> Buffer:
        """One piece's bytes."""
        if index == CHUNK_LIST:
            return self.chunk_list_bytes()
        into = room.reserve(self.piece_bytes(index))
        place = [into], index * self.entry.chunk_bytes
        if handle := self.handle:
            with handle.reading() as descriptor:
                count = os.preadv(descriptor, *place)
        else:
            count = self._with_descriptor(os.O_RDONLY, os.preadv, *place)
        if count != len(into):
            raise OSError(errno.EIO, "it has the wrong size", self._paths[-1])
        return into

    def matches(self, index: int, data: Buffer) -> bool:
        if index == CHUNK_LIST:
            return digest_of(data) == self.entry.digest
        return self._load_chunk_list().startswith(blake3(data).digest(), index * HASH_BYTES)

    def _with_descriptor(self, flags: int, use: Callable[..., T], *arguments: Any) -> T:
        if handle := self.handle:
            return use(handle.fileno(), *arguments)

        def open_and_use() -> T:
            descriptor = self._at_path(os.open, flags, 0o644)
            try:
                return use(descriptor, *arguments)
            finally:
                os.close(descriptor)

        return SPARE.run(open_and_use)

    def _at_path(self, use: Callable[..., T], *arguments: Any) -> T:
        for path in self._paths[:-1]:
            with unless_moved():
                return use(path, *arguments)
        return use(self._paths[-1], *arguments)


class ArrivingFile(StoredFile):
    """A file that a fetch is filling. Only pieces that have passed their hash count as held."""

    def __init__(
        self, entry: FileEntry, path: Path, explain: Callable[["ArrivingFile", int], Keepalive]
    ) -> None:
        super().__init__(entry, [os.fspath(path)], lambda: self.chunk_list or b"")
        self.chunk_list: bytes | None = None if entry.bytes else b""
        self.held = bytearray(self.chunk_count)
        self.leftovers: bytearray | None = None
        """Hashes of the bytes that were there already, until the chunk list says which are right."""
        self._explain = explain
        self._writing = (ctypes.c_int64 * 8)()
        """A `pthread_mutex_t`, for chunks.c."""

    def holds(self, index: int) -> bool:
        return self.chunk_list is not None if index == CHUNK_LIST else bool(self.held[index])

    def explain(self, index: int) -> Keepalive:
        return self._explain(self, index)

    def prepare(self) -> list[int]:
        """Gives the file its size, and returns the chunks in which it has data already."""
        written = self._with_descriptor(os.O_RDWR | os.O_CREAT, _size_and_survey, self.entry)
        if written:
            self.leftovers = bytearray(self.piece_bytes(CHUNK_LIST))
        return written

    def hash_leftover(self, index: int, scratch: Room) -> None:
        try:
            data = self.read(index, scratch)
        except OSError:
            return  # Writing the chunk afresh often cures a bad sector.
        if self.leftovers is not None:
            self.leftovers[index * HASH_BYTES : (index + 1) * HASH_BYTES] = blake3(data).digest()

    def good_leftovers(self, chunk_list: bytes) -> list[int]:
        found = self.leftovers or b""
        spans = range(0, len(found), HASH_BYTES)
        return [i for i, at in enumerate(spans) if chunk_list.startswith(found[at : at + HASH_BYTES], at)]

    def store(self, run: Run, arrived: Sequence[Buffer], flow: Flow | None) -> None:
        run.writing = ctypes.addressof(self._writing)
        self._with_descriptor(os.O_WRONLY, run.store, self._load_chunk_list(), arrived, flow)

    def write_back(self, offset: int, length: int, *, wait: bool) -> None:
        """Sends that range from the page cache to the disk. It stays cached."""
        self._with_descriptor(
            os.O_RDONLY, _write_back, offset, length, _WRITE_AND_WAIT if wait else _START_WRITING
        )


def _size_and_survey(descriptor: int, entry: FileEntry) -> list[int]:
    written: list[int] = []
    size, step = entry.bytes, entry.chunk_bytes
    if os.fstat(descriptor).st_size != size:
        os.ftruncate(descriptor, size)
    offset = 0
    while offset < size:
        try:
            start = os.lseek(descriptor, offset, os.SEEK_DATA)
        except OSError as error:
            if error.errno == errno.ENXIO:
                break
            raise
        end = -(-os.lseek(descriptor, start, os.SEEK_HOLE) // step)
        written += range(start // step, end)
        offset = end * step
    return written


def _write_back(descriptor: int, offset: int, length: int, flags: int) -> None:
    if _sync_file_range(descriptor, offset, length, flags):
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
