"""The pieces that one stripe has asked its source for, and which to ask for next. Pure."""

import math
from collections import deque
from collections.abc import Sequence

from weightline.transfer.routing import ORIGIN
from weightline.transfer.stripe_events import Observed
from weightline.transfer.stripes import Piece, Stripes
from weightline.transfer.wire import CHUNK_LIST

MIN_WINDOW_CHUNKS = 5
WINDOW_CHUNK_BYTES = 1024 * 1024
"""A larger chunk counts as several, so that reads of the origin stay within their memory."""
MAX_WINDOW_PIECES = 1024
REFILL_AT = 0.7
"""The window is refilled only at this level, since asking in batches saves messages and makes long ranges."""
HELP_MARGIN_S = 0.1
HELP_PAUSE_S = 0.05


class Requests:
    """One stripe's window of requests.

    Once its own stripe is done, it asks for the last chunks of any stripe that is far from done.
    """

    def __init__(self, stripes: Stripes, stripe: int) -> None:
        self.asked: deque[Piece] = deque()
        self.asked_bytes = 0
        self._stripes = stripes
        self._stripe = stripe
        self._chunk_bytes = 0
        self._help_at = -math.inf
        self._help_window = 1

    def top_up(
        self, window_bytes: float, others: Observed | None, now: float, limit_bytes: float = math.inf
    ) -> tuple[list[Piece], float]:
        """Returns the new pieces and the window. It helps other stripes only if told how they stand."""
        window = max(window_bytes, MIN_WINDOW_CHUNKS * self._chunk_bytes, 1)
        pieces: list[Piece] = []
        if self.asked_bytes > REFILL_AT * window:
            return pieces, window
        while self.asked_bytes < min(window, limit_bytes) and len(self.asked) < MAX_WINDOW_PIECES:
            piece = self._stripes.claim(self._stripe, not self.asked)
            piece = piece or (self._claim_other(others, now) if others else None)
            if piece is None:
                break
            file, new = piece.file, [piece]
            self._chunk_bytes = min(file.entry.chunk_bytes, WINDOW_CHUNK_BYTES)
            window = max(window, MIN_WINDOW_CHUNKS * self._chunk_bytes)
            if file.chunk_list is None and not (self.asked and self.asked[-1].file is file):
                new.insert(0, piece._replace(chunk=CHUNK_LIST, size=file.piece_bytes(CHUNK_LIST)))
            if blocked := file.leftovers is not None:  # The chunk list may show that we have this one.
                self._stripes.give_back(new.pop())
            pieces += new
            self.asked += new
            self.asked_bytes += sum(piece.size for piece in new)
            if blocked:
                break
        return pieces, window

    def settle(self, kept: Sequence[bool], now: float) -> list[Piece]:
        """Takes the answered pieces off, and returns those that were kept."""
        pieces = []
        for is_kept in kept:
            piece = self._take_oldest()
            if is_kept:
                pieces.append(piece)
                self._help_window += piece.stripe != self._stripe
            else:
                self._give_back(piece)
                self._help_at, self._help_window = now + HELP_PAUSE_S, 1
        return pieces

    def give_back_all(self) -> None:
        while self.asked:
            self._give_back(self._take_oldest())

    def _claim_other(self, others: Observed, now: float) -> Piece | None:
        """Never behind a piece of its own, for which its source may be awaiting that very chunk."""
        is_done = all(piece.stripe != self._stripe for piece in self.asked)
        if now < self._help_at or len(self.asked) >= self._help_window or not is_done:
            return None
        lacking = self._stripes.lacking_bytes
        for stripe in sorted(range(len(others.stripes)), key=lacking.__getitem__, reverse=True):
            # Peers have no more of a stripe than the machine that reads it from the origin.
            if stripe == self._stripe or others.choices[stripe] == ORIGIN:
                continue
            margin_bytes = HELP_MARGIN_S * others.stripes[stripe].bytes_per_s
            if piece := self._stripes.claim_last(stripe, self._stripe, margin_bytes):
                return piece
        return None

    def _take_oldest(self) -> Piece:
        piece = self.asked.popleft()
        self.asked_bytes -= piece.size
        return piece

    def _give_back(self, piece: Piece) -> None:
        if piece.chunk != CHUNK_LIST:
            self._stripes.give_back(piece)
