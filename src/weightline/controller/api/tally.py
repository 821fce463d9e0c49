"""Sums over the fleet, at the cost of what changed since they were last asked for."""

from collections import Counter, OrderedDict
from collections.abc import Iterable, Iterator

from weightline.controller.api.render import Renderer
from weightline.policy.state import CatalogState
from weightline.records.views import MachineState, MachineView


class FleetTally:
    """The fleet's totals, brought up to date from only what has changed."""

    def __init__(self, state: CatalogState, render: Renderer) -> None:
        self.machines: dict[MachineState, set[str]] = {each: set() for each in MachineState}
        self.totals: Counter[str] = Counter()
        self.free: Counter[int] = Counter()
        """How many ready machines have each number of free GPUs."""
        self._state = state
        self._render = render
        self._counted: dict[str, MachineView] = {}
        self._stale: OrderedDict[str, None] = OrderedDict.fromkeys(state.machines)

    def touch(self, machines: Iterable[str]) -> None:
        for name in machines:
            self._stale[name] = None
            if name not in self._counted and name not in self._state.machines:
                del self._stale[name]

    def refresh(self) -> Iterator[None]:
        """Takes in every change from before the first step. The caller may pause between steps."""
        for _ in range(len(self._stale)):
            if not self._stale:
                return
            name, _ = self._stale.popitem(last=False)
            if old := self._counted.pop(name, None):
                self.machines[old.state].remove(name)
                self._count(old, -1)
            if (machine := self._state.machines.get(name)) and not self._render.is_joining(machine):
                new = self._counted[name] = self._render.machine(machine)
                self.machines[new.state].add(name)
                self._count(new, 1)
            yield None

    def _count(self, machine: MachineView, sign: int) -> None:
        totals = self.totals
        if machine.state is MachineState.READY and not machine.set_aside:
            totals["free_gpus"] += sign * machine.free_gpus
            self.free[machine.free_gpus] += sign
        if machine.state is not MachineState.DEAD:
            totals["gpus"] += sign * machine.gpus
            totals["cordoned_gpus"] += sign * len(machine.cordoned_gpus)
            totals["set_aside_gpus"] += sign * len(machine.set_aside_gpus)
            totals["failed_stores"] += sign * bool(machine.store_failure)
            totals["disk_bytes"] += sign * machine.disk_bytes
            totals["used_bytes"] += sign * machine.used_bytes
            totals["copies"] += sign * machine.copies
