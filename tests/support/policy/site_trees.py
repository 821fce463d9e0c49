"""A fluid model of a burst among sites, which follows the planner's feeds and reports back to it."""

from collections import Counter
from dataclasses import dataclass

from weightline.policy.sites.trees import SiteTrees
from weightline.records.crossings import Need, Offer, Outlet
from weightline.records.plans import StripeState
from weightline.records.sites import ORIGIN

STEP_S = 0.5
SIZE = 600_000_000
STRIPES = 4


@dataclass
class Place:
    name: str
    intake: float
    output: float
    said: int
    offer: Offer
    guest: bool
    lacking: list[float]
    began_at: float
    feeds: tuple[StripeState, ...] = ()
    done_at: float | None = None

    @property
    def floors(self) -> float:
        return (self.done_at - self.began_at) * self.intake / SIZE


class World:
    """A link is shared evenly by its feeds, and no site gets ahead of its source."""

    def __init__(self, origin_bytes_per_s: float = 1e12) -> None:
        self.trees = SiteTrees(STRIPES)
        self.places: dict[str, Place] = {}
        self.holders: dict[str, Offer] = {}
        self.origin_bytes_per_s = origin_bytes_per_s
        self.sent = Counter[str]()
        """In copies."""
        self.now = 0.0

    def add(
        self,
        rate: float,
        *,
        says: float | None = None,
        output: float | None = None,
        region: str = "",
        gateways: int = 2,
        guest: bool = False,
        holds: bool = False,
    ) -> Place:
        name, said = f"s{len(self.sent)}", int(rate if says is None else says)
        self.sent[name] = 0
        offer = Offer(region, tuple(Outlet(name, f"g{i}", f"h:{i}") for i in range(gateways)), said)
        lacking = [0 if holds else SIZE / STRIPES] * STRIPES
        self.places[name] = Place(name, rate, output or rate, said, offer, guest, lacking, self.now)
        if holds:
            self.holders[name] = offer
        return self.places[name]

    def remove(self, place: Place) -> None:
        del self.places[place.name]
        self.holders.pop(place.name, None)
        self.trees.leave(place.name)

    def plan(self) -> dict[tuple[str, int], str]:
        """Returns the source of each stripe that is lacking."""
        for place in self.places.values():
            if place.name not in self.holders:
                feeds = place.feeds or tuple(StripeState(round(each)) for each in place.lacking)
                self.trees.hear(place.name, Need(SIZE, feeds, place.offer, place.said, place.guest), self.now)
        self.trees.plan(self.holders, self.now)
        sources = {}
        for name, feeds in self.trees.feeds.items():
            for stripe, feed in enumerate(feeds):
                outlets = feed.sources or (() if self.origin_bytes_per_s else feed.last_resort)
                if name in self.places and self.places[name].lacking[stripe]:
                    sources[name, stripe] = outlets[0].site if outlets else ORIGIN
        return sources

    def step(self) -> None:
        sources = self.plan()
        loads, active = Counter(sources.values()), Counter(name for name, _ in sources)
        wanted = {(name, stripe): self.places[name].intake / active[name] for name, stripe in sources}
        left = {name: place.output for name, place in self.places.items()} | {ORIGIN: self.origin_bytes_per_s}
        for edge in sorted(sources, key=wanted.get):
            wanted[edge] = min(wanted[edge], left[sources[edge]] / loads[sources[edge]])
            left[sources[edge]] -= wanted[edge]
            loads[sources[edge]] -= 1
        feeds = {name: [StripeState(0)] * STRIPES for name in self.places}
        for name, stripe in sorted(sources, key=lambda edge: depth(sources, *edge)):
            place, parent = self.places[name], self.places.get(sources[name, stripe])
            before, rate = place.lacking[stripe], wanted[name, stripe]
            after = min(before, max(round(before - rate * STEP_S), parent.lacking[stripe] if parent else 0))
            place.lacking[stripe], got = after, (before - after) / STEP_S
            feeds[name][stripe] = StripeState(
                round(after), parent and parent.name, round(got), 1 - got / rate, 0.8
            )
            self.sent[sources[name, stripe]] += (before - after) / SIZE
        self.now += STEP_S
        for place in self.places.values():
            place.feeds = tuple(feeds[place.name])
            if place.done_at is None and not any(place.lacking):
                place.done_at = self.now

    def run(self, seconds: float = 10_000) -> None:
        until = self.now + seconds
        while self.now < until and any(place.done_at is None for place in self.places.values()):
            self.step()


def depth(sources: dict[tuple[str, int], str], name: str, stripe: int) -> int:
    seen = [name]
    while (name := sources[name, stripe], stripe) in sources:
        assert name not in seen, f"a loop: {seen}"
        seen.append(name)
    return len(seen)
