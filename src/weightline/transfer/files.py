"""Files on disk, piece by piece: whole ones, and ones that are still arriving."""

import ctypes
import errno
import os
import threading
from array import array
from collections.abc import Callable, Sequence
from contextlib import AbstractContextManager
from functools import partial
from pathlib import Path
from typing import Any, Protocol, TypeVar

from blake3 import blake3

from weightline.common.chunks import HASH_BYTES, MAX_CHUNK_BYTES, MIN_CHUNK_BYTES, Buffer, digest_of
from weightline.common.files import unless_moved
from weightline.records.manifests import FileEntry
from weightline.transfer.descriptors import SPARE
from weightline.transfer.native import Room, Shared, check, fields, library, pointer
from weightline.transfer.wire import CHUNK_LIST, Keepalive

_START_WRITING = 2
_WRITE_AND_WAIT = 7
"""Flags of sync_file_range."""
_sync_file_range = ctypes.CDLL(None, use_errno=True).sync_file_range
_sync_file_range.argtypes = (ctypes.c_int, ctypes.c_int64, ctypes.c_int64, ctypes.c_uint)
_MAKING = threading.Lock()

T = TypeVar("T")


class Handle(Protocol):
    """A file open for reading and writing, which closes with its last reference."""

    def fileno(self) -> int:
        """The descriptor, for anything but reading."""

    def reading(self) -> AbstractContextManager[int]:
        """The descriptor, for reads in this thread. The store notes any that go to the disk."""


class NativeFile(Shared):
    """chunks.h's `File`."""

    _fields_ = [
        *fields("bytes chunk_bytes held chunk_list writers is_withdrawn refusals read_back"),
        ("digest", ctypes.c_ubyte * HASH_BYTES),
    ]
    whole = "File"


class Place(Shared):
    """A descriptor or a path, as in chunks.h."""

    _fields_ = fields("descriptor path")

    def __init__(self, at: Handle | str) -> None:
        self._at = os.fsencode(at) if isinstance(at, str) else at
        super().__init__(*((-1, pointer(self._at)) if isinstance(self._at, bytes) else (self._at.fileno(),)))


class StoredFile:
    """A whole, verified file. It is opened for each read, so nothing holds its space once it is deleted."""

    def __init__(self, entry: FileEntry, paths: Sequence[str], load_chunk_list: Callable[[], bytes]) -> None:
        """The file is at the first of `paths` that exists, so it can be renamed while peers read it."""
        self.entry = entry
        self.chunk_count = -(-entry.bytes // entry.chunk_bytes)
        self.handle: Handle | None = None
        """The store's open file, if any. Opening the path instead would break the store's lease on it."""
        self.paths = paths
        self._load_chunk_list = load_chunk_list
        self._native: NativeFile | None = None

    @property
    def native(self) -> NativeFile:
        """Made at its first use, since most of a machine's files are never asked for."""
        with _MAKING:
            self._native = self._native or self._make_native()
        return self._native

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
            raise OSError(errno.EIO, "its chunk list has the wrong size", self.paths[-1])
        return chunk_list

    def read_with(self, read: Callable[[Place], T]) -> T:
        if handle := self.handle:
            with handle.reading():
                return read(Place(handle))
        return self._at_path(lambda path: read(Place(path)))

    def read(self, index: int, room: Room) -> Buffer:
        """One piece's bytes."""
        if index == CHUNK_LIST:
            return self.chunk_list_bytes()
        into = room.reserve(self.piece_bytes(index))
        read = partial(library().chunk_read, self.native.address)
        SPARE.run(lambda: self.read_with(lambda place: check(read(place.address, index, room.address))))
        return into

    def read_range(self, offset: int, length: int) -> bytes:
        return self._with_descriptor(os.O_RDONLY, os.pread, length, offset)

    def matches(self, index: int, data: Buffer) -> bool:
        if index == CHUNK_LIST:
            return digest_of(data) == self.entry.digest
        return self._load_chunk_list().startswith(blake3(data).digest(), index * HASH_BYTES)

    def _make_native(self) -> NativeFile:
        native = NativeFile(self.entry.bytes, self.entry.chunk_bytes)
        native.digest[:] = bytes.fromhex(self.entry.digest)
        return native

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
        for path in self.paths[:-1]:
            with unless_moved():
                return use(path, *arguments)
        return use(self.paths[-1], *arguments)


class ArrivingFile(StoredFile):
    """A file that a fetch is filling. Only pieces that have passed their hash count as held."""

    def __init__(
        self, entry: FileEntry, path: Path, explain: Callable[["ArrivingFile", int], Keepalive]
    ) -> None:
        super().__init__(entry, [os.fspath(path)], lambda: self.chunk_list or bytes(self._hashes))
        self.chunk_list: bytes | None = None if entry.bytes else b""
        self.held = bytearray(self.chunk_count)
        """The chunks that the fetch has counted. Peers are served from `_map`, which is ahead of it."""
        self.held_at = array("d", [0]) * self.chunk_count
        """When it counted each, by the monotonic clock."""
        self._map = bytearray([not entry.bytes]) + self.held
        self._hashes = bytearray(self.piece_bytes(CHUNK_LIST))
        """The native threads fill this and `_map`."""
        self.leftovers: bytearray | None = None
        """Hashes of the bytes that were there already, until the chunk list says which are right."""
        self.read_back: list[bytearray] = []
        """For each `begin_reading_back`: the chunks that the disk has since given back as they were."""
        self._explain = explain

    @property
    def is_being_written(self) -> bool:
        return bool(self._native and self._native.writers)

    def begin_reading_back(self) -> None:
        """From now on, chunks are written past the page cache. It needs a `handle`."""
        if self.entry.chunk_bytes % MIN_CHUNK_BYTES or MAX_CHUNK_BYTES % self.entry.chunk_bytes:
            return  # A bucket's keys may state any size, and the native room for a chunk is fixed.
        self.read_back.append(bytearray(self.chunk_count))
        self.native.read_back = pointer(self.read_back[-1])

    def place(self) -> Place:
        return Place(self.handle or self.paths[0])

    def holds(self, index: int) -> bool:
        return bool(self._map[index - CHUNK_LIST])

    def learn(self, chunk_list: bytes) -> list[int]:
        """Takes a chunk list that has passed its hash, and returns the leftovers that are right."""
        if not self.holds(CHUNK_LIST):
            library().file_learn(self.native.address, chunk_list)
        self.chunk_list, found = chunk_list, self.leftovers or b""
        spans = range(0, len(found), HASH_BYTES)
        right = [i for i, at in enumerate(spans) if chunk_list.startswith(found[at : at + HASH_BYTES], at)]
        for index in right:
            self._map[index - CHUNK_LIST] = True
        return right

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

    def write_back(self, offset: int, length: int, *, wait: bool) -> None:
        """Sends that range from the page cache to the disk. It stays cached."""
        self._with_descriptor(
            os.O_RDONLY, _write_back, offset, length, _WRITE_AND_WAIT if wait else _START_WRITING
        )

    def _make_native(self) -> NativeFile:
        native = super()._make_native()
        native.held, native.chunk_list = pointer(self._map) - CHUNK_LIST, pointer(self._hashes)
        return native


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
