"""What to do with a gated Pod, and the patches that do it. It does no I/O."""

from collections.abc import Sequence
from typing import Any, NamedTuple

from lightkube.models.core_v1 import (
    NodeAffinity,
    NodeSelector,
    NodeSelectorRequirement,
    NodeSelectorTerm,
    PreferredSchedulingTerm,
)
from msgspec.structs import replace

from weightline.kubernetes.events import Notice
from weightline.kubernetes.objects import Pod
from weightline.kubernetes.pods import GATE, MACHINE_LABEL, owner_of
from weightline.records.reasons import Code, Reason
from weightline.records.reports import Phase
from weightline.records.starts import State
from weightline.records.teams import OVER_QUOTA
from weightline.records.units import format_bytes
from weightline.records.views import StartView

BINDINGS_PER_S = 50
BINDINGS_AT_ONCE = 100
"""The Kubernetes scheduler's default limits on its own calls."""
LEAST_LEAD_S = 0.5
MOST_LEAD_S = 10.0

_NO_ROOM = (Code.NO_CAPACITY, Code.NO_DISK_SPACE, Code.MODEL_TOO_LARGE, Code.UNKNOWN_RUNTIME)


class Verdict(NamedTuple):
    """`reason` and `message` go into the Pod's condition."""

    lift: bool
    reason: str
    message: str
    machine: str | None = None


def lead_s(waiting: int) -> float:
    """How long before its copy is whole a gate is lifted, so that binding overlaps the end of the fetch."""
    return min(MOST_LEAD_S, LEAST_LEAD_S + max(0, waiting - BINDINGS_AT_ONCE) / BINDINGS_PER_S)


def verdict_on(start: StartView, lead: float, lacking: Sequence[str]) -> Verdict:
    """`lacking` are the copies that its machine has yet to get, as far as that is known."""
    if start.state not in (State.QUEUED, State.PLACED, State.RUNNING) or start.machine is None:
        return refusal(start.reason or Reason(Code.CONFLICT, f"its start {start.id} was stopped"))
    progress = start.progress
    every = ", ".join(dict.fromkeys((start.version, *start.with_versions.values())))
    awaited = ", ".join(lacking) or every
    if not start.fetched or progress is None or progress.phase in (Phase.PINNED, Phase.VERIFYING):
        return Verdict(True, "CopyPresent", f"{start.machine} has {every}", start.machine)
    if progress.eta_s is not None and progress.eta_s <= lead and start.reason is None:
        return Verdict(True, "CopyArriving", f"{start.machine} nearly has {awaited}", start.machine)
    message = (
        f"fetching {awaited} to {start.machine}: "
        f"{format_bytes(progress.done_bytes)} of {format_bytes(progress.total_bytes)}"
    )
    if start.reason:
        return Verdict(False, _camel(start.reason.code), f"{message}; {start.reason.message}", start.machine)
    left = f", about {progress.eta_s:.0f} s left" if progress.eta_s else ""
    return Verdict(False, "Fetching", message + left, start.machine)


def refusal(reason: Reason) -> Verdict:
    """Preemption and autoscalers ignore gated Pods, so a Pod with no room is let go.

    Any other refusal would meet it again on its node, where it would hold GPUs while it waited.
    """
    if reason.code in _NO_ROOM and reason.cause != OVER_QUOTA:
        room = "free GPUs" if reason.code in (Code.NO_CAPACITY, Code.UNKNOWN_RUNTIME) else "disk room"
        return Verdict(True, "NoRoom", f"no suitable node has {room}, so Kubernetes chooses alone")
    return Verdict(False, _camel(reason.code), reason.message)


def denied(verdict: Verdict, why: str) -> Verdict:
    message = f"the API server refuses to lift the gate: {why}"
    return Verdict(False, "CannotLiftGate", message, verdict.machine)


def notice(verdict: Verdict) -> Notice:
    """The event for a Pod that stays gated. It is not named as the driver's are, which follow it."""
    if verdict.reason in ("Fetching", "OtherGates"):
        return Notice("Normal", "GateWaiting", verdict.message)
    return Notice("Warning", "GateHeld", verdict.message)


def status_patch(pod: Pod, verdict: Verdict, node: str | None) -> dict[str, Any]:
    """The UID makes a patch fail on a newer Pod of the same name."""
    condition = {
        "type": GATE,
        "status": str(verdict.lift),
        "reason": verdict.reason,
        "message": verdict.message,
    }
    status = {"conditions": [condition], "nominatedNodeName": node}
    return {"metadata": {"uid": owner_of(pod).uid}, "status": status}


def lift_patch(pod: Pod, machines: Sequence[str], strict: bool) -> dict[str, Any]:
    """Removes the gate, and adds to the user's terms an affinity for `machines`, the first above all."""
    spec: dict[str, Any] = {"schedulingGates": [{"$patch": "delete", "name": GATE}]}
    if machines:
        own = (pod.spec.affinity and pod.spec.affinity.nodeAffinity) or NodeAffinity()
        preferred = [
            *(own.preferredDuringSchedulingIgnoredDuringExecution or ()),
            PreferredSchedulingTerm(preference=_narrowed(NodeSelectorTerm(), machines), weight=100),
            PreferredSchedulingTerm(preference=_narrowed(NodeSelectorTerm(), machines[:1]), weight=20),
        ]
        affinity = NodeAffinity(preferredDuringSchedulingIgnoredDuringExecution=preferred)
        if strict:
            # Kubernetes lets a gated Pod's required terms be narrowed, but not added to.
            required = own.requiredDuringSchedulingIgnoredDuringExecution
            terms = required.nodeSelectorTerms if required else [NodeSelectorTerm()]
            affinity.requiredDuringSchedulingIgnoredDuringExecution = NodeSelector(
                nodeSelectorTerms=[_narrowed(term, machines) for term in terms]
            )
        spec["affinity"] = {"nodeAffinity": affinity}
    return {"metadata": {"uid": owner_of(pod).uid}, "spec": spec}


def _narrowed(term: NodeSelectorTerm, machines: Sequence[str]) -> NodeSelectorTerm:
    """Narrows a term to these machines.

    It uses a label of our own, since Karpenter refuses the label of the host name.
    """
    among = NodeSelectorRequirement(key=MACHINE_LABEL, operator="In", values=list(machines))
    return replace(term, matchExpressions=[*(term.matchExpressions or ()), among])


def _camel(code: Code) -> str:
    return code.title().replace("_", "")
