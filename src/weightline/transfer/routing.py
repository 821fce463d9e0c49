"""Choosing one stripe's source from its route, with no help from the planner. Pure."""

from enum import Enum
from typing import Literal

from weightline.records.plans import Peer, Route
from weightline.records.reasons import Code
from weightline.transfer.wire import Note

SILENCE_S = 1.2
"""Five missed notes."""
LATE_PLAN_S = 1.5
"""A source may hear of the plan this much later than we did."""
STARVED_S = 8.0
DOUBT_S = 2.0
MAX_SHUN_S = 60.0
MAX_UPSTREAM = 128

ORIGIN: Literal["origin"] = "origin"
Choice = Peer | Literal["origin"] | None


class Fault(Enum):
    """The value is how long a peer is first left alone for it. Each repeat doubles that."""

    UNREACHABLE = 2.0
    SILENT = 4.0
    NOT_AHEAD = 1.5
    WRONG_BYTES = MAX_SHUN_S


class Router:
    def __init__(self, machine: str, route: Route, now: float) -> None:
        self.route = route
        self.upstream: tuple[str, ...] = ()
        self.origin_failures = 0
        self._machine = machine
        self._planned_at = self._fed_at = self._explained_at = now
        self._shunned_until: dict[str, float] = {}
        self._silent: set[str] = set()
        self._silences: list[float] = []
        self._faults: dict[str, int] = {}
        self._loops = 0
        self._doubt_until = 0.0

    def steer(self, route: Route, now: float) -> None:
        if route.peers[:1] != self.route.peers[:1]:
            self._planned_at = now
            self._silent.difference_update(peer.name for peer in route.peers[:1])
        if not self.route.peers:
            self._fed_at = now
            if route.peers:
                self.origin_failures = 0
        self.route = route

    def choose(self, now: float) -> Choice:
        """None means wait: a moment without a source must not send a whole burst to the origin."""
        route = self.route
        if now < self._doubt_until:
            return ORIGIN
        silent = None
        for peer in route.peers or (route.last_resort if self.origin_failures else ()):
            if now >= self._shunned_until.get(peer.name, now):
                if peer.name not in self._silent:
                    return peer
                silent = silent or peer
        # Asking a silent peer again costs a timeout, so any other comes first.
        if silent:
            return silent
        return ORIGIN if now >= self._fed_at + route.origin_after_s else None

    def timeout_s(self, now: float) -> float:
        """It doubles with each recent silence: a run of them says more about this machine than its peers."""
        self._silences = [at for at in self._silences if at > now - MAX_SHUN_S]
        return SILENCE_S * (1 << min(len(self._silences), 4))

    def connected(self, peer: Peer, now: float) -> None:
        self._explained_at = now
        self._loops = 0
        self.upstream = (peer.name,)

    def fed(self, peer: Peer, now: float) -> None:
        self._fed_at = now
        self._faults.pop(peer.name, None)
        self._silent.discard(peer.name)
        self.connected(peer, now)

    def heard(self, peer: Peer, note: Note, now: float) -> bool:
        """Whether the peer is still worth waiting for."""
        # A loop must be seen more than once, since the path may date from the previous plan.
        self._loops = self._loops + 1 if self._machine in note.upstream else 0
        self.upstream = (peer.name, *note.upstream[:MAX_UPSTREAM])
        if (note.reason or note.advancing) and not self._loops:
            self._explained_at = self._fed_at = now
        if note.reason and note.reason.code == Code.ORIGIN_CHANGED:
            # Each machine sees for itself, all at once, so one faulty reader cannot fail a whole burst.
            self._doubt_until = now + DOUBT_S
        if note.absent and now > self._planned_at + LATE_PLAN_S:
            return False
        return self._loops < 3 and now < self._explained_at + STARVED_S

    def shun(self, peer: Peer, fault: Fault, now: float) -> None:
        if fault is Fault.SILENT:
            self._silent.add(peer.name)
            self._silences.append(now)
        repeats = self._faults.get(peer.name, 0)
        self._faults[peer.name] = repeats + 1
        self._shunned_until[peer.name] = now + min(fault.value * 2 ** min(repeats, 8), MAX_SHUN_S)
