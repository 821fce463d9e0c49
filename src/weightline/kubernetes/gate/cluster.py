"""What the gate controller knows of the Kubernetes cluster. It does no I/O."""

from collections import Counter
from dataclasses import dataclass

from lightkube.resources import core_v1

from weightline.kubernetes.gate.constraints import Constraints, NodeFacts
from weightline.kubernetes.pods import DRIVER, MACHINE_LABEL, count_gpus, gpus_of, owner_of
from weightline.records.machines import Node

MAX_IDLE_GROUPS = 256
"""Groups with no gated Pod are remembered too, so that warming still knows their Nodes."""


@dataclass(slots=True)
class _Bound:
    """A Pod that holds GPUs on a Node."""

    node: str
    gpus: int
    has_start: bool


class Cluster:
    """Works out, for each machine, the GPUs left to Pods with starts, and the groups that it suits."""

    def __init__(self) -> None:
        self.nodes: dict[str, NodeFacts] = {}
        """By the name of the machine."""
        self.changed: set[str] = set()
        """Machines whose description may have changed. The reader empties it."""
        self.mounting: set[str] = set()
        """The UIDs of bound Pods with GPUs and Weightline volumes that have not started yet."""
        self._machine_of: dict[str, str] = {}
        self._groups: dict[str, Constraints] = {}
        """Least recently used first."""
        self._suited: dict[str, set[str]] = {}
        self._bound: dict[str, _Bound] = {}
        self._used: Counter[str] = Counter()
        self._used_without_start: Counter[str] = Counter()

    def describe(self, machine: str) -> Node | None:
        if (node := self.nodes.get(machine)) is None:
            return None
        gpus = max(0, node.gpus - self._used_without_start[node.name])
        return Node(node.uid, gpus, tuple(sorted(self._suited[machine])))

    def fits(self, machine: str, group: str, gpus: int) -> bool:
        node = self.nodes.get(machine)
        return bool(node and group in self._suited[machine] and node.gpus - self._used[node.name] >= gpus)

    def set_node(self, node: core_v1.Node) -> None:
        assert node.metadata and node.metadata.name and node.spec
        facts = NodeFacts(
            node.metadata.name,
            node.metadata.uid or "",
            node.metadata.labels or {},
            node.spec.taints or [],
            bool(node.spec.unschedulable),
            count_gpus(node.status.allocatable if node.status else None),
        )
        machine = facts.labels.get(MACHINE_LABEL, facts.name)
        if self.nodes.get(machine) != facts:
            self.remove_node(facts.name)
            self.nodes[machine], self._machine_of[facts.name] = facts, machine
            self._suited[machine] = {group for group, each in self._groups.items() if each.suit(facts)}
            self.changed.add(machine)

    def remove_node(self, name: str) -> None:
        machine = self._machine_of.pop(name, "")
        if machine in self.nodes and self.nodes[machine].name == name:
            del self.nodes[machine], self._suited[machine]
            self.changed.add(machine)

    def set_pod(self, pod: core_v1.Pod) -> None:
        assert pod.spec
        uid, phase = owner_of(pod).uid, pod.status.phase if pod.status else None
        if not pod.spec.nodeName or phase in ("Succeeded", "Failed"):
            return self.remove_pod(uid)
        if uid not in self._bound and (gpus := gpus_of(pod)):
            ours = any(volume.csi and volume.csi.driver == DRIVER for volume in pod.spec.volumes or ())
            self._bound[uid] = _Bound(pod.spec.nodeName, gpus, ours)
            self._count(self._bound[uid], 1)
            if ours:
                self.mounting.add(uid)
        if phase != "Pending" and uid in self.mounting:
            self.set_has_start(uid, True)
            self.mounting.remove(uid)
        return None

    def remove_pod(self, uid: str) -> None:
        self.mounting.discard(uid)
        if bound := self._bound.pop(uid, None):
            self._count(bound, -1)

    def set_has_start(self, uid: str, has_start: bool) -> None:
        """The planner counts a start's GPUs itself. A Pod whose mount was refused holds some without one."""
        if uid in self.mounting and (bound := self._bound[uid]).has_start != has_start:
            self._count(bound, -1)
            bound.has_start = has_start
            self._count(bound, 1)

    def group_for(self, constraints: Constraints) -> str:
        group = constraints.group
        if self._groups.pop(group, None) is None:
            for machine, node in self.nodes.items():
                if constraints.suit(node):
                    self._suited[machine].add(group)
                    self.changed.add(machine)
        self._groups[group] = constraints
        return group

    def drop_idle_groups(self, in_use: set[str]) -> None:
        dropped = set([group for group in self._groups if group not in in_use][:-MAX_IDLE_GROUPS])
        for group in dropped:
            del self._groups[group]
        for machine, groups in self._suited.items() if dropped else ():
            if groups & dropped:
                groups -= dropped
                self.changed.add(machine)

    def _count(self, bound: _Bound, sign: int) -> None:
        for counter in (self._used,) if bound.has_start else (self._used, self._used_without_start):
            counter[bound.node] += sign * bound.gpus
            if not counter[bound.node]:
                del counter[bound.node]
        if not bound.has_start and bound.node in self._machine_of:
            self.changed.add(self._machine_of[bound.node])
