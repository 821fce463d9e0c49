"""Which machines a start should prefer, even over a copy, so that starts do not crowd together."""

from collections.abc import Iterable

from weightline.policy.planner.index.entities import MachineEntry, Spread
from weightline.policy.planner.index.fleet import Fleet
from weightline.policy.planner.index.gpus import gpus_of
from weightline.policy.planner.index.masks import Mask, shun, without
from weightline.policy.planner.placement.filters import Need
from weightline.records.starts import LEFTOVER_CAUSES, Start, StartSpec, State

GPULESS_LEAD = 8
"""How many more starts of 0 GPUs than the emptiest machine one may take for the sake of its copy."""

_Release = tuple[object, ...]


class Spreading:
    """Counts each deployment's staying replicas by machine and rack, and starts of 0 GPUs by machine."""

    def __init__(self, fleet: Fleet) -> None:
        self._fleet = fleet
        self._gpuless = Spread()
        self._replicas: dict[_Release, tuple[Spread, Spread]] = {}
        """By rack and by machine. Each release has its own, since a roll's old replicas will leave."""
        self._racks: dict[str, str] = {}
        """The rack in which each replica was counted."""

    def count(self, start: Start | None, change: int) -> None:
        if start is None or start.machine is None or start.state is State.STOPPING:
            return
        host = self._fleet.host(start.machine)
        if not gpus_of(start):
            self._gpuless.count(host.name, host.bit, change)
        if start.deployment:
            self._count_replica(start, host, change > 0)

    def review(self, host: MachineEntry, starts: Iterable[Start]) -> None:
        """Counts the machine's replicas anew. Those on a draining or silent one are about to be replaced."""
        for start in starts:
            if start.deployment and start.state is not State.STOPPING:
                self._count_replica(start, host, True)

    def _count_replica(self, start: Start, host: MachineEntry, live: bool) -> None:
        ended = start.reason is not None and start.reason.cause in LEFTOVER_CAUSES
        stays = live and not ended and bool(self._fleet.dependable & host.bit)
        if stays == (start.name in self._racks):
            return
        release = _release(start.deployment or "", start.spec, start.standby)
        by_rack, by_machine = self._replicas.setdefault(release, (Spread(), Spread()))
        rack = self._racks.setdefault(start.name, host.spec.rack) if stays else self._racks.pop(start.name)
        by_rack.count(rack, self._fleet.having("rack", rack), 1 if stays else -1)
        by_machine.count(host.name, host.bit, 1 if stays else -1)
        if not by_machine.total:
            del self._replicas[release]

    def preferred(self, need: Need, candidates: Mask) -> Mask:
        """Some of the candidates, and at least one."""
        # A standby keeps apart from the other standbys, and then from the replicas. Those heed no standby.
        kinds = (True, False) if need.standby else (False,) if need.deployment else ()
        releases = (_release(need.deployment or "", need.spec, standby) for standby in kinds)
        for spreads in filter(None, map(self._replicas.get, releases)) if kinds else ():
            (by_rack, by_machine), size = spreads, need.spec.machines or 1
            candidates = shun(candidates, by_rack.with_more_than(by_rack.total // 2))
            # A machine has at most one member of each group.
            uncrowded = without(candidates, by_machine.with_more_than(by_machine.total // size // 2))
            candidates = uncrowded or (by_machine.emptiest(candidates) if size > 1 else candidates)
        if need.gpus == 0:
            fewest = self._gpuless.fewest(candidates)
            holders = candidates & need.version.holders
            near = without(holders, self._gpuless.with_more_than(fewest + GPULESS_LEAD - 1))
            candidates = self._gpuless.emptiest(near or candidates)
        return candidates


def _release(deployment: str, spec: StartSpec, standby: bool) -> _Release:
    named = (frozenset(each.items()) for each in (spec.params, spec.labels, spec.with_versions))
    size = spec.gpus, spec.machine, spec.machines
    return deployment, standby, spec.version, spec.runtime, spec.edition, *size, *named
