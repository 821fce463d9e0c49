"""What a stripe is read from, a peer or the origin, behind one interface."""

from collections.abc import Iterator, Sequence
from typing import Protocol

from weightline.transfer.mover import Mover
from weightline.transfer.stripe_events import Received
from weightline.transfer.stripes import Piece
from weightline.transfer.wire import CHUNK_LIST


class Source(Protocol):
    """A peer or the origin, as the fetch of a stripe uses it."""

    mover: Mover

    def window_bytes(self, bytes_per_s: float) -> float:
        """How far ahead to ask, at that rate. It also sets the mover's run."""

    def expect(self, bytes_per_s: float) -> None:
        """Gives the source its share of the link, ten times a second. It is 0 while that is unknown."""

    def ask(self, pieces: Sequence[Piece], window_bytes: float, awaited: bool) -> None:
        """Asks for any new pieces, and gives their jobs to the mover. Call it before each wait."""

    def attend(self, tally: Received) -> None:
        """Call it after each wait. It adds the source's own news, or raises its failure if nothing came."""

    def abort(self) -> None:
        """Makes all reads give up. Any thread may call it."""

    def close(self) -> None:
        """Closes its mover too."""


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
