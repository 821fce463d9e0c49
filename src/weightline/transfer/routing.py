"""Choosing one stripe's source from its route, with no help from the planner. Pure."""

import math
from collections import defaultdict
from dataclasses import dataclass
from enum import Enum, auto
from typing import Literal

from weightline.records.plans import Crossing, Peer, Route, site_of
from weightline.records.reasons import Code
from weightline.transfer.wire import Keepalive

SILENCE_S = 1.2
"""A source that says nothing for this long, which is five keepalives, is given up."""
LATE_PLAN_S = 1.5
"""A source may hear of the plan this much later than we did."""
STARVED_S = 8.0
DOUBT_S = 2.0
WAY_OUT_AFTER_S = 5.0
"""A machine that has no origin turns to its last resorts once its peers have given nothing for so long."""
MAX_BACK_OFF_S = 60.0
MAX_PROBE_PAUSE_S = 5.0
MAX_UPSTREAM = 128
BLIND_TRIES = 2
"""After so many failed connections in a row, the other peers are probed all at once instead of in turn."""
PROBE_GRACE_S = 0.5
"""Those probes have this long before the origin is read."""
SHUN_S = 4.0
"""After BLIND_TRIES peers in a row have connected and sent nothing, a sound origin is preferred this long.

It doubles with each further one. A network that drops large packets passes every handshake and probe.
"""
CLEARLY_FASTER = 2.0
SLOW_MEMORY_S = 60.0

ORIGIN: Literal["origin"] = "origin"
SourceId = Peer | Literal["origin"]
Choice = SourceId | None
_MUTE = "it takes connections, but no data comes through"


class Fault(Enum):
    UNREACHABLE = auto()
    """Its address leads nowhere, or to somebody else."""
    BROKEN = auto()
    SILENT = auto()
    NOT_AHEAD = auto()
    WRONG_BYTES = auto()


_FIRST_BACK_OFF_S = {
    Fault.UNREACHABLE: 2.0,
    Fault.BROKEN: 2.0,
    Fault.SILENT: 4.0,
    Fault.NOT_AHEAD: 1.5,
    Fault.WRONG_BYTES: MAX_BACK_OFF_S,
}
_CONNECTION_FAULTS = (Fault.UNREACHABLE, Fault.BROKEN, Fault.SILENT)


@dataclass(slots=True)
class _History:
    """What has gone wrong with one peer since it last delivered."""

    faults: int = 0
    retry_at: float = -math.inf
    silent: bool = False
    answers: bool | None = None
    """Whether the last connection or probe worked, if there was one."""
    probing: bool = False
    mute: bool = False
    """It takes connections, and counts as unreachable all the same."""


def _as_known_here(machine: str, crossing: Crossing | None) -> str:
    """Sites name their machines as they like, so a name that comes from another one gets its site."""
    if crossing is None:
        return machine
    return machine.removeprefix(f"{crossing.home}/") if site_of(machine) else f"{crossing.site}/{machine}"


