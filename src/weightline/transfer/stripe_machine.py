"""Every decision in the fetch of one stripe: what to ask for, of whom, and when to give a source up. Pure."""

import math
from collections import deque
from collections.abc import Callable
from random import Random

from weightline.records.crossings import LOST_AT_ORIGIN, ORIGIN_UNREAD
from weightline.records.plans import Peer, Route, StripeState
from weightline.records.reasons import Code, Reason
from weightline.transfer import stripe_events as events
from weightline.transfer.lag import Lag
from weightline.transfer.meter import Meter
from weightline.transfer.requests import Requests
from weightline.transfer.routing import ORIGIN, Choice, Fault, Router, SourceId
from weightline.transfer.share import FAST_BYTES_PER_S, LinkShare
from weightline.transfer.stripes import Stripes
from weightline.transfer.width import Width
from weightline.transfer.wire import CHUNK_LIST, Keepalive

IDLE_S = 0.1
ADVANCING_S = 1.0
FINISH_PIECE_S = 1.0
"""How long a source that the plan has replaced has to finish its piece.

Without that, frequent new plans could waste every piece on a slow link.
"""
MAX_ORIGIN_BACK_OFF_S = 4.0
ORIGIN_TRIES = 3
HOLDER_WAIT_S = 20.0
"""How long a fetch that the origin cannot feed waits for a peer that may have a copy."""
LONGEST_WAIT_S = 2.0
"""A read waits for its source far less than this. The rest of a longer one is this machine's own pause."""
TOO_SLOW = 1 / 16
"""A source is given up if it delivers less than this part of the stripe's share of the link.

Smaller shortfalls are left to the planner, which sees the whole tree.
"""
PATIENCE_S = 4.0
"""How far a source may fall behind that rate. It doubles while no source does better."""
SOLE_SOURCE_S = 60.0
"""A fetch that has one source, and so nothing to compare it with, tries another if it would take longer."""
BUSY = 0.5
"""A stripe that needs a core for over this share of the time is said to be limited by the processor."""
HOPELESS_BYTES_PER_S = 8_000
HOPELESS_S = 120.0
"""The fetch fails once its sources have only trickled for this long."""


def _from_the_origin(keepalive: Keepalive) -> Reason | None:
    reason = keepalive.reason
    return reason if reason and reason.cause in (LOST_AT_ORIGIN, ORIGIN_UNREAD) else None


