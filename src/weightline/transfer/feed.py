"""Fetching one stripe, in its own thread: ask, receive, check, write, and change source when it fails."""

import logging
import math
import random
import threading
import time
from collections import deque
from collections.abc import Callable, Sequence
from contextlib import closing, suppress

from weightline.records.plans import Peer, Route, StripeState
from weightline.records.reasons import Code, Reason, WeightlineError
from weightline.transfer.copy import ArrivingCopy
from weightline.transfer.routing import ORIGIN, Choice, Fault, Router
from weightline.transfer.share import LinkShare
from weightline.transfer.sources import OriginSource, PeerSource, Source
from weightline.transfer.station import Station
from weightline.transfer.stripes import Piece
from weightline.transfer.wire import CHUNK_LIST, Note

log = logging.getLogger(__name__)

MIN_WINDOW_CHUNKS = 5
WINDOW_CHUNK_BYTES = 1024 * 1024
"""A larger chunk counts as several, so that reads of the origin stay within their memory."""
MAX_WINDOW_PIECES = 256
IDLE_S = 0.1
HELP_MARGIN_S = 0.1
ADVANCING_S = 1.0
MAX_BACKOFF_S = 4.0
ORIGIN_TRIES = 3
TURN_S = (2.0, 64.0)
"""How long to keep a thread that others wait for. It doubles while turns bring nothing."""
_YIELDING = Reason(Code.STALLED, "a fetch that a start waits for has the link")


class SourceError(Exception):
    def __init__(self, fault: Fault, cause: object) -> None:
        super().__init__(str(cause))
        self.fault = fault

    @classmethod
    def of(cls, error: OSError) -> "SourceError":
        return cls(Fault.SILENT if isinstance(error, TimeoutError) else Fault.UNREACHABLE, error)


