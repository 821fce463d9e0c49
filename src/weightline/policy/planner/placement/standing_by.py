"""Where a standby replica may run, and whether it may begin to serve there.

The index counts a standby's GPUs and disk room as free, so no other decision has to know of standbys.
"""

from collections.abc import Collection, Iterator, Sequence
from functools import reduce
from operator import or_

from msgspec.structs import replace

from weightline.policy.planner.caching.warmer import Warmer
from weightline.policy.planner.index.entities import Purpose, VersionState
from weightline.policy.planner.index.gpus import free_gpus, mask_of, pick
from weightline.policy.planner.index.masks import Mask, members, without
from weightline.policy.planner.placement import filters
from weightline.policy.planner.placement.filters import Need
from weightline.policy.planner.placement.needs import Needs
from weightline.policy.planner.placement.placer import Assignment
from weightline.policy.planner.placement.placing import Placing
from weightline.policy.planner.placement.queue import Queue
from weightline.policy.planner.placement.sharing import Sharing
from weightline.policy.planner.placement.spreading import Spreading
from weightline.policy.state import CatalogState
from weightline.records.levels import STANDBYS_LEVEL
from weightline.records.reasons import Code, Reason
from weightline.records.starts import PIN_RUNTIMES, Start, StartSpec, State

NO_IDLE_GPUS = Reason(Code.NO_CAPACITY, "no machine that suits it has idle GPUs and disk room to spare")
GAVE_WAY = Reason(Code.NO_CAPACITY, "one has lately given way, so the next waits two minutes", "gave_way")
AWAITS_COPY = Reason(Code.NOT_READY, "its copy is being fetched in the background")


class StandingBy:
    def __init__(
        self,
        state: CatalogState,
        warmer: Warmer,
        needs: Needs,
        placing: Placing,
        queue: Queue,
        sharing: Sharing,
        spreading: Spreading,
    ) -> None:
        self._warmer, self._index, self._fleet = warmer, warmer.index, warmer.index.fleet
        self._state, self._needs, self._placing, self._queue = state, needs, placing, queue
        self._sharing, self._spreading = sharing, spreading

    def place(
        self,
        spec: StartSpec,
        now: float,
        avoid: Collection[str],
        deployment: str | None,
        suspects: Collection[str],
    ) -> list[Assignment] | Reason:
        """Where a replica would go, among the machines on which it is in nobody's way.

        It starts only beside its copies, so that its fetch is warming, which gives way to every start's.
        """
        fleet = self._fleet
        if isinstance(need := self._needs.of(spec), Reason):
            return need
        if self._sharing.pauses(spec.version, now):
            return GAVE_WAY
        ranks = self._needs.of_ranks(need)
        closed = fleet.short_of_idle_gpus(need.gpus) | fleet.awaited | self._index.clearing | fleet.slow_disks
        closed |= fleet.mask(
            machine for entry in self._queue.reserving.values() for machine in entry.machines
        )
        closed |= without(fleet.registered, fleet.having("level", STANDBYS_LEVEL))
        closed |= sum(fleet.having("default", pin) for pin in PIN_RUNTIMES if spec.runtime is None)
        closed |= self._unable_to_fetch({version for rank in ranks for version in rank.versions})
        closed |= 0 if need.gpus else fleet.full_of_standbys
        spots = self._placing.place_replica(
            spec, now, avoid, deployment, suspects, preempts=False, closed=closed
        )
        if isinstance(spots, Reason):
            return NO_IDLE_GPUS if spots.code is Code.NO_CAPACITY else spots
        hosts = [fleet.by_name[spot.machine] for spot in spots]
        lacking = [
            (h, v) for h, rank in zip(hosts, ranks, strict=True) for v in rank.versions if v not in h.held
        ]
        for host, version in lacking:
            is_due = not host.fetches and self._warmer.origin_has_room(version)
            if is_due and not self._warmer.fetch(version, host.bit, Purpose.BACKGROUND, now):
                self._warmer.stalled[version] = self._warmer.stalled.get(version, 0) | host.bit
        if lacking:
            return AWAITS_COPY
        idle = (free_gpus(h, h.busy_gpus | mask_of(h.standbys)) for h in hosts)
        return [replace(spot, gpus=pick(gpus, need.gpus)) for spot, gpus in zip(spots, idle, strict=True)]

    def _unable_to_fetch(self, versions: Collection[VersionState]) -> Mask:
        """Those that lack the copies, and whose link is in use or whose disk has lately had no room."""
        having = reduce(or_, (each.holders | each.incoming for each in versions))
        stalled = (without(self._warmer.stalled.get(each, 0), each.holders) for each in versions)
        return reduce(or_, stalled, without(self._index.fetching, having))

    def has_one_on(self, machine: str, gpus: Collection[int]) -> bool:
        standbys = self._fleet.by_name[machine].standbys if self._fleet.with_standbys and gpus else ()
        return bool(standbys) and any(gpu in each.gpus for each in standbys for gpu in gpus)

    def looseness(self, standby: Start) -> int:
        """The free GPUs on its machines. Activating the tightest first lets the emptier machines empty."""
        hosts = filter(None, map(self._fleet.by_name.get, standby.machines))
        return sum(host.level or 0 for host in hosts)

    def in_spread_order(self, standbys: Sequence[Start]) -> Iterator[Start]:
        """Those of one release, each when a new replica could be sent to its machines. It yields them all.

        The caller activates one, or passes it over, before it takes the next.
        """
        need = self._needs.of(standbys[0].spec, standbys[0].deployment) if standbys else None
        left = [(each, self._fleet.mask(each.machines)) for each in standbys]
        while left and isinstance(need, Need):
            candidates, passed = reduce(or_, (machines for _, machines in left)), []
            liked = self._spreading.uncrowded(need, candidates)
            for standby, machines in left:
                if machines & liked or not machines:
                    yield standby
                    liked = self._spreading.uncrowded(need, candidates)
                else:
                    passed.append((standby, machines))
            left = passed

    def overfull(self, deployment: str, spec: StartSpec) -> list[Iterator[str]]:
        """The machines of an overfull rack, and then such a machine, if others could run the release."""
        need = self._needs.of(spec)
        able = need.possible & self._fleet.usable if isinstance(need, Need) else 0
        masks = (mask for mask in self._spreading.overfull(deployment, spec) if mask and without(able, mask))
        return [(self._fleet.hosts[index].name for index in members(mask)) for mask in masks]

    def could_activate(self, standby: Start) -> bool:
        """Whether its machines pass every rule for a new replica of its deployment."""
        members = self._state.bookings(standby)
        if len(members) < (standby.spec.machines or 1) or self._state.winners_over(standby):
            return False
        is_leaving = any(each.state is State.STOPPING or each.yields_to for each in (standby, *members))
        return not is_leaving and all(map(self._passes, members))

    def _passes(self, standby: Start) -> bool:
        need, host = (
            self._needs.of(standby.spec, standby.deployment),
            self._fleet.by_name.get(standby.machine or ""),
        )
        if isinstance(need, Reason) or host is None or not standby.is_dispensable:
            return False
        copies = (*need.versions, *map(self._index.version, self._index.given_to(standby)))
        return bool(filters.passing(self._fleet, need) & host.bit) and self._fleet.has_room(host, copies)
