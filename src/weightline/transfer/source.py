"""What a stripe is read from, a peer or the origin, behind one blocking interface."""

from collections.abc import Iterator, Sequence
from typing import NamedTuple, Protocol

from weightline.common.chunks import Buffer
from weightline.transfer.pump import Flow
from weightline.transfer.stripes import Piece
from weightline.transfer.wire import CHUNK_LIST, Keepalive


class Delivery(NamedTuple):
    """What came in one wait. The bytes are valid until the next."""

    answers: Sequence[Buffer | None] = ()
    """The answers to the oldest pieces that were asked for, in order.

    Each is the piece's bytes, not yet checked, or None if the source does not have them. If too few, they are
    packed.
    """
    arrived_bytes: int = 0
    """Everything that crossed the link, including parts of pieces that are still to be answered."""
    starved_s: float = 0.0
    keepalive: Keepalive | None = None
    following: Flow | None = None
    """The connection, if its next chunks may be taken straight from it."""


class Source(Protocol):
    """A peer or the origin, as the fetch of a stripe uses it."""

    def window_bytes(self, bytes_per_s: float) -> float:
        """How far ahead to ask, at that rate."""

    def expect(self, bytes_per_s: float) -> None:
        """Gives the source its share of the link, ten times a second. It is 0 while that is unknown."""

    def ask(self, pieces: Sequence[Piece], window_bytes: float, awaited: bool) -> None: ...

    def receive(self, asked: Sequence[Piece], run_bytes: int) -> Delivery:
        """Waits at most KEEPALIVE_S for the oldest piece. Others that are here follow, up to `run_bytes`."""

    def abort(self) -> None:
        """Makes the call in progress give up. Any thread may call it."""

    def close(self) -> None: ...


def runs(pieces: Sequence[Piece], max_bytes: float) -> Iterator[list[Piece]]:
    """Groups neighbouring chunks."""
    run: list[Piece] = []
    for piece in pieces:
        if run and (not follows(piece, run[-1]) or (len(run) + 1) * run[-1].size > max_bytes):
            yield run
            run = []
        run.append(piece)
    if run:
        yield run


def follows(piece: Piece, last: Piece) -> bool:
    same_share = piece.file is last.file and piece.stripe == last.stripe
    return same_share and piece.chunk == last.chunk + 1 and last.chunk != CHUNK_LIST
