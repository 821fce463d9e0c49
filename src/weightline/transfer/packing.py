"""Chunks that travel in fewer bytes than they have. Hashes and files are always of the plain bytes."""

from collections.abc import Sequence
from typing import Protocol

from weightline.common.chunks import Buffer
from weightline.transfer import buffers
from weightline.transfer.frames import Frame, Kind, ProtocolError
from weightline.transfer.native import Job

PATIENCE_CHUNKS = 8
"""After so many of a file's chunks in a row have not shrunk, only one run in SAMPLE_RUNS is tried."""
SAMPLE_RUNS = 8


class Codec(Protocol):
    """Packs each chunk of a run by itself. It is called from many threads at once."""

    name: str
    """A sender packs only for a receiver whose codec has the same name."""

    def pack(self, chunks: Sequence[Buffer], into: memoryview) -> list[int]:
        """Writes them end to end, and returns their lengths: 0 and a gap for one that gains nothing."""

    def unpack(self, jobs: Sequence[Job]) -> None:
        """Fills each job's room exactly, or raises ValueError. Its bytes may be anything."""


class Packer:
    """Packs one thread's runs of chunks, and spends little on files that do not shrink."""

    def __init__(self, codec: Codec) -> None:
        self._codec = codec
        self._digest = ""
        self._misses = self._runs = 0

    def pack(self, digest: str, chunks: Sequence[Buffer]) -> Frame | None:
        """A frame of neighbouring chunks of that file, or None if it would be no shorter than they are."""
        if digest != self._digest:
            self._digest, self._misses = digest, 0
        self._runs += 1
        if self._misses >= PATIENCE_CHUNKS and self._runs % SAMPLE_RUNS:
            return None
        room = buffers.take(sum(map(len, chunks)))
        sizes = self._codec.pack(chunks, room)
        if not any(sizes):
            self._misses += len(chunks)
            return None
        self._misses = at = 0
        for index, chunk in enumerate(chunks):
            if not sizes[index]:
                sizes[index] = len(chunk)
                room[at : at + len(chunk)] = chunk
            at += sizes[index]
        return Frame(Kind.PIECES, room[:at], 0.0, sizes)


def unpack(frame: Frame, plain_sizes: Sequence[int], codec: Codec | None) -> list[Buffer]:
    """The plain bytes of each piece in the frame. A piece is packed if it is shorter than those."""
    pieces: list[Buffer] = []
    jobs: list[Job] = []
    body = memoryview(frame.body)
    room = buffers.take(0 if len(body) == sum(plain_sizes) else sum(plain_sizes))
    for size, plain_size in zip(frame.sizes, plain_sizes, strict=True):
        piece, body = body[:size], body[size:]
        if size != plain_size:
            if codec is None or size > plain_size or not room:
                raise ProtocolError(f"unexpected piece of {size} bytes instead of {plain_size}")
            jobs.append((piece, room[:plain_size]))
            piece, room = room[:plain_size], room[plain_size:]
        pieces.append(piece)
    if codec and jobs:
        try:
            codec.unpack(jobs)
        except ValueError as error:
            raise ProtocolError(f"a packed piece is damaged: {error}") from None
    return pieces
