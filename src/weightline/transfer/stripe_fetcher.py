"""Fetching one stripe in a thread: it carries out what its `StripeMachine` decides."""

import logging
import threading
import time
from collections import deque
from collections.abc import Callable
from contextlib import closing, suppress
from random import Random

from weightline.records.plans import Peer, Route
from weightline.records.reasons import Code, WeightlineError
from weightline.transfer import stripe_events as events
from weightline.transfer.context import TransferContext
from weightline.transfer.copy import ArrivingCopy
from weightline.transfer.descriptors import is_shortage
from weightline.transfer.origin_source import OriginSource
from weightline.transfer.peer_source import RUNS_IN_WINDOW, PeerSource
from weightline.transfer.probing import failure_of
from weightline.transfer.routing import ORIGIN
from weightline.transfer.source import Source
from weightline.transfer.stripe_machine import StripeMachine

log = logging.getLogger(__name__)

OBSERVE_S = 0.1
TURN_S = (2.0, 64.0)
"""How long to keep a thread that others wait for. It doubles while turns bring nothing."""


class StripeFetcher:
    """The clock, the thread and the open source of one stripe."""

    def __init__(
        self,
        context: TransferContext,
        copy: ArrivingCopy,
        stripe: int,
        route: Route,
        stop: threading.Event,
        observe: Callable[[float], events.Observed],
    ) -> None:
        self.machine = StripeMachine(
            context.config.name, copy.stripes, stripe, route, Random(), time.monotonic()
        )
        self._awaited = False
        self._context = context
        self._copy = copy
        self._stripe = stripe
        self._stop = stop
        self._observe = observe
        self._planned = route.peers[:1]
        self._news: deque[events.Event] = deque()
        self._wake = threading.Event()
        self._source: Source | None = None
        self._interrupted = False
        self._observe_at = 0.0
        self._turn_s = TURN_S[0]

    def steer(self, route: Route) -> None:
        """Takes a new route, from the event loop.

        A source that has been replaced and is not delivering is dropped at once.
        """
        self._tell(events.Steered(route))
        planned, self._planned = self._planned, route.peers[:1]
        reading = self.machine.reading
        replaced = planned != self._planned and reading is not None and reading not in self._planned
        if replaced and not self.machine.meter.read(time.monotonic()).span_s:
            self.interrupt()

    def set_awaited(self, awaited: bool) -> None:
        """Says whether a start waits for it, from the event loop."""
        was_awaited, self._awaited = self._awaited, awaited
        if awaited and not was_awaited:
            self._rouse()

    def interrupt(self) -> None:
        """Aborts the connection or read in progress. Any thread may call it."""
        self._interrupted = True
        self._wake.set()
        if source := self._source:
            source.abort()

    def take_turn(self) -> None:
        """Fetches until the copy is complete or stopped, or others want the thread.

        Raises WeightlineError if the fetch has failed for good, and OSError for this machine's disk.
        """
        began_at, kept = time.monotonic(), self.machine.chunks_kept
        try:
            while not (self._stop.is_set() or self._copy.complete):
                now = time.monotonic()
                while self._news:
                    self.machine.handle(self._news.popleft(), now)
                if now >= self._observe_at:
                    self._observe_at = now + OBSERVE_S
                    self.machine.handle(self._observe(now), now)
                action = self.machine.next_action(self._window_bytes, now)
                if outcome := self._perform(action):
                    self.machine.handle(outcome, time.monotonic())
                if self._context.pool.wanted:
                    is_barren = self.machine.chunks_kept == kept
                    if isinstance(action, events.Wait) and not self._source:
                        return
                    if time.monotonic() > began_at + (self._turn_s if is_barren else TURN_S[0]):
                        if self.machine.reading == ORIGIN:
                            # What is on its way from there would be paid for twice.
                            self.machine.winding_down = True
                            continue
                        self._turn_s = min(2 * self._turn_s, TURN_S[1]) if is_barren else TURN_S[0]
                        return
        finally:
            self.machine.handle(events.Interrupted(), time.monotonic())
            self._close()

    def _tell(self, event: events.Event) -> None:
        self._news.append(event)
        self._rouse()

    def _rouse(self) -> None:
        self._wake.set()
        if source := self._source:
            source.mover.wake()

    def _window_bytes(self, bytes_per_s: float) -> float:
        return self._source.window_bytes(bytes_per_s) if self._source else 0.0

    def _perform(self, action: events.Action) -> events.Event | None:
        match action:
            case events.Read():
                return self._read(action)
            case events.Pace(bytes_per_s, True) if isinstance(self._source, OriginSource):
                self._source.expect(bytes_per_s * self._source.share_without_queue)
            case events.Pace(bytes_per_s) if self._source:
                self._source.expect(bytes_per_s)
            case events.Widen(connections) if isinstance(self._source, PeerSource):
                self._source.widen(connections)
            case events.Wait(seconds):
                self._wake.wait(seconds)
                self._wake.clear()
            case events.Open():
                return self._open(action)
            case events.Close(problem):
                self._close()
                if problem:
                    log.info("leaving source %s", problem)
            case events.Probe(peer, timeout_s):
                self._context.prober.probe(peer, timeout_s, self._tell)
            case events.Complain(peer, piece, timeout_s):
                # On a new connection, since the old one had requests queued ahead.
                with suppress(OSError), closing(self._connect(peer, timeout_s)) as source:
                    source.complain(piece)
            case events.Fail(reason):
                raise WeightlineError.of(reason)
        return None

    def _open(self, action: events.Open) -> events.Event:
        self._interrupted, self._observe_at = False, 0.0
        try:
            if isinstance(action.source, Peer):
                self._source = self._connect(action.source, action.timeout_s)
            else:
                if self.machine.reason and self.machine.reason.code is Code.ORIGIN_CHANGED:
                    self._context.stores.forget_copies()
                self._source = OriginSource(self._context, self._copy)
        except OSError as error:
            return self._failure(error)
        self._context.inbound.readers.add(self)
        return events.Opened()

    def _connect(self, peer: Peer, timeout_s: float) -> PeerSource:
        def cancelled() -> bool:
            return self._interrupted or self._stop.is_set()

        return PeerSource(self._context, peer, self._copy, self._stripe, timeout_s, cancelled)

    def _read(self, action: events.Read) -> events.Event:
        source = self._source
        assert source
        if self._interrupted:
            return events.Interrupted()
        if failure := self._try(source.ask, action.new, action.window_bytes, self._awaited):
            return failure
        try:
            tally = source.mover.collect(action.asked_bytes // RUNS_IN_WINDOW)
        except OSError as error:
            if not is_shortage(error):
                raise
            return self._failure(error)
        if tally.wrong and isinstance(source, OriginSource):
            wrong = action.asked[len(tally.kept)]
            self._context.stores.doubt(wrong.file.entry, wrong.chunk)
        return self._try(source.attend, tally) or tally

    def _try(self, call: Callable[..., None], *arguments: object) -> events.Event | None:
        """Calls the source, and returns its failure."""
        try:
            call(*arguments)
        except WeightlineError as error:
            return events.OriginFailed(error.reason)
        except OSError as error:
            if not isinstance(self.machine.reading, Peer) and not is_shortage(error):
                raise
            return self._failure(error)
        return None

    def _failure(self, error: OSError) -> events.Event:
        if is_shortage(error):
            return events.Interrupted(error.strerror)
        return events.Interrupted() if self._interrupted else failure_of(error)

    def _close(self) -> None:
        if source := self._source:
            self._source = None
            self._context.inbound.readers.discard(self)
            source.close()
