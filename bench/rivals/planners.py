"""Two simple ways to plan a burst. Both move their bytes with the shipped transfer service."""

from collections.abc import Mapping

from weightline.policy.fanout import Receiver
from weightline.records.plans import FetchPlan, Peer, Route
from weightline.records.versions import Version

ORIGIN = "origin"
NEVER_S = 1e9
ORIGIN_LINKS = 4
"""The origin of every named burst, but for the largest models, is this many links wide."""
SETTLE_S = 2.0


class Planner:
    """A design says what each plan should be, and only the changes are sent."""

    def __init__(self, link_bytes_per_s: float | None, rack_bytes_per_s: float | None) -> None:
        self.link_bytes_per_s = link_bytes_per_s or 0.0
        self._sent: dict[tuple[str, str], object] = {}

    def design(
        self, version: Version, receivers: Mapping[str, Receiver], holders: Mapping[str, Peer], now: float
    ) -> Mapping[str, object]:
        raise NotImplementedError

    def plan(
        self, version: Version, receivers: Mapping[str, Receiver], holders: Mapping[str, Peer], now: float
    ) -> dict[str, object]:
        plans = self.design(version, receivers, holders, now)
        news = {name: plan for name, plan in plans.items() if self._sent.get((version.name, name)) != plan}
        self._sent.update(((version.name, name), plan) for name, plan in news.items())
        return news

    def slow(self, version_name: str) -> set[str]:
        return set()


class OriginOnly(Planner):
    """Every machine reads the origin."""

    def design(self, version, receivers, holders, now):
        return dict.fromkeys(receivers, FetchPlan())


class Doubling(Planner):
    """Only whole copies are passed on, each to one machine at a time, within its rack if possible."""

    def __init__(self, *arguments) -> None:
        super().__init__(*arguments)
        self._sources: dict[str, dict[str, tuple[str, float]]] = {}
        self._slow: set[str] = set()

    def design(self, version, receivers, holders, now):
        if version.name not in self._sources:  # After a failover, reports say who feeds whom.
            details = {name: each.work.detail for name, each in receivers.items() if each.work}
            self._sources[version.name] = {
                n: (d.sources[0], now) for n, d in details.items() if d and d.sources
            }
        sources = self._sources[version.name]
        for name, (source, _) in list(sources.items()):
            if name not in receivers or (source != ORIGIN and source not in holders):
                del sources[name]
        busy = {source for source, _ in sources.values()}
        free = [peer for name, peer in holders.items() if name not in busy and name not in self._slow]
        lagging = [
            n for n, (_, since) in sources.items() if now > since + SETTLE_S and self._lags(receivers[n])
        ]
        waiting = sorted(
            receivers.keys() - sources.keys(), key=lambda name: (not receivers[name].urgent, name)
        )
        for name in waiting + lagging:
            if free:
                source = min(free, key=lambda peer: peer.rack != receivers[name].peer.rack)
                free.remove(source)
                self._slow.add(sources.get(name, (ORIGIN,))[0])
                sources[name] = source.name, now
            elif name not in sources and self._origin_has_room(version.name):
                sources[name] = ORIGIN, now
        routes = {
            name: Route() if source == ORIGIN else Route((holders[source],), NEVER_S)
            for name, (source, _) in sources.items()
        }
        return {name: FetchPlan((routes.get(name, Route((), NEVER_S)),)) for name in receivers}

    def _lags(self, receiver: Receiver) -> bool:
        return receiver.work is not None and receiver.work.bytes_per_s < self.link_bytes_per_s / 2

    def _origin_has_room(self, version_name: str) -> bool:
        readers = {v: [s for s, _ in each.values()].count(ORIGIN) for v, each in self._sources.items()}
        return readers[version_name] < -(-ORIGIN_LINKS // len(readers))
