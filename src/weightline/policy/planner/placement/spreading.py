"""Which machines a start should prefer, even over a copy, so that starts do not crowd together."""

from weightline.policy.planner.index.entities import Spread
from weightline.policy.planner.index.fleet import Fleet
from weightline.policy.planner.index.gpus import gpus_of
from weightline.policy.planner.index.masks import Mask, shun, without
from weightline.policy.planner.placement.filters import Need
from weightline.records.starts import Start, StartSpec, State

GPULESS_LEAD = 8
"""How many more starts of 0 GPUs than the emptiest machine one may take for the sake of its copy."""

_Release = tuple[str, str, str | None, int | None, frozenset[tuple[str, str]]]


class Spreading:
    """Counts each deployment's replicas by machine and rack, and starts of 0 GPUs by machine."""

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
            release = _release(start.deployment, start.spec)
            by_rack, by_machine = self._replicas.setdefault(release, (Spread(), Spread()))
            self._racks.setdefault(start.name, host.spec.rack)
            rack = self._racks[start.name] if change > 0 else self._racks.pop(start.name)
            by_rack.count(rack, self._fleet.having("rack", rack), change)
            by_machine.count(host.name, host.bit, change)
            if not by_machine.total:
                del self._replicas[release]

    def preferred(self, need: Need, candidates: Mask) -> Mask:
        """Some of the candidates, and at least one."""
        if need.deployment and (spreads := self._replicas.get(_release(need.deployment, need.spec))):
            for spread in spreads:
                candidates = shun(candidates, spread.with_more_than(spread.total // 2))
        if need.gpus == 0:
            fewest = self._gpuless.fewest(candidates)
            holders = candidates & need.version.holders
            near = without(holders, self._gpuless.with_more_than(fewest + GPULESS_LEAD - 1))
            candidates = self._gpuless.emptiest(near or candidates)
        return candidates


def _release(deployment: str, spec: StartSpec) -> _Release:
    return deployment, spec.version, spec.runtime, spec.gpus, frozenset(spec.params.items())
