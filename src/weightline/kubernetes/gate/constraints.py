"""Which Nodes a Pod may run on, by its node selector, required node affinity and tolerations."""

import hashlib
from typing import Self

from lightkube.models.core_v1 import NodeSelectorRequirement, NodeSelectorTerm, Toleration
from lightkube.models.meta_v1 import LabelSelector, LabelSelectorRequirement
from msgspec import Struct, json

from weightline.kubernetes.objects import PodSpec, Taint

_CORDON = Taint(effect="NoSchedule", key="node.kubernetes.io/unschedulable")


class NodeFacts(Struct, frozen=True):
    """The part of a Node that steering depends on."""

    name: str
    uid: str
    labels: dict[str, str]
    taints: list[Taint]
    cordoned: bool
    gpus: int
    gpu_shares: int = 0


class Constraints(Struct, frozen=True):
    """Pods with equal constraints form a group, whose suitable Nodes are worked out once."""

    selector: dict[str, str]
    terms: list[NodeSelectorTerm] | None
    tolerations: list[Toleration]

    @classmethod
    def of(cls, spec: PodSpec) -> Self:
        affinity = spec.affinity and spec.affinity.nodeAffinity
        required = affinity.requiredDuringSchedulingIgnoredDuringExecution if affinity else None
        return cls(
            spec.nodeSelector or {}, required.nodeSelectorTerms if required else None, spec.tolerations or []
        )

    @property
    def group(self) -> str:
        return "pods-" + hashlib.blake2b(json.encode(self, order="sorted"), digest_size=5).hexdigest()

    def suit(self, node: NodeFacts) -> bool:
        taints = [*node.taints, _CORDON] if node.cordoned else node.taints
        return (
            self.selector.items() <= node.labels.items()
            and all(taint.effect == "PreferNoSchedule" or self._tolerate(taint) for taint in taints)
            and (self.terms is None or any(_matches(term, node) for term in self.terms))
        )

    def _tolerate(self, taint: Taint) -> bool:
        return any(
            (not each.effect or each.effect == taint.effect)
            and (not each.key or each.key == taint.key)
            and (each.operator == "Exists" or (each.value or "") == (taint.value or ""))
            for each in self.tolerations
        )


def selects(selector: LabelSelector, labels: dict[str, str]) -> bool:
    return (selector.matchLabels or {}).items() <= labels.items() and all(
        _meets(each, labels.get(each.key)) for each in selector.matchExpressions or ()
    )


def _matches(term: NodeSelectorTerm, node: NodeFacts) -> bool:
    """Whether a node meets a term of a node affinity.

    An empty term matches nothing, and the only field that a term can name is the Node's name.
    """
    verdicts = [_meets(each, node.labels.get(each.key)) for each in term.matchExpressions or ()]
    verdicts += [_meets(each, node.name) for each in term.matchFields or ()]
    return bool(verdicts) and all(verdicts)


def _meets(requirement: NodeSelectorRequirement | LabelSelectorRequirement, value: str | None) -> bool:
    values = requirement.values or []
    match requirement.operator:
        case "In":
            return value in values
        case "NotIn":
            return value not in values
        case "Exists":
            return value is not None
        case "DoesNotExist":
            return value is None
    try:
        above = int(value or "") - int(values[0])
    except (ValueError, IndexError):
        return False
    return above > 0 if requirement.operator == "Gt" else above < 0
