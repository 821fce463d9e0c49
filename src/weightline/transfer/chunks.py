"""Moving a run of chunks between a connection and a file, in one call of chunks.c."""

import ctypes
import errno
import os
from collections.abc import Sequence

from blake3 import blake3

from weightline.common.chunks import HASH_BYTES, Buffer
from weightline.records.manifests import FileEntry
from weightline.transfer.native import Instructions, Room, library, pointer, view_of
from weightline.transfer.pump import Flow

_INTEGERS = (
    "file offset chunk_bytes end instructions scratch writing chunks wire_bytes is_wrong waited_ns thread_ns"
)


def _hash(chunk: int, size: int, into: int) -> None:
    """Hashes a chunk with the `blake3` package. chunks.c calls it for any that hashes.c cannot hash."""
    view_of(into, HASH_BYTES)[:] = blake3(view_of(chunk, size)).digest()


_hash_any_size = ctypes.CFUNCTYPE(None, ctypes.c_void_p, ctypes.c_int64, ctypes.c_void_p)(_hash)


class Run(ctypes.Structure):
    """Neighbouring chunks of a file, and then how many of them were moved. chunks.c has the same fields."""

    _fields_ = [*((name, ctypes.c_int64) for name in _INTEGERS.split()), ("starved_s", ctypes.c_double)]
    chunks: int
    wire_bytes: int
    is_wrong: int
    waited_ns: int
    thread_ns: int
    starved_s: float
    wait_ms = 0
    """How long `store` may wait for more chunks."""

    def __init__(
        self, entry: FileEntry, first: int, count: int, instructions: Instructions, scratch: Room | None
    ) -> None:
        """`scratch` has room for one plain chunk. Storing needs it, and without it a sender packs nothing."""
        step = entry.chunk_bytes
        if scratch:
            scratch.reserve(step)
        end = min((first + count) * step, entry.bytes)
        super().__init__(-1, first * step, step, end, instructions, scratch.address if scratch else 0)
        self.first, self.count, self._scratch = first, count, scratch

    @property
    def plain_bytes(self) -> int:
        return int(self.offset - self.first * self.chunk_bytes)

    def store(self, descriptor: int, chunk_list: bytes, arrived: Sequence[Buffer], flow: Flow | None) -> None:
        """Checks and writes the chunks that have arrived, and then those that the flow soon brings."""
        hashes = chunk_list[self.first * HASH_BYTES : (self.first + self.count) * HASH_BYTES]
        if len(hashes) != self.count * HASH_BYTES or not self._scratch:
            raise ValueError("chunks can be stored only with their hashes and a scratch")
        spans = (ctypes.c_int64 * (2 * len(arrived)))()
        spans[::2], spans[1::2] = [*map(pointer, arrived)], [*map(len, arrived)]
        self.file = descriptor
        source = spans, len(arrived), flow and flow.address, self.wait_ms
        _check(library().chunks_store(ctypes.addressof(self), hashes, _hash_any_size, *source))

    def send(self, file: int | str, flow: Flow) -> None:
        """Sends the run from a descriptor or a path.

        After an OSError, another call goes on where it stopped.
        """
        self.file, path = (file, None) if isinstance(file, int) else (-1, os.fsencode(file))
        flow.make_room(self.chunk_bytes)
        while (result := library().chunks_send(ctypes.addressof(self), path, flow.address)) == -errno.EINTR:
            pass
        if result == -errno.ENODATA:
            raise OSError(errno.EIO, "it has the wrong size")
        _check(result)


def _check(result: int) -> None:
    if result < 0:
        raise OSError(-result, os.strerror(-result))
