"""One stripe's state machine, with sources that send at given rates in simulated time."""

import math
from collections import Counter
from collections.abc import Callable
from pathlib import Path
from random import Random

from weightline.records.manifests import FileEntry, Manifest
from weightline.records.plans import Peer, Route
from weightline.records.reasons import Reason
from weightline.transfer import stripe_events as events
from weightline.transfer.files import ArrivingFile
from weightline.transfer.routing import Fault, SourceId
from weightline.transfer.stripe_machine import StripeMachine
from weightline.transfer.stripes import Stripes
from weightline.transfer.wire import KEEPALIVE_S, Keepalive

CHUNK = 1 << 20
LINK = 100 * CHUNK
A, B, C = PEERS = [Peer(name, "r", f"{name}:1") for name in "abc"]
WALLED = None
Rate = float | Callable[[float], float | None] | None


class World:
    """Each source sends at a rate, which may depend on the time."""

    def __init__(
        self, route: Route, rates: dict[SourceId, Rate], chunks: int = 2000, link: float = LINK
    ) -> None:
        entry = FileEntry("w", chunks * CHUNK, "", CHUNK, "d")
        self.file = ArrivingFile(entry, Path("w"), lambda *_: Keepalive())
        self.file.chunk_list = b""
        self.stripes = Stripes(Manifest(1, "m:1", (entry,)), {"d": self.file}, 1)
        self.machine = StripeMachine("me", self.stripes, 0, route, Random(0), 0.0)
        self.rates, self.link = rates, link
        self.keepalives: dict[SourceId, Keepalive] = {}
        """A source named here is slow because it waits for chunks itself, and says so."""
        self.disk_bytes_per_s = math.inf
        self.now = self._partial = 0.0
        self.sent, self.opened = Counter[SourceId](), list[tuple[float, SourceId]]()
        self.failure: Reason | None = None
        self._probes: list[tuple[float, events.Probed]] = []

    def run(self, until_s: float = 3600.0) -> float:
        machine = self.machine
        while self.stripes.lacking_bytes[0] and self.now < until_s and not self.failure:
            for probe in [each for each in self._probes if each[0] <= self.now]:
                self._probes.remove(probe)
                machine.handle(probe[1], self.now)
            machine.handle(events.Observed([machine.state(self.now)], [machine.choice], self.link), self.now)
            while isinstance(action := machine.next_action(lambda _: 0, self.now), events.Pace):
                pass
            if outcome := self._perform(action):
                machine.handle(outcome, self.now)
        return self.now

    def _rate(self, source: SourceId) -> float | None:
        rate = self.rates[source]
        return rate(self.now) if callable(rate) else rate

    def _perform(self, action: events.Action) -> events.Event | None:
        timed_out = events.PeerFailed(Fault.UNREACHABLE, "connecting timed out")
        match action:
            case events.Wait(seconds):
                self.now += seconds
            case events.Open(source, timeout_s):
                self.opened.append((self.now, source))
                self._partial = 0
                self.now += timeout_s if self._rate(source) is WALLED else 0.001
                return timed_out if self._rate(source) is WALLED else events.Opened()
            case events.Probe(peer, timeout_s):
                walled = self._rate(peer) is WALLED
                self._probes.append(
                    (self.now + timeout_s * walled, events.Probed(peer, timed_out if walled else None))
                )
            case events.Read():
                return self._read(action)
            case events.Fail(reason):
                self.failure = reason
        return None

    def _read(self, action: events.Read) -> events.Received:
        source, piece = self.machine.reading, action.asked[0]
        rate, keepalive = self._rate(source) or 0, self.keepalives.get(source)
        if self._partial + rate * KEEPALIVE_S < CHUNK:
            self.now += KEEPALIVE_S
            self._partial += rate * KEEPALIVE_S
            if keepalive:
                return events.Received(
                    arrived_bytes=50, waited_s=KEEPALIVE_S, starved_s=KEEPALIVE_S, keepalive=keepalive
                )
            return events.Received(arrived_bytes=round(rate * KEEPALIVE_S), waited_s=KEEPALIVE_S)
        rest, self._partial = CHUNK - self._partial, 0
        waited_s, disk_s = rest / rate, CHUNK / self.disk_bytes_per_s
        self.now += waited_s + disk_s
        assert self.stripes.hold(self.file, piece.chunk), "a chunk was asked for twice"
        self.sent[source] += 1
        arrived, starved_s = (CHUNK, waited_s) if keepalive else (round(rest), 0.0)
        return events.Received([True], False, CHUNK, arrived, waited_s, starved_s, disk_s)


def from_time(at_s: float, before: float | None, after: float | None) -> Rate:
    return lambda now: before if now < at_s else after
