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
        self._counted: dict[str, tuple[str, bool]] = {}
        """The rack in which each replica was counted, and whether it stood aside."""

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
        if stays == (start.name in self._counted):
            return
        if stays:
            self._counted[start.name] = host.spec.rack, start.stands_aside
        rack, stands_aside = self._counted[start.name] if stays else self._counted.pop(start.name)
        for with_standbys in (True,) if stands_aside else (True, False):
            release = _release(start.deployment or "", start.spec, with_standbys)
            by_rack, by_machine = self._replicas.setdefault(release, (Spread(), Spread()))
            by_rack.count(rack, self._fleet.having("rack", rack), 1 if stays else -1)
            by_machine.count(host.name, host.bit, 1 if stays else -1)
            if not by_machine.total:
                del self._replicas[release]

    def uncrowded(self, need: Need, candidates: Mask) -> Mask:
        """Some of the candidates, and at least one.

        A standby goes where the next replica would if all the standbys served. Replicas heed no standby.
        """
        if (spreads := self._replicas.get(_release(need.deployment or "", need.spec, need.standby))) is None:
            return candidates
        (by_rack, by_machine), size = spreads, need.spec.machines or 1
        candidates = shun(candidates, by_rack.with_more_than(by_rack.total // 2))
        # A machine has at most one member of each group.
        uncrowded = without(candidates, by_machine.with_more_than(by_machine.total // size // 2))
        return uncrowded or (by_machine.emptiest(candidates) if size > 1 else candidates)

    def overfull(self, deployment: str, spec: StartSpec) -> list[Mask]:
        """The racks, and then the machines, that have over half of its replicas and standbys, rounded up."""
        if (spreads := self._replicas.get(_release(deployment, spec, True))) is None:
            return []
        (by_rack, by_machine), size = spreads, spec.machines or 1
        half = -(-by_machine.total // (2 * size))
        return [by_rack.with_more_than(half * size), by_machine.with_more_than(half)]

    def preferred(self, need: Need, candidates: Mask) -> Mask:
        """Some of the candidates, and at least one."""
        candidates = self.uncrowded(need, candidates) if need.deployment else candidates
        if need.gpus == 0:
            fewest = self._gpuless.fewest(candidates)
            holders = candidates & need.version.holders
            near = without(holders, self._gpuless.with_more_than(fewest + GPULESS_LEAD - 1))
            candidates = self._gpuless.emptiest(near or candidates)
        return candidates


def _release(deployment: str, spec: StartSpec, with_standbys: bool) -> _Release:
    named = (frozenset(each.items()) for each in (spec.params, spec.labels, spec.with_versions))
    size = spec.gpus, spec.machine, spec.machines
    return deployment, with_standbys, spec.version, spec.runtime, spec.edition, *size, *named
