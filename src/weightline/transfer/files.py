"""Files on disk, piece by piece: whole ones, and ones that are still arriving."""

import ctypes
import errno
import os
from collections.abc import Callable
from pathlib import Path
from typing import Any, Protocol, TypeVar

from blake3 import blake3

from weightline.chunks import HASH_BYTES, Buffer, digest_of
from weightline.records.manifests import FileEntry
from weightline.transfer.wire import CHUNK_LIST, Note

WRITEBACK_BYTES = 8 * 1024 * 1024
_SYNC_FILE_RANGE_WRITE = 2
_sync_file_range = ctypes.CDLL(None).sync_file_range
_sync_file_range.argtypes = (ctypes.c_int, ctypes.c_int64, ctypes.c_int64, ctypes.c_uint)

T = TypeVar("T")


class Handle(Protocol):
    """A file open for reading and writing, which closes with its last reference."""

    def fileno(self) -> int: ...


class StoredFile:
    """A whole, verified file. It is opened for each piece, so nothing holds its space once it is deleted."""

    def __init__(self, entry: FileEntry, path: Path, load_chunk_list: Callable[[], bytes]) -> None:
        self.entry = entry
        self.chunk_count = -(-entry.bytes // entry.chunk_bytes)
        self.handle: Handle | None = None
        """While set, the path is never opened: that would break the store's lease on the file."""
        self._path = os.fspath(path)
        self._load_chunk_list = load_chunk_list

    def holds(self, index: int) -> bool:
        return True

    def explain(self, index: int) -> Note:
        """What a piece that is not held is waiting for."""
        return Note()

    def piece_bytes(self, index: int) -> int:
        if index == CHUNK_LIST:
            return self.chunk_count * HASH_BYTES
        return min(self.entry.chunk_bytes, self.entry.bytes - index * self.entry.chunk_bytes)

    def read(self, index: int, into: memoryview) -> None:
        if index == CHUNK_LIST:
            chunk_list = self._load_chunk_list()
            count = len(chunk_list)
            if count == len(into):
                into[:] = chunk_list
        else:
            count = self._with_descriptor(os.O_RDONLY, os.preadv, (into,), index * self.entry.chunk_bytes)
        if count != len(into):
            raise OSError(errno.EIO, "it has the wrong size", self._path)

    def send(self, index: int, write_file: Callable[[int, int, int], None]) -> None:
        """Calls it with the chunk's descriptor, offset and length."""
        self._with_descriptor(
            os.O_RDONLY, write_file, index * self.entry.chunk_bytes, self.piece_bytes(index)
        )

    def matches(self, index: int, data: Buffer) -> bool:
        if index == CHUNK_LIST:
            return digest_of(data) == self.entry.digest
        return self._load_chunk_list().startswith(blake3(data).digest(), index * HASH_BYTES)

    def _with_descriptor(self, flags: int, use: Callable[..., T], *arguments: Any) -> T:
        if handle := self.handle:
            return use(handle.fileno(), *arguments)
        descriptor = os.open(self._path, flags, 0o644)
        try:
            return use(descriptor, *arguments)
        finally:
            os.close(descriptor)


class ArrivingFile(StoredFile):
    """A file that a fetch is filling. Only pieces that have passed their hash count as held."""

    def __init__(self, entry: FileEntry, path: Path, explain: Callable[["ArrivingFile", int], Note]) -> None:
        super().__init__(entry, path, lambda: self.chunk_list or b"")
        self.chunk_list: bytes | None = None if entry.bytes else b""
        self.held = bytearray(self.chunk_count)
        self.leftovers: bytearray | None = None
        """Hashes of the bytes that were there already, until the chunk list says which are right."""
        self._explain = explain

    def holds(self, index: int) -> bool:
        return self.chunk_list is not None if index == CHUNK_LIST else bool(self.held[index])

    def explain(self, index: int) -> Note:
        return self._explain(self, index)

    def prepare(self) -> list[int]:
        """Gives the file its size, and returns the chunks in which it has data already."""
        written = self._with_descriptor(os.O_RDWR | os.O_CREAT, _size_and_survey, self.entry)
        if written:
            self.leftovers = bytearray(self.piece_bytes(CHUNK_LIST))
        return written

    def hash_leftover(self, index: int, scratch: memoryview) -> None:
        data = scratch[: self.piece_bytes(index)]
        try:
            self.read(index, data)
        except OSError:
            return  # Writing the chunk afresh often cures a bad sector.
        if self.leftovers is not None:
            self.leftovers[index * HASH_BYTES : (index + 1) * HASH_BYTES] = blake3(data).digest()

    def good_leftovers(self, chunk_list: bytes) -> list[int]:
        found = self.leftovers or b""
        spans = range(0, len(found), HASH_BYTES)
        return [i for i, at in enumerate(spans) if chunk_list.startswith(found[at : at + HASH_BYTES], at)]

    def write(self, index: int, data: Buffer) -> None:
        self._with_descriptor(os.O_WRONLY, _write, memoryview(data), index * self.entry.chunk_bytes)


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


def _write(descriptor: int, rest: memoryview, offset: int) -> None:
    while rest:
        count = os.pwrite(descriptor, rest, offset)
        offset += count
        rest = rest[count:]
    # Keeps dirty pages few and the store's final fsync short, without dropping the cache.
    if offset % WRITEBACK_BYTES == 0:
        _sync_file_range(descriptor, offset - WRITEBACK_BYTES, WRITEBACK_BYTES, _SYNC_FILE_RANGE_WRITE)