class Feed:
    def __init__(
        self,
        station: Station,
        copy: ArrivingCopy,
        stripe: int,
        route: Route,
        stop: threading.Event,
        outranked: Callable[[], bool],
        feeds: Sequence["Feed"],
    ) -> None:
        self.awaited = False
        self.reading: Choice = None
        self.reason: Reason | None = None
        """A hold-up that another source would not cure."""
        self.last_fault: str | None = None
        self._station = station
        self._copy = copy
        self._stripes = copy.stripes
        self._stripe = stripe
        self._router = Router(station.config.name, route, time.monotonic())
        self._stop = stop
        self._outranked = outranked
        self._feeds = feeds
        self._share = LinkShare(stripe)
        self._wake = threading.Event()
        self._source: Source | None = None
        self._meter = copy.meters[stripe]
        self._asked: deque[Piece] = deque()
        self._asked_bytes = 0
        self._chunk_bytes = 0
        self._advanced_at = self._help_at = self._fit_at = 0.0
        self._help_window = 1
        self._origin_wrongs = 0
        self._turn_s = TURN_S[0]
        self._turn_began_at = 0.0
        self._turn_is_barren = True

    def steer(self, route: Route) -> None:
        """A source that is delivering may finish its piece: on a slow link, every one could be wasted."""
        now = time.monotonic()
        self._router.steer(route, now)
        if self._router.choose(now) != self.reading:
            self._wake.set()
            if not self._meter.read(now)[2]:
                self.interrupt()

    def interrupt(self) -> None:
        self._wake.set()
        if source := self._source:
            source.abort()

    def explain(self) -> Note:
        advancing = time.monotonic() < self._advanced_at + ADVANCING_S
        return Note(upstream=self._router.upstream, advancing=advancing, reason=self.reason)

    def state(self, now: float) -> StripeState:
        bytes_per_s, starved, span_s = self._meter.read(now)
        reading = self.reading
        return StripeState(
            self._stripes.lacking_bytes[self._stripe],
            reading.name if isinstance(reading, Peer) else None,
            round(bytes_per_s),
            round(starved, 2),
            round(span_s, 2),
            self._router.origin_failures >= ORIGIN_TRIES,
        )

    def take_turn(self) -> None:
        """Until the copy is complete or stopped, or others want the thread.

        Raises WeightlineError if final, OSError for our disk.
        """
        self._turn_began_at, self._turn_is_barren = time.monotonic(), True
        while not self._copy.complete:
            self._wake.clear()
            if self._stop.is_set():
                return
            choice = self._router.choose(time.monotonic())
            outranked = self._outranked()
            if outranked or self.reason is _YIELDING:
                self.reason = _YIELDING if outranked else None
            if outranked or choice is None or not self._stripes.has_unclaimed(self._stripe):
                self._wake.wait(IDLE_S)
                if self._station.turns.wanted:
                    return
            elif isinstance(choice, Peer):
                self._read_peer(choice)
            else:
                self._read_origin()
            if self._turn_is_over():
                self._turn_s = min(2 * self._turn_s, TURN_S[1]) if self._turn_is_barren else TURN_S[0]
                return

    def _turn_is_over(self) -> bool:
        turn_s = self._turn_s if self._turn_is_barren else TURN_S[0]
        return self._station.turns.wanted and time.monotonic() > self._turn_began_at + turn_s

    def _read_peer(self, peer: Peer) -> None:
        self.reading = peer
        try:
            source = self._connect(peer)
            self._router.connected(peer, time.monotonic())
            self._pump(source, peer)
        except SourceError as error:
            if not self._wake.is_set():
                self.last_fault = f"{peer.name}: {error}"
                log.info("leaving source %s", self.last_fault)
                self._router.shun(peer, error.fault, time.monotonic())
        finally:
            self.reading = self.reason = None
            self._router.upstream = ()

    def _connect(self, peer: Peer) -> PeerSource:
        try:
            return PeerSource(self._station, peer, self._stripe, self._router.timeout_s(time.monotonic()))
        except OSError as error:
            raise SourceError.of(error) from None

    def _read_origin(self) -> None:
        try:
            self._pump(OriginSource(self._station), ORIGIN)
        except WeightlineError as error:
            self.reason = error.reason
            if error.reason.code != Code.ORIGIN_UNAVAILABLE:
                # Bytes can be damaged on the way, and a peer that failed may be back.
                self._origin_wrongs += 1
                if self._origin_wrongs >= ORIGIN_TRIES:
                    raise
            self._router.origin_failures += 1
            backoff_s = min(IDLE_S * 2 ** min(self._router.origin_failures, 8), MAX_BACKOFF_S)
            self._wake.wait(backoff_s * random.uniform(0.5, 1))

    def _pump(self, source: Source, choice: Peer | str) -> None:
        peer = choice if isinstance(choice, Peer) else None
        self._source, self.reading = source, peer or ORIGIN
        try:
            while not (self._stop.is_set() or self._wake.is_set() or self._copy.complete):
                if (
                    self._router.choose(time.monotonic()) != choice
                    or self._outranked()
                    or self._turn_is_over()
                ):
                    return
                self._fit_to_link(source)
                self._ask(source, helping=peer is not None)
                if self._asked:
                    self._receive(source, peer)
                elif peer:
                    self._wake.wait(IDLE_S / 2)
                else:
                    return
        finally:
            self._source = self.reading = None
            self._meter.reset()
            source.close()
            while self._asked:
                self._give_back(self._take_asked())

    def _fit_to_link(self, source: Source) -> None:
        """An agent that caps itself keeps the network's queues short anyway."""
        now = time.monotonic()
        if now >= self._fit_at and not self._station.config.link_bytes_per_s:
            self._fit_at = now + IDLE_S
            states = [feed.state(now) for feed in self._feeds]
            if self.reading != ORIGIN:
                source.expect(self._share.from_peer(states, now))
            elif any(feed._needs_a_peer(now) for feed in self._feeds):
                source.expect(self._share.from_origin(states, now))
            else:
                source.expect(math.inf)

    def _needs_a_peer(self, now: float) -> bool:
        return self._stripes.lacking_bytes[self._stripe] > 0 and isinstance(self._router.choose(now), Peer)

    def _ask(self, source: Source, helping: bool) -> None:
        now = time.monotonic()
        window = max(source.window_bytes(self._meter.read(now)[0]), MIN_WINDOW_CHUNKS * self._chunk_bytes, 1)
        # Asking in batches saves messages and makes long ranges.
        if self._asked_bytes > 0.7 * window:
            return
        pieces: list[Piece] = []
        while self._asked_bytes < window and len(self._asked) < MAX_WINDOW_PIECES:
            piece = self._stripes.claim(self._stripe) or (self._claim_other(now) if helping else None)
            if piece is None:
                break
            file, new = piece.file, [piece]
            self._chunk_bytes = min(file.entry.chunk_bytes, WINDOW_CHUNK_BYTES)
            window = max(window, MIN_WINDOW_CHUNKS * self._chunk_bytes)
            if file.chunk_list is None and not (self._asked and self._asked[-1].file is file):
                new.insert(0, piece._replace(chunk=CHUNK_LIST, size=file.piece_bytes(CHUNK_LIST)))
            if blocked := file.leftovers is not None:  # The chunk list may show that we have this one.
                self._stripes.give_back(new.pop())
            pieces += new
            self._asked += new
            self._asked_bytes += sum(piece.size for piece in new)
            if blocked:
                break
        if pieces:
            try:
                source.ask(pieces, window, self.awaited)
            except OSError as error:
                raise SourceError.of(error) from None

    def _claim_other(self, now: float) -> Piece | None:
        """With its own stripe done, a feed helps with the end of any that will take a good while yet."""
        if (
            now < self._help_at
            or sum(piece.stripe != self._stripe for piece in self._asked) >= self._help_window
        ):
            return None
        lacking = self._stripes.lacking_bytes
        for stripe in sorted(range(len(lacking)), key=lacking.__getitem__, reverse=True):
            # Peers have no more of a stripe than the machine that reads it from the origin.
            if stripe == self._stripe or self._feeds[stripe].reading == ORIGIN:
                continue
            margin_bytes = HELP_MARGIN_S * self._copy.meters[stripe].read(now)[0]
            if piece := self._stripes.claim_last(stripe, self._stripe, margin_bytes):
                return piece
        return None

    def _receive(self, source: Source, peer: Peer | None) -> None:
        try:
            reply, starved_s = source.receive(self._asked[0])
        except OSError as error:
            raise SourceError.of(error) from None
        if isinstance(reply, memoryview):
            self._keep(self._asked[0], reply, peer)
            self._help_window += self._asked[0].stripe != self._stripe
            self._advanced_at = time.monotonic()
            self._meter.add(self._advanced_at, self._take_asked().size, starved_s)
            return
        now = time.monotonic()
        self._meter.add(now, 0, starved_s)
        if reply is None:
            self._give_back(self._take_asked())
            self._help_at, self._help_window = now + IDLE_S / 2, 1
        elif peer:
            self.reason = reply.reason
            if reply.advancing:
                self._advanced_at = now
            if not self._router.heard(peer, reply, now):
                raise SourceError(
                    Fault.NOT_AHEAD, "it has no such file" if reply.absent else "it is not ahead"
                )

    def _keep(self, piece: Piece, data: memoryview, peer: Peer | None) -> None:
        due = self._station.inbound.reserve(piece.size, peer.rack if peer else None)
        if peer is None:
            now = time.monotonic()
            due = max(due, self._share.reserve(piece.size, [feed.state(now) for feed in self._feeds], now))
        if not piece.file.matches(piece.chunk, data):
            self._reject(piece, peer)
        if (delay := due - time.monotonic()) > IDLE_S:
            self._stop.wait(delay)
        elif delay > 0:
            time.sleep(delay)
        if self._station.shelf.is_awaited(piece.file.entry.digest, piece.chunk):
            self._share.waited_for_at = time.monotonic()
        self._copy.keep(piece, data)
        self._turn_is_barren &= piece.chunk == CHUNK_LIST
        self.reason = self.last_fault = None
        if peer:
            self._router.fed(peer, time.monotonic())
        elif piece.chunk != CHUNK_LIST:
            self._router.origin_failures = self._origin_wrongs = 0

    def _reject(self, piece: Piece, peer: Peer | None) -> None:
        path = piece.file.entry.path
        if peer is None:
            message = f"{path} has changed at the origin; run `weightline publish --repair`"
            raise WeightlineError(Code.ORIGIN_CHANGED, message)
        # On a new connection, since this one has requests queued ahead.
        with suppress(OSError, SourceError), closing(self._connect(peer)) as source:
            source.complain(piece)
        raise SourceError(Fault.WRONG_BYTES, f"it sent wrong bytes for {path}")

    def _take_asked(self) -> Piece:
        piece = self._asked.popleft()
        self._asked_bytes -= piece.size
        return piece

    def _give_back(self, piece: Piece) -> None:
        if piece.chunk != CHUNK_LIST:
            self._stripes.give_back(piece)