class StripeMachine:
    """The state machine of one stripe.

    Call `next_action`, carry it out, and pass what came of it and any news to `handle`.

    One thread does that. Others may read its public attributes and call `state` and `explain`.
    """

    def __init__(
        self, machine: str, stripes: Stripes, stripe: int, route: Route, rng: Random, now: float
    ) -> None:
        self.router = Router(machine, route, now)
        self.meter = Meter()
        self.choice = self.router.choose(now)
        """The source that it is reading or would read, while it lacks anything."""
        self.reading: Choice = None
        self.reason: Reason | None = None
        """A hold-up that another source would not cure."""
        self.last_fault: str | None = None
        self.chunks_kept = 0
        self.arrivals: dict[str, tuple[int, float, float]] = {}
        """By source: the chunks kept, and when the first and the last came."""
        self.winding_down = False
        """It asks the origin for nothing more, and closes it once all that is on its way has come."""
        self._stripes = stripes
        self._stripe = stripe
        self._rng = rng
        self._requests = Requests(stripes, stripe)
        self._share = LinkShare(stripe)
        self._width = Width(stripe)
        self._around = events.Observed()
        self._actions: deque[events.Action] = deque()
        self._advanced_at = self._paused_until = -math.inf
        self._has_part_of_piece = False
        self._origin_wrongs, self._first_wrong_at, self._lacked_bytes = 0, math.inf, 0
        self._source_lag, self._disk_lag = Lag(), Lag()
        self._lagging: Choice = None
        """The source that `_source_lag` is about.

        It outlasts a connection, since a busy agent takes short turns.
        """
        self._source_is_slow = False
        """Whether the source has said that it is slow itself."""
        self._slow_verdicts = self._own_slow_verdicts = 0
        self._kept_at_verdict = 0
        self._quiet_s = self._hopeless_s = 0.0

    def state(self, now: float) -> StripeState:
        rates, reading = self.meter.read(now), self.reading
        return StripeState(
            self._stripes.lacking_bytes[self._stripe],
            reading.name if isinstance(reading, Peer) else None,
            round(rates.wire_bytes_per_s),
            round(rates.starved, 2),
            round(rates.span_s, 2),
            self.router.origin_failures >= ORIGIN_TRIES,
            rates.busy > BUSY,
        )

    @property
    def is_slow(self) -> bool:
        """Whether this machine's own link or disk seems to be what is far too slow."""
        return self._own_slow_verdicts > 1 or self._disk_lag.behind_s > PATIENCE_S

    def explain(self, now: float) -> Keepalive:
        """Says why this stripe is held up, for a peer that waits for it."""
        reason = self.reason
        if reason and reason.code is Code.ORIGIN_CHANGED and self.router.may_have_holder(now):
            # That code would send the peer to the origin, and its fetch would fail there.
            reason = Reason(Code.STALLED, "the origin has lost a file, so its source waits for a holder")
        return Keepalive(
            upstream=self.router.upstream, advancing=now < self._advanced_at + ADVANCING_S, reason=reason
        )

    def handle(self, event: events.Event, now: float) -> None:
        match event:
            case events.Received():
                self._received(event, now)
            case events.Observed():
                self._observed(event, now)
            case events.Steered(route):
                self.router.steer(route, now)
                if self.reading is None:
                    self._paused_until = now
            case events.Opened() if isinstance(self.reading, Peer):
                self.router.connected(self.reading, now)
            case events.PeerFailed(fault, problem):
                self._leave_peer(fault, problem, now)
            case events.OriginFailed(reason):
                self._leave_origin(reason, now)
            case events.Interrupted(shortage):
                self._close()
                if shortage:
                    self.last_fault = f"this machine for now: {shortage}"
                    self._paused_until = now + self._rng.uniform(IDLE_S, 3 * IDLE_S)
            case events.Probed(peer, failure):
                self.router.probed(
                    peer, failure.fault if failure else None, failure.problem if failure else "", now
                )

    def next_action(self, window_bytes: Callable[[float], float], now: float) -> events.Action:
        """`window_bytes` says how far ahead the open source should be asked, at a given rate."""
        if self._actions:
            return self._actions.popleft()
        choice = self.router.choose(now)
        self.choice = choice if self._stripes.lacking_bytes[self._stripe] else None
        if self._stripes.lacking_bytes[self._stripe] and (peer := self.router.next_probe(choice, now)):
            return events.Probe(peer, self._connect_timeout_s(now))
        if self.reading and (
            self._around.outranked or (choice != self.reading and not self._is_mid_piece(now))
        ):
            self._close()
            return self._actions.popleft()
        if now < self._paused_until:
            return events.Wait(self._paused_until - now)
        if self.reading is None:
            if self._around.outranked or choice is None or not self._stripes.has_unclaimed(self._stripe):
                return events.Wait(IDLE_S)
            self.reading, self._quiet_s, self._source_is_slow = choice, 0.0, False
            self._width = Width(self._stripe)
            if choice != self._lagging:
                self._lagging, self._source_lag = choice, Lag()
            return events.Open(choice, self._connect_timeout_s(now))
        bytes_per_s = self.meter.read(now).plain_bytes_per_s
        may_help = self.reading != ORIGIN
        limit_bytes = self._share.allowance(self._stripes.lacking_bytes, self._around, now)
        limit_bytes = 0 if self.winding_down else limit_bytes
        new, window = self._requests.top_up(
            window_bytes(bytes_per_s), self._around if may_help else None, now, limit_bytes
        )
        if self._requests.asked:
            return events.Read(new, self._requests.asked, window, self._requests.asked_bytes)
        if may_help:
            return events.Wait(IDLE_S / 2)
        self._close()
        return self._actions.popleft()

    def _connect_timeout_s(self, now: float) -> float:
        """The time limit for connecting.

        It is longer than a read's, since a burst begins with thousands of handshakes at once.
        """
        return 2 * self.router.timeout_s(now)

    @property
    def _origins_trouble(self) -> Reason | None:
        """It outlasts a change of source, since machines take turns at an origin that is away."""
        return self.reason if self.reason and self.reason.code is Code.ORIGIN_UNAVAILABLE else None

    def _is_mid_piece(self, now: float) -> bool:
        return self._has_part_of_piece and now < self._advanced_at + FINISH_PIECE_S

    def _observed(self, around: events.Observed, now: float) -> None:
        if around.outranked or self.reason == self._around.outranked:
            self.reason = around.outranked
        self._around = around
        # A stream to another site has many connections of its own.
        if isinstance(self.reading, Peer) and not self.reading.crossing and around.stripes:
            share = around.share_bytes_per_s if around.capped else math.inf
            if self._width.review(around.stripes, share, now):
                self._actions.append(events.Widen(self._width.connections))
        # Ranges that are asked for together all end late, and the sites below never make that time up.
        even = self.router.route.site_bytes_per_s / max(sum(map(bool, self._stripes.lacking_bytes)), 1)
        if self.reading == ORIGIN and 0 < even < FAST_BYTES_PER_S:
            self._actions.append(events.Pace(even, is_nominal=True))
            return
        # An agent that caps itself keeps the network's queues short anyway.
        if self.reading is None or around.capped:
            return
        if self.reading != ORIGIN:
            share = self._share.from_peer(around.stripes, now)
        elif any(isinstance(choice, Peer) for choice in around.choices):
            share = self._share.from_origin(around.stripes, around.packed_share)
        else:
            share = math.inf
        self._actions.append(events.Pace(share))

    def _received(self, event: events.Received, now: float) -> None:
        source = self.reading
        assert source is not None
        event.waited_s = min(event.waited_s, LONGEST_WAIT_S)
        # The peer's own figure, which no hash covers.
        event.starved_s = event.starved_s if 0 <= event.starved_s < HOPELESS_S else 0.0
        pieces = self._requests.settle(event.kept, now)
        self._has_part_of_piece = bool(event.arrived_bytes) and not (event.kept or event.keepalive)
        plain_bytes = sum(piece.size for piece in pieces)
        self.meter.add(now, event.wire_bytes, plain_bytes, event.starved_s, event.busy_s)
        if pieces:
            self._share.kept(event.forwarded, now)
            chunks = sum(piece.chunk != CHUNK_LIST for piece in pieces)
            self.chunks_kept += chunks
            if chunks:
                name = source.name if isinstance(source, Peer) else source
                before, first_at, _ = self.arrivals.get(name, (0, now, now))
                self.arrivals[name] = before + chunks, first_at, now
            self._advanced_at, self.reason, self.last_fault = now, None, None
            if isinstance(source, Peer):
                self.router.fed(source, now)
                self._origin_wrongs *= not chunks
            elif chunks:
                self.router.origin_failures = self._origin_wrongs = 0
        if event.wrong:
            self._reject(source, now)
        elif not isinstance(source, Peer) or self._is_worth_waiting_for(source, event, now):
            self._judge_pace(source, event, now)

    def _is_worth_waiting_for(self, peer: Peer, event: events.Received, now: float) -> bool:
        """Whether to stay with a peer that has nothing to send. If not, this also gives the peer up."""
        self._quiet_s = 0.0 if event.arrived_bytes else self._quiet_s + event.waited_s
        if self._quiet_s and self._quiet_s >= self.router.timeout_s(now):
            self.router.gave_nothing(peer, now)
            self._leave_peer(Fault.SILENT, "timed out", now)
        elif peer.crossing and event.keepalive and (reason := _from_the_origin(event.keepalive)):
            self._leave_relay(reason, now)
        elif keepalive := event.keepalive:
            self.reason = keepalive.reason or (None if keepalive.advancing else self._origins_trouble)
            self._source_is_slow = keepalive.slow
            if keepalive.advancing:
                self._advanced_at = now
            if not self.router.heard(peer, keepalive, now):
                problem = "it has no such file" if keepalive.absent else "it is not ahead"
                self._leave_peer(Fault.NOT_AHEAD, problem, now)
        return self.reading is not None

    def _judge_pace(self, source: SourceId, event: events.Received, now: float) -> None:
        """Gives up a source that is far too slow.

        Time that it spends waiting for its own source is excused, so the machine next to the slow one acts
        first.
        """
        required = max(self._around.share_bytes_per_s * TOO_SLOW, 1.0)
        self._disk_lag.add(event.wire_bytes, event.disk_s, 0.0, required)
        lacking_bytes = max(self._stripes.lacking_bytes[self._stripe], self._requests.asked_bytes)
        required = max(required, self.router.rate_to_beat(source), self._rate_of_sole_source(lacking_bytes))
        lag = self._source_lag
        # The bytes of a keepalive are not progress.
        arrived_bytes = event.wire_bytes if event.keepalive else event.arrived_bytes
        lag.add(arrived_bytes, event.waited_s, 0.0 if self._source_is_slow else event.starved_s, required)
        # A source that has not been judged yet gets the least patience, so that a long list of slow sources
        # is soon gone through.
        patience_s = PATIENCE_S * (2 ** min(self._slow_verdicts, 4) if self.router.is_slow(source) else 1)
        if self._slow_verdicts and lag.on_time_s > PATIENCE_S:
            self._slow_verdicts = self._own_slow_verdicts = 0
            self._hopeless_s = 0.0
            self.router.found_fast(source)
        # One that seems nearly done gets that time, but once: its rate is an average, and it may have slowed.
        elif lag.behind_s > patience_s + PATIENCE_S * (lacking_bytes <= lag.bytes_per_s * PATIENCE_S):
            self._found_slow(source, lag, now)

    def _rate_of_sole_source(self, lacking_bytes: int) -> float:
        around = self._around
        if self._stripe or around.capped or self.router.has_judged or self.reading == ORIGIN:
            return 0.0
        return lacking_bytes / SOLE_SOURCE_S if {*around.choices} <= {self.reading} else 0.0

    def _found_slow(self, source: SourceId, lag: Lag, now: float) -> None:
        # The fault may as well be this machine's own link.
        problem = f"{source.name if isinstance(source, Peer) else 'the origin'}: "
        rate = f"only {lag.bytes_per_s / 1000:,.1f} kB/s came from it"
        problem += rate if lag.bytes else f"nothing came from it for {lag.span_s:.0f} s"
        was_slow = self.router.is_slow(source)
        delivers = self.chunks_kept > self._kept_at_verdict or lag.bytes_per_s >= HOPELESS_BYTES_PER_S
        self.router.found_slow(source, lag.bytes_per_s, now - lag.span_s, now)
        if isinstance(source, Peer) and not lag.bytes:
            self.router.gave_nothing(source, now)
        self._slow_verdicts += 1
        # A slow origin says nothing of this machine, and its peers would only crowd the origin.
        if isinstance(source, Peer):
            self._own_slow_verdicts = 0 if self._source_is_slow else self._own_slow_verdicts + 1
        self._kept_at_verdict, self._source_lag = self.chunks_kept, Lag()
        if lag.bytes:
            self._hopeless_s = (
                self._hopeless_s + lag.span_s if lag.bytes_per_s < HOPELESS_BYTES_PER_S else 0.0
            )
        # With no better source, a new connection to the same one may still cure it. Once that has been tried,
        # it would only waste what is on its way.
        if not (was_slow and delivers and self.router.choose(now) == source):
            self._close(problem)
        if self._hopeless_s > HOPELESS_S:
            self._actions.append(
                events.Fail(
                    Reason(Code.STALLED, f"every source is too slow; the last was {problem}", "slow_source")
                )
            )

    def _reject(self, source: SourceId, now: float) -> None:
        piece = self._requests.asked[0]
        path = piece.file.entry.path
        if isinstance(source, Peer):
            self._leave_peer(Fault.WRONG_BYTES, f"it sent wrong bytes for {path}", now)
            self._actions.append(events.Complain(source, piece, self._connect_timeout_s(now)))
        else:
            message = f"{path} has changed at the origin; publish the version again to repair it"
            self._leave_origin(Reason(Code.ORIGIN_CHANGED, message), now)
            if self._origin_wrongs == 1:
                # A mirror may have sent it. The next read is checked store by store, and gives the cause.
                self.reason = None

    def _leave_peer(self, fault: Fault, problem: str, now: float) -> None:
        peer = self.reading
        assert isinstance(peer, Peer)
        self.router.back_off(peer, fault, problem, now)
        self._close(f"{peer.name} at {peer.address}: {problem}")

    def _leave_relay(self, reason: Reason, now: float) -> None:
        """The gateway that reads the origin for this guest has failed there."""
        asked = self._requests.asked
        path = asked[0].file.entry.path if asked else "a file"
        self._leave_peer(Fault.NOT_AHEAD, reason.message, now)
        self.router.hasten_retries(now)
        self.reason = Reason(reason.code, reason.message)
        if reason.cause == LOST_AT_ORIGIN:
            message = f"{path} is lost or has changed at the origin; publish the version again to repair it"
            self._count_wrong(Reason(Code.ORIGIN_CHANGED, message), now)

    def _count_wrong(self, reason: Reason, now: float) -> None:
        """Bytes can be damaged on the way, and a peer that failed may be back."""
        self._first_wrong_at = self._first_wrong_at if self._origin_wrongs else now
        self._origin_wrongs += 1
        lacked_bytes, self._lacked_bytes = self._lacked_bytes, sum(self._stripes.lacking_bytes)
        own_peers = {peer.name for peer in self.router.route.peers + self.router.route.last_resort}
        if self._lacked_bytes < lacked_bytes and any(
            each.source in own_peers for each in self._around.stripes
        ):
            # A crowded holder feeds the stripes one after another.
            self._first_wrong_at = now
        has_waited = now >= max(self._first_wrong_at, self._advanced_at) + HOLDER_WAIT_S
        if self._origin_wrongs >= ORIGIN_TRIES and (has_waited or not self.router.may_have_holder(now)):
            self._actions.append(events.Fail(reason))

    def _leave_origin(self, reason: Reason, now: float) -> None:
        self._close()
        self.reason = reason
        if reason.code != Code.ORIGIN_UNAVAILABLE:
            self.router.hasten_retries(now)
            self._count_wrong(reason, now)
        self.router.origin_failed(now)
        back_off_s = min(IDLE_S * 2 ** min(self.router.origin_failures, 8), MAX_ORIGIN_BACK_OFF_S)
        self._paused_until = now + back_off_s * self._rng.uniform(0.5, 1)

    def _close(self, problem: str | None = None) -> None:
        if isinstance(self.reading, Peer):
            self.router.upstream = ()
            if self.reason != self._around.outranked:
                self.reason = self._origins_trouble
        self.reading, self.last_fault = None, problem or self.last_fault
        self._has_part_of_piece = self.winding_down = False
        self._requests.give_back_all()
        self.meter.reset()
        self._actions = deque(action for action in self._actions if not isinstance(action, events.Pace))
        self._actions.append(events.Close(problem))
