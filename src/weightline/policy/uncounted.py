"""The GPUs that any team may be using unknown to a restored catalog."""

from collections import Counter
from collections.abc import Mapping

from weightline.records.limits import MAX_GPUS
from weightline.records.machines import Enrolment, Machine


class Uncounted:
    """An index of the machines whose servers may not all be on record."""

    def __init__(self, machines: Mapping[str, Machine]) -> None:
        self._machines = machines
        self._gpus_of: dict[str, int] = {}
        self._gpus = 0
        self._width_of: dict[str, int] = {}
        self._widths: Counter[int] = Counter()
        self._unheard: set[str] = set()
        self._away: set[str] = set()
        """Those of them that are dead, or have no record."""

    def machine_changed(self, name: str, new: Machine | None) -> None:
        self._gpus -= self._gpus_of.pop(name, 0)
        self._widths[self._width_of.pop(name, 0)] -= 1
        if new:
            self._width_of[name] = width = _known_gpus(new)
            self._widths[width] += 1
        if new and new.uncounted and not new.dead:
            # A Kubernetes node that shows none may offer any number through DRA.
            self._gpus_of[name] = width or MAX_GPUS * new.spec.kubernetes
            self._gpus += self._gpus_of[name]
        self._review(name, new)

    def enrolment_changed(self, name: str, new: Enrolment | None) -> None:
        (self._unheard.add if new and new.unheard else self._unheard.discard)(name)
        self._review(name, self._machines.get(name))

    def gpus(self, with_unheard: bool) -> int:
        """`with_unheard` adds the machines that were not alive in the backup, each as wide as any other."""
        if not (with_unheard and self._away):
            return self._gpus
        return self._gpus + len(self._away) * (max(+self._widths, default=0) or MAX_GPUS)

    def _review(self, name: str, machine: Machine | None) -> None:
        is_away = name in self._unheard and (machine is None or machine.dead)
        (self._away.add if is_away else self._away.discard)(name)


def _known_gpus(machine: Machine) -> int:
    if not machine.spec.kubernetes:
        return machine.spec.gpus
    return machine.node.gpus + machine.node.gpu_shares if machine.node else 0
