"""The GPUs that any team may be using unknown to a restored catalog."""

from collections.abc import Mapping

from weightline.records.limits import MAX_GPUS
from weightline.records.machines import Enrolment, Machine


class Uncounted:
    """An index of the machines whose servers may not all be on record."""

    def __init__(self, machines: Mapping[str, Machine]) -> None:
        self._machines = machines
        self._gpus_of: dict[str, int] = {}
        self._gpus = 0
        self._unheard: set[str] = set()

    def machine_changed(self, name: str, new: Machine | None) -> None:
        self._gpus -= self._gpus_of.pop(name, 0)
        if new and new.uncounted and not new.dead:
            self._gpus_of[name] = _most_gpus(new)
            self._gpus += self._gpus_of[name]

    def enrolment_changed(self, name: str, new: Enrolment | None) -> None:
        (self._unheard.add if new and new.unheard else self._unheard.discard)(name)

    def gpus(self, with_unheard: bool) -> int:
        """`with_unheard` adds the machines that were not alive in the backup, each as wide as any other."""
        if not (with_unheard and self._unheard):
            return self._gpus
        away = sum(each is None or each.dead for each in map(self._machines.get, self._unheard))
        return self._gpus + away * max(map(_most_gpus, self._machines.values()), default=MAX_GPUS)


def _most_gpus(machine: Machine) -> int:
    """A Kubernetes node that was never described may have any number."""
    if not machine.spec.kubernetes:
        return machine.spec.gpus
    return machine.node.gpus + machine.node.gpu_shares if machine.node else MAX_GPUS
