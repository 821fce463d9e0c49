"""What the gate controller knows of the Kubernetes cluster. It does no I/O."""

import hashlib
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass

from weightline.kubernetes import objects
from weightline.kubernetes.gate.constraints import Constraints, NodeFacts
from weightline.kubernetes.gate.needs import NamedVersions
from weightline.kubernetes.node import machine_name
from weightline.kubernetes.pods import (
    count_gpu_shares,
    count_gpus,
    gpu_shares_of,
    gpus_of,
    has_ended,
    mounts_a_copy,
    owner_of,
)
from weightline.records.machines import Node
from weightline.records.pods import PodGroup

MAX_IDLE_GROUPS = 256
"""Groups with no gated Pod are remembered too, so that warming still knows their Nodes."""


@dataclass(slots=True)
class _Bound:
    """A Pod that holds GPUs on a Node."""

    node: str
    gpus: int
    has_start: bool
    mounts_a_copy: bool


@dataclass(slots=True)
class _Group:
    constraints: Constraints
    record: PodGroup
    listed: frozenset[str]


class Cluster:
    """Works out, for each machine, the GPUs left to Pods with starts, and the groups that it suits."""

    def __init__(self) -> None:
        self.nodes: dict[str, NodeFacts] = {}
        """By the name of the machine."""
        self.versions = NamedVersions()
        self.changed: set[str] = set()
        """Machines whose description may have changed. The reader empties it."""
        self.mounting: set[str] = set()
        """The UIDs of bound Pods with GPUs and Weightline volumes that have not started yet."""
        self.on_gpus_freed: Callable[[str], None] = lambda _: None
        """Gets the UID of a Pod that has ended or gone, and whose start may still count its GPUs."""
        self._machine_of: dict[str, str] = {}
        self._groups: dict[str, _Group] = {}
        """Least recently used first."""
        self._exceptions: dict[str, set[str]] = {}
        """By machine: the groups whose lists are wrong about it. It has no entry if there are none."""
        self._bound: dict[str, _Bound] = {}
        self._used: Counter[str] = Counter()
        self._used_without_start: Counter[str] = Counter()

    @property
    def groups(self) -> dict[str, PodGroup]:
        return {name: group.record for name, group in self._groups.items()}

    def describe(self, machine: str) -> Node:
        """A machine with no Node has no UID and no GPUs, and suits no group."""
        exceptions = tuple(sorted(self._exceptions.get(machine, ())))
        if (node := self.nodes.get(machine)) is None:
            return Node(exceptions=exceptions, deleted=True)
        gpus = max(0, node.gpus - self._used_without_start[node.name])
        return Node(node.uid, gpus, exceptions, gpu_shares=node.gpu_shares)

    def suits(self, machine: str, group: str) -> bool:
        known = self._groups.get(group)
        return known is not None and (machine in known.listed) != (group in self._exceptions.get(machine, ()))

    def fits(self, machine: str, group: str, gpus: int) -> bool:
        node = self.nodes.get(machine)
        return bool(node and self.suits(machine, group) and node.gpus - self._used[node.name] >= gpus)

    def counts_gpus_of(self, uid: str) -> bool:
        return uid in self._bound

    def set_node(self, node: objects.Node) -> None:
        assert node.metadata.name
        allocatable = node.status.allocatable if node.status else None
        facts = NodeFacts(
            node.metadata.name,
            node.metadata.uid or "",
            node.metadata.labels or {},
            node.spec.taints or [],
            bool(node.spec.unschedulable),
            count_gpus(allocatable),
            count_gpu_shares(allocatable),
        )
        machine = machine_name(facts.name)
        if self.nodes.get(machine) != facts:
            self.remove_node(facts.name)
            self.nodes[machine], self._machine_of[facts.name] = facts, machine
            self._review(machine)

    def remove_node(self, name: str) -> None:
        machine = self._machine_of.pop(name, "")
        if machine in self.nodes and self.nodes[machine].name == name:
            del self.nodes[machine]
            self._review(machine)

    def _review(self, machine: str) -> None:
        node = self.nodes.get(machine)
        wrong = {
            name
            for name, group in self._groups.items()
            if (machine in group.listed) != (node is not None and group.constraints.suit(node))
        }
        self._set_exceptions(machine, wrong)

    def _set_exceptions(self, machine: str, groups: set[str]) -> None:
        self._exceptions[machine] = groups
        if not groups:
            del self._exceptions[machine]
        self.changed.add(machine)

    def set_pod(self, pod: objects.Pod) -> None:
        uid, phase = owner_of(pod).uid, pod.status.phase if pod.status else None
        if not pod.spec.nodeName or has_ended(pod):
            return self.remove_pod(uid)
        if uid in self._bound and not self._bound[uid].mounts_a_copy and mounts_a_copy(pod):
            self.remove_pod(uid)  # The volume behind its claim has only now been seen.
        if uid not in self._bound and (
            (gpus := gpus_of(pod)) or gpu_shares_of(pod) or pod.spec.resourceClaims
        ):
            ours = mounts_a_copy(pod)
            self._bound[uid] = _Bound(pod.spec.nodeName, gpus, ours, ours)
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
            if bound.has_start:
                self.on_gpus_freed(uid)

    def set_has_start(self, uid: str, has_start: bool) -> None:
        """The planner counts a start's GPUs itself. A Pod whose mount was refused holds some without one."""
        if uid in self.mounting and (bound := self._bound[uid]).has_start != has_start:
            self._count(bound, -1)
            bound.has_start = has_start
            self._count(bound, 1)

    def group_for(self, constraints: Constraints) -> str:
        name = constraints.group
        if (group := self._groups.pop(name, None)) is None:
            suited = tuple(sorted(machine for machine, node in self.nodes.items() if constraints.suit(node)))
            digest = hashlib.blake2b(" ".join(suited).encode(), digest_size=8).hexdigest()
            group = _Group(constraints, PodGroup(name, suited, digest), frozenset(suited))
        self._groups[name] = group
        return name

    def drop_idle_groups(self, in_use: set[str]) -> None:
        dropped = set([group for group in self._groups if group not in in_use][:-MAX_IDLE_GROUPS])
        for group in dropped:
            del self._groups[group]
        for machine, groups in list(self._exceptions.items()) if dropped else ():
            if groups & dropped:
                self._set_exceptions(machine, groups - dropped)

    def _count(self, bound: _Bound, sign: int) -> None:
        for counter in (self._used,) if bound.has_start else (self._used, self._used_without_start):
            counter[bound.node] += sign * bound.gpus
            if not counter[bound.node]:
                del counter[bound.node]
        if not bound.has_start and bound.node in self._machine_of:
            self.changed.add(self._machine_of[bound.node])
