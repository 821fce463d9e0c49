"""Shares the idle GPUs out among deployments, if they would keep more standbys than there is room for.

journal/standby-shares.md has the figures behind the numbers here.
"""

import heapq
import math
from collections import Counter
from collections.abc import Callable, Collection, Iterable, Iterator
from typing import NamedTuple

from weightline.policy.planner.caching.demand import Histories
from weightline.policy.planner.index.fleet import Fleet
from weightline.policy.planner.index.masks import Mask, without
from weightline.policy.planner.placement.filters import Need
from weightline.policy.planner.placement.needs import Needs
from weightline.records.starts import Start, StartSpec, State

PERIOD_S = 30.0
"""Shares last this long, unless the number of free GPUs changes by `_LARGE_CHANGE`."""
_PAUSE_S = 120.0
"""While GPUs are short, a version whose standby has given way gets no new one for so long."""
_LARGE_CHANGE = 0.25
_LAUNCH_SHARE = 0.55
_FEW_GPUS = 64
"""Only this share of the free GPUs, or so many, go to new standbys. Most starts then find idle ones."""
_INCUMBENCY = 3.0
"""A standby is given up only for one that is worth this many times as much."""
_LEAST_RATE = 0.02
"""In starts an hour. A version that has never been started may yet be."""

_Pool = tuple[Mask, int]
"""Some machines' free GPUs, in pieces of at least that width."""


class Claim(NamedTuple):
    name: str
    spec: StartSpec
    limit: int
    standbys: Collection[Start]

    @property
    def held(self) -> list[Start]:
        return [each for each in self.standbys if each.state is not State.STOPPING]


class _Bid(NamedTuple):
    claim: Claim
    held: int
    uncharged: int
    """Those of `held` whose GPUs are not free: they drain, or a new leader has yet to hear their machines."""
    worth: float
    gpus: int
    pools: list[_Pool]

    def rank(self, count: int) -> float:
        """Of one more standby. Each is needed far less often than the one before."""
        return -self.worth * (_INCUMBENCY if count < self.held else 1) / (count + 1) ** 2


class Sharing:
    """Gives each next standby to the deployment for which its GPUs would serve the most starts."""

    def __init__(self, fleet: Fleet, needs: Needs, histories: Histories | None) -> None:
        """Without `histories`, every deployment has an equal share."""
        self._fleet, self._needs, self._histories = fleet, needs, histories
        self._withheld: dict[str, tuple[int, set[str]]] = {}
        """The shares that are below their limits, each with the standbys that it has taken into account."""
        self._divided_at = self._looked_at = -math.inf
        self._free_gpus = 0
        self._gave_way_at: dict[str, float] = {}

    def share(self, claim: Claim, claims: Callable[[], Iterable[Claim]], now: float) -> int:
        """Until the next division, a new deployment may have what is idle, and any may keep more replicas."""
        if abs(now - self._looked_at) >= 1:
            self._looked_at, free = now, self._fleet.slots(self._fleet.usable, 1)
            has_changed = abs(free - self._free_gpus) > _LARGE_CHANGE * max(free, self._free_gpus)
            if has_changed or abs(now - self._divided_at) >= PERIOD_S:
                self._divided_at, self._free_gpus = now, free
                self._withheld = dict(self._divide(list(self._bids(claims(), now))))
                self._gave_way_at = {v: at for v, at in self._gave_way_at.items() if self.pauses(v, now)}
        if claim.name not in self._withheld:
            return claim.limit
        (count, known), held = self._withheld[claim.name], claim.held
        has_more = len(held) > count and any(each.name not in known for each in held)
        return min(claim.limit, len(held) if has_more else count)

    def gave_way(self, version: str, now: float) -> None:
        self._gave_way_at[version] = now

    def pauses(self, version: str, now: float) -> bool:
        """The burst that took the last standby's GPUs would most likely take the next one's too."""
        return bool(self._withheld) and 0 <= now - self._gave_way_at.get(version, -math.inf) < _PAUSE_S

    def _bids(self, claims: Iterable[Claim], now: float) -> Iterator[_Bid]:
        fleet = self._fleet
        needs = [(c, need) for c in claims if isinstance(need := self._needs.of(c.spec), Need) and need.gpus]
        widths = {need.gpus for _, need in needs}
        for claim, need in needs:
            held = claim.held
            uncharged = sum(
                bool(s.stands_down or without(fleet.mask(s.machines), fleet.usable)) for s in held
            )
            gpus, worth = need.gpus * (claim.spec.machines or 1), 1.0
            if self._histories:
                history = self._histories.of.get(need.version)
                worth = (_LEAST_RATE + (history.steady_rate(now) if history else 0.0)) / gpus
            pools = [(m, w) for m in {need.possible, fleet.registered} for w in widths if w <= need.gpus]
            yield _Bid(claim, len(held), uncharged, worth, gpus, pools)

    def _divide(self, bids: list[_Bid]) -> Iterator[tuple[str, tuple[int, set[str]]]]:
        asked, taken = Counter[_Pool](), Counter[_Pool]()
        for bid in bids:
            for pool in bid.pools:
                asked[pool] += bid.gpus * max(0, bid.claim.limit - bid.uncharged)
        rooms = {(machines, width): width * self._fleet.slots(machines, width) for machines, width in asked}
        short = {pool: room for pool, room in rooms.items() if asked[pool] > room}
        for_new = {pool: max(_LAUNCH_SHARE * room, min(room, _FEW_GPUS)) for pool, room in short.items()}
        line = sorted((bid.rank(bid.uncharged), i, bid.uncharged) for i, bid in enumerate(bids) if short)
        while line:
            _, index, count = heapq.heappop(line)
            if count >= (bid := bids[index]).claim.limit:
                continue
            most = short if count < bid.held else for_new
            if any(taken[pool] + bid.gpus > most.get(pool, math.inf) for pool in bid.pools):
                yield bid.claim.name, (count, {each.name for each in bid.claim.standbys})
                continue
            for pool in bid.pools:
                taken[pool] += bid.gpus
            heapq.heappush(line, (bid.rank(count + 1), index, count + 1))