class Router:
    """Prefers the planned peer, then its stand-ins, then the origin, and then the least slow of the slow.

    A peer whose connection failed is used again only once a probe has reached it, so retries never hold up
    a source that works.
    """

    def __init__(self, machine: str, route: Route, now: float) -> None:
        self.route = route
        self.upstream: tuple[str, ...] = ()
        self.origin_failures = 0
        self.has_judged = False
        """Whether it has ever found a source too slow."""
        self.unreachable: dict[Peer, tuple[float, str]] = {}
        """The peers that could not be reached, with when it last tried and what went wrong.

        It is replaced and never changed, since other threads read it.
        """
        self._machine = machine
        self._planned_at = self._fed_at = self._explained_at = now
        self._history: defaultdict[Peer, _History] = defaultdict(_History)
        self._slow: dict[SourceId, tuple[float, float]] = {}
        """The rate at which each was found too slow, and when."""
        self._silences: list[float] = []
        self._failed_tries = self._loops = 0
        self._doubt_until = self._probing_until = self._shun_until = -math.inf
        self._empty_tries = 0
        self._was_fed = self._needs_way_out = False

    def steer(self, route: Route, now: float) -> None:
        if route.peers[:1] != self.route.peers[:1]:
            self._planned_at = now
            self._slow.pop(route.peers[0] if route.peers else ORIGIN, None)
            for peer in route.peers[:1]:
                self._history[peer].silent = False
        if not self.route.peers:
            self._fed_at = now
            if route.peers:
                self.origin_failures = 0
        self.route = route

    def choose(self, now: float) -> Choice:
        """The source to use, or None to wait.

        A moment without a source must not send a whole burst to the origin.
        """
        if math.isinf(self.route.origin_after_s) and now >= self._fed_at + WAY_OUT_AFTER_S:
            self._needs_way_out = True
        if now < self._doubt_until:
            return ORIGIN
        rationed_until = max(self._fed_at + self.route.origin_after_s, self._probing_until)
        if rationed_until <= now < self._shun_until and not (self.origin_failures or ORIGIN in self._slow):
            return ORIGIN
        silent = None
        slow: list[SourceId] = []
        for peer in self._peers():
            history = self._history[peer]
            unproven = history.answers is None and self._failed_tries >= BLIND_TRIES
            if now < history.retry_at or history.answers is False or unproven:
                continue
            if peer in self._slow:
                slow.append(peer)
            elif history.silent:
                silent = silent or peer
            else:
                return peer
        if silent:
            return silent
        if now >= rationed_until:
            if ORIGIN not in self._slow:
                return ORIGIN
            slow.append(ORIGIN)
        return max(slow, key=self._merit, default=None)

    def next_probe(self, choice: Choice, now: float) -> Peer | None:
        """A peer that would be preferred to `choice` if it were known to answer."""
        for peer in self._peers():
            if peer == choice and peer not in self._slow:
                break
            history = self._history[peer]
            in_doubt = self._failed_tries >= BLIND_TRIES if history.answers is None else not history.answers
            if in_doubt and not history.probing and now >= history.retry_at:
                history.probing = True
                return peer
        return None

    def timeout_s(self, now: float) -> float:
        """How long a source may be silent.

        It doubles with each recent silence, since a run of them suggests that this machine is overloaded.
        """
        self._silences = [at for at in self._silences if at > now - MAX_BACK_OFF_S]
        return SILENCE_S * (1 << min(len(self._silences), 4))

    def may_have_holder(self, now: float) -> bool:
        """Whether some peer may still give what the origin has lost, even one that the plan has dropped."""
        return now >= self._doubt_until and bool(self.route.peers or self.route.last_resort or self._was_fed)

    def gave_nothing(self, peer: Peer, now: float) -> None:
        """A peer took the connection, and is now given up for sending nothing."""
        self._empty_tries += 1
        if self._empty_tries >= BLIND_TRIES:
            self._shun_until = now + min(SHUN_S * 2 ** min(self._empty_tries - 1, 8), MAX_BACK_OFF_S)
            self._history[peer].mute = True
            self.unreachable = self.unreachable | {peer: (now, _MUTE)}

    def is_slow(self, source: SourceId) -> bool:
        return source in self._slow

    def rate_to_beat(self, source: SourceId) -> float:
        """What a stand-in must deliver to be worth keeping, if the planned source was left for being slow."""
        planned = self._planned()
        return self._merit(planned) if source != planned and planned in self._slow else 0.0

    def connected(self, peer: Peer, now: float) -> None:
        self._explained_at = now
        self._loops = 0
        self.upstream = (peer.name,)
        self._reached(peer)

    def fed(self, peer: Peer, now: float) -> None:
        if peer not in self._slow:
            self._fed_at = now
        history = self._history[peer]
        history.faults, history.silent, history.mute = 0, False, False
        self._failed_tries = self._empty_tries = 0
        self._was_fed, self._shun_until = True, -math.inf
        self.connected(peer, now)

    def heard(self, peer: Peer, keepalive: Keepalive, now: float) -> bool:
        """Whether the peer is still worth waiting for."""
        # A loop must be seen more than once, since the path may date from the previous plan.
        above = [_as_known_here(name, peer.crossing) for name in keepalive.upstream]
        self._loops = self._loops + 1 if self._machine in above else 0
        self.upstream = (peer.name, *above[:MAX_UPSTREAM])
        if (keepalive.reason or keepalive.advancing) and not self._loops:
            self._explained_at = now
            if peer not in self._slow:
                self._fed_at = now
        if keepalive.reason and keepalive.reason.code == Code.ORIGIN_CHANGED:
            # Each machine checks for itself, all at once, so one faulty reader cannot fail a whole burst.
            self._doubt_until = now + DOUBT_S
        if keepalive.absent and now > self._planned_at + LATE_PLAN_S:
            return False
        return self._loops < 3 and now < self._explained_at + STARVED_S

    def back_off(self, peer: Peer, fault: Fault, problem: str, now: float) -> None:
        """Leaves the peer alone for a time that doubles with each repeat."""
        history = self._history[peer]
        history.retry_at = now + min(_FIRST_BACK_OFF_S[fault] * 2 ** min(history.faults, 8), MAX_BACK_OFF_S)
        history.faults += 1
        if fault is Fault.SILENT:
            history.silent = True
            self._silences.append(now)
        if fault in _CONNECTION_FAULTS:
            self._not_reached(peer, fault, problem, now)
            self._failed_tries += 1
            if self._failed_tries == BLIND_TRIES:
                self._probing_until = now + PROBE_GRACE_S

    def hasten_retries(self, now: float) -> None:
        """The origin has lost a file, so only a peer can help, and the fetch will not wait for long."""
        for history in self._history.values():
            history.retry_at = min(history.retry_at, now + MAX_PROBE_PAUSE_S)

    def probed(self, peer: Peer, fault: Fault | None, problem: str, now: float) -> None:
        history = self._history[peer]
        history.probing = False
        if fault is None:
            self._reached(peer)
        else:
            history.retry_at = now + min(1.0 + history.faults, MAX_PROBE_PAUSE_S)
            self._not_reached(peer, fault, problem, now)

    def found_slow(self, source: SourceId, bytes_per_s: float, since: float, now: float) -> None:
        """Records that a source is too slow.

        Old verdicts expire only here, so that a stripe never leaves a working source to try a slow one again.
        """
        self._slow = {each: found for each, found in self._slow.items() if found[1] > now - SLOW_MEMORY_S}
        self._slow[source], self.has_judged = (bytes_per_s, now), True
        self._fed_at = min(self._fed_at, since)

    def found_fast(self, source: SourceId) -> None:
        self._slow.pop(source, None)

    def origin_failed(self, now: float) -> None:
        self.origin_failures += 1
        if self._slow:  # A slow peer is better than this.
            self._slow[ORIGIN] = 0.0, now

    def _peers(self) -> tuple[Peer, ...]:
        origin_is_poor = self.origin_failures or ORIGIN in self._slow or self._needs_way_out
        return self.route.peers + self.route.last_resort if origin_is_poor else self.route.peers

    def _planned(self) -> SourceId:
        return self.route.peers[0] if self.route.peers else ORIGIN

    def _merit(self, source: SourceId) -> float:
        return self._slow[source][0] * (CLEARLY_FASTER if source == self._planned() else 1)

    def _reached(self, peer: Peer) -> None:
        self._history[peer].answers = True
        if peer in self.unreachable and not self._history[peer].mute:
            self.unreachable = {each: problem for each, problem in self.unreachable.items() if each != peer}

    def _not_reached(self, peer: Peer, fault: Fault, problem: str, now: float) -> None:
        history = self._history[peer]
        # A single silence may only mean that the peer is busy.
        if fault is Fault.UNREACHABLE or (fault is Fault.SILENT and history.answers is False):
            self.unreachable = self.unreachable | {peer: (now, problem)}
        history.answers = False
