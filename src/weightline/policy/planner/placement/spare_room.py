"""Where replicas would go if they had to be replaced. It books nothing, but counts no GPU twice.

A machine that has the copy only on its disk is told to read it.
"""

from collections import Counter, defaultdict
from collections.abc import Callable, Iterator, Mapping, Sequence
from functools import reduce
from operator import and_, or_
from typing import NamedTuple

from msgspec.structs import replace

from weightline.policy.planner.caching.warmer import Warmer
from weightline.policy.planner.index.entities import MachineEntry
from weightline.policy.planner.index.masks import Mask, without
from weightline.policy.planner.placement.filters import Need
from weightline.policy.planner.placement.placer import Placer
from weightline.records.reasons import Reason
from weightline.records.starts import Start, StartSpec, State

CHOICES_A_CALL = 200


class Wish(NamedTuple):
    replica: Start
    """With the spec of its replacement."""
    may_fetch: bool


class SpareRoom:
    """Lasts for one call."""

    def __init__(
        self, warmer: Warmer, placer: Placer, need_of: Callable[[StartSpec, str | None], Need | Reason]
    ) -> None:
        self._warmer, self._index, self._fleet = warmer, warmer.index, warmer.index.fleet
        self._placer, self._need_of = placer, need_of
        self._taken: Counter[MachineEntry] = Counter()
        self._left_with: defaultdict[int, Mask] = defaultdict(int)
        """The machines that have had no more GPUs left than that."""
        self._fetching: defaultdict[str, Mask] = defaultdict(int)
        self._imagined: list[Start] = []

    def find(self, wishes: Sequence[Wish], before: Mapping[str, str], now: float) -> dict[str, str]:
        """A machine for each replica that there is room for. Those of `before` stay while they have room."""
        found: dict[str, str] = {}
        self._fleet.spares = 0
        for replica, may_fetch in wishes:
            host = self._fleet.by_name.get(before.get(replica.name, ""))
            able = self._fleet.usable if may_fetch else self._fleet.usable & self._holders(replica.spec)
            if host and able & host.bit and self._left_on(host) >= (replica.spec.gpus or 0):
                found[replica.name] = self._take(replica, host)
        found |= self._choose_for([wish for wish in wishes if wish.replica.name not in found], now)
        for start in self._imagined:
            self._placer.spreading.count(start, -1)
            version, host = self._index.version(start.spec.copy), self._fleet.host(start.machine or "")
            unread = without(version.holders & host.bit, version.warm | self._index.reading)
            self._warmer.load(version, unread, now)
        self._fleet.spares = self._fleet.mask(found.values())
        return found

    def _choose_for(self, wishes: list[Wish], now: float) -> Iterator[tuple[str, str]]:
        hopeless, choices = set(), 0
        for replica, may_fetch in sorted(wishes, key=lambda wish: _urgency(wish.replica.spec)):
            kind = replica.deployment, replica.spec.version, may_fetch
            if kind in hopeless or choices >= CHOICES_A_CALL:
                continue
            need = self._need_of(replica.spec, replica.deployment)
            if isinstance(need, Need) and (host := self._choose(need, may_fetch, now)):
                choices += 1
                yield replica.name, self._take(replica, host)
            else:
                hopeless.add(kind)

    def _choose(self, need: Need, may_fetch: bool, now: float) -> MachineEntry | None:
        """One fetch serves all replicas that fit beside it, and two on one link take twice as long."""
        full = reduce(or_, (mask for left, mask in self._left_with.items() if left < need.gpus), 0)
        need, holders = need._replace(avoided=full), self._holders(need.spec)
        begun = holders | need.version.incoming | self._fetching[need.spec.copy]
        quiet = without(need.possible, reduce(or_, self._fetching.values(), self._index.fetching))
        for within in (begun, quiet, need.possible) if may_fetch else (holders,):
            if choice := self._placer.choose(need, within, now):
                return choice.host
        return None

    def _take(self, replica: Start, host: MachineEntry) -> str:
        self._taken[host] += replica.spec.gpus or 0
        self._left_with[self._left_on(host)] |= host.bit
        self._fetching[replica.spec.copy] |= without(host.bit, self._holders(replica.spec))
        imagined = replace(replica, name=f"after {replica.name}", machine=host.name, state=State.QUEUED)
        self._imagined.append(imagined)
        self._placer.spreading.count(imagined, 1)
        return host.name

    def _left_on(self, host: MachineEntry) -> int:
        return (host.level or 0) - self._taken[host]

    def _holders(self, spec: StartSpec) -> Mask:
        return reduce(and_, [self._index.version(name).holders for name in spec.versions])


def _urgency(spec: StartSpec) -> tuple[int, int, str]:
    """The widest go first within a priority, since fewest machines have room for them."""
    return -spec.priority, -(spec.gpus or 0), spec.version
