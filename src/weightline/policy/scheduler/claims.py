"""The free GPUs that deployments keep for themselves, which no other start may take."""

from collections import Counter
from collections.abc import Collection, Mapping

from weightline.policy.planner import Planner


class Claims:
    """A claim is a number of free GPUs on one machine. The machine's other GPUs stay open to all."""

    def __init__(self, planner: Planner) -> None:
        self._planner = planner
        self._gpus: dict[str, dict[str, int]] = {}
        """By deployment and then by machine."""
        self._disks: dict[str, Collection[str]] = {}
        """By deployment: the machines on which it frees disk room too. They take nobody else's starts."""
        self.releases = 0
        """Rises whenever a claim is given up, so that others may have room."""

    def of(self, deployment: str | None) -> Mapping[str, int]:
        return self._gpus.get(deployment or "", {})

    def set(self, deployment: str, gpus: Mapping[str, int], disks: Collection[str] = ()) -> None:
        before, disks_before = self._gpus.pop(deployment, {}), self._disks.pop(deployment, ())
        shrinks = any(gpus.get(machine, 0) < count for machine, count in before.items())
        self.releases += shrinks or any(machine not in disks for machine in disks_before)
        if gpus:
            self._gpus[deployment] = dict(gpus)
        if disks:
            self._disks[deployment] = disks

    def clear(self) -> None:
        self._gpus.clear()
        self._disks.clear()

    def add(self, deployment: str, machine: str, gpus: int) -> None:
        if gpus:
            claims = self._gpus.setdefault(deployment, {})
            claims[machine] = claims.get(machine, 0) + gpus

    def take(self, deployment: str | None, machine: str, gpus: int) -> None:
        claims = self._gpus.get(deployment or "", {})
        if (left := claims.pop(machine, 0) - gpus) > 0:
            claims[machine] = left

    def open_gpus(self, deployment: str | None, machine: str) -> int:
        """How many of the machine's free GPUs a replica of this deployment, or a start of none, may take."""
        free = self._planner.free_gpu_count(machine)
        own = min(free, self.of(deployment).get(machine, 0))
        if any(machine in disks for owner, disks in self._disks.items() if owner != deployment):
            return own
        others = sum(claims.get(machine, 0) for owner, claims in self._gpus.items() if owner != deployment)
        return max(own, free - others)

    def against(self, deployment: str | None, gpus: int) -> list[str]:
        """The machines on which others' claims leave no room for a start of this many GPUs."""
        if not (self._gpus or self._disks):
            return []
        own, others = self.of(deployment), Counter[str]()
        for claims in (claims for owner, claims in self._gpus.items() if owner != deployment):
            others.update(claims)
        closed = [m for owner, disks in self._disks.items() if owner != deployment for m in disks]
        free = self._planner.free_gpu_count
        short = [m for m, kept in others.items() if own.get(m, 0) < gpus <= free(m) < gpus + kept]
        return short + [machine for machine in closed if own.get(machine, 0) < max(1, gpus)]
