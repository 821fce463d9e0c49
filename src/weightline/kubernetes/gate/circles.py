"""Finds the disruption budgets and repairs that wait for each other. It does no I/O.

A damaged copy is repaired once all its Pods have left the node, and their budgets may count on Pods that can
start only after that.
"""

from collections import Counter, defaultdict
from collections.abc import Collection, Mapping

from weightline.kubernetes.gate.constraints import selects
from weightline.kubernetes.objects import Budget, Condition, Pod, PodStatus
from weightline.kubernetes.pods import owner_of

Repair = tuple[str, str]
"""A machine, and a version whose copy is damaged there."""
StatefulSet = tuple[str, str]
"""Its namespace and name."""


def to_delete(
    damaged: Mapping[str, Collection[Repair]],
    successors: Mapping[str, Collection[Repair]],
    pods: Mapping[str, Pod],
    budgets: Mapping[str, Collection[Budget]],
    overdue: Collection[str] = (),
    scales: Mapping[StatefulSet, int] = {},
) -> set[str]:
    """The damaged Pods that must go although their budgets refuse.

    `damaged` has the repairs that each Pod is in the way of, and `successors` those that each Pod waits for
    before its mount. These and `pods` are by UID, and `budgets` are by namespace. The Pods of `overdue`
    have been unready for too long to count on. `scales` has the replicas that StatefulSets should have.
    """
    unready = {
        uid: repairs for uid, repairs in damaged.items() if _condition(pods[uid], "Ready").status == "False"
    }
    waiting = {**successors, **unready}
    made = Counter(stateful_set_of(pod) for pod in pods.values() if not pod.metadata.deletionTimestamp)
    stuck: set[str] = set()
    needed: set[Repair] = set()
    for namespace, its_budgets in budgets.items():
        neighbours = {uid: pod for uid, pod in pods.items() if owner_of(pod).namespace == namespace}
        counts: Counter[str] = Counter()
        for budget in its_budgets:
            covered = _covered(budget, neighbours)
            counts.update(covered)
            # A StatefulSet makes its next Pod only once the one before is ready.
            halted = filter(None, {stateful_set_of(pods[uid]) for uid in covered & waiting.keys()})
            unmade = sum(max(0, scales.get(each, 0) - made[each]) for each in halted)
            if _is_stuck(budget, {uid: pods[uid] for uid in covered}, {*waiting, *overdue}, unmade):
                stuck |= covered
                needed.update(repair for uid in covered & waiting.keys() for repair in waiting[uid])
        # Kubernetes evicts no Pod that has two budgets.
        stuck -= {uid for uid, count in counts.items() if count > 1}
    holders: dict[Repair, set[str]] = defaultdict(set)
    for uid, repairs in damaged.items():
        for repair in repairs:
            holders[repair].add(uid)
    doomed = {uid for uid in damaged if _has_container_to_start(pods[uid])}
    for uids in (holders[repair] for repair in needed):
        # Otherwise no repair would follow. Those that serve go last, since they may not have to.
        if uids <= stuck:
            doomed |= uids & unready.keys() or uids
    return doomed


def stateful_set_of(pod: Pod) -> StatefulSet | None:
    owners = (each.name for each in pod.metadata.ownerReferences or () if each.kind == "StatefulSet")
    return next(((owner_of(pod).namespace, name) for name in owners), None)


def is_healthy(pod: Pod) -> bool:
    """As a budget counts it."""
    return _condition(pod, "Ready").status == "True" and not pod.metadata.deletionTimestamp


def _covered(budget: Budget, pods: Mapping[str, Pod]) -> set[str]:
    selector = budget.spec.selector if budget.spec else None
    labelled = ((uid, pod.metadata.labels or {}) for uid, pod in pods.items())
    return {uid for uid, labels in labelled if selector is not None and selects(selector, labels)}


def _is_stuck(budget: Budget, covered: Mapping[str, Pod], waiting: Collection[str], unmade: int) -> bool:
    """Whether it would allow an eviction with all its Pods healthy, but not without those that cannot be."""
    if (status := budget.status) is None or (spec := budget.spec) is None:
        return False
    unhealthy = [uid for uid, pod in covered.items() if not is_healthy(pod)]
    at_best = status.expectedPods
    if spec.maxUnavailable is None and not isinstance(spec.minAvailable, str):
        # In this form it is not the owners' scale. It counts Pods that have ended, and none yet to be made.
        staying = sum(not covered[uid].metadata.deletionTimestamp for uid in unhealthy)
        at_best = min(at_best, status.currentHealthy + staying) + unmade
    if at_best <= status.desiredHealthy:
        return False
    coming = sum(
        uid not in waiting and _condition(covered[uid], "PodScheduled").reason != "Unschedulable"
        for uid in unhealthy
    )
    return status.currentHealthy + coming <= status.desiredHealthy


def _condition(pod: Pod, kind: str) -> Condition:
    conditions = (pod.status or PodStatus()).conditions or ()
    return next((each for each in conditions if each.type == kind), Condition())


def _has_container_to_start(pod: Pod) -> bool:
    """Such a Pod never becomes ready again, since no container can start on a damaged copy."""
    status = pod.status or PodStatus()
    containers = (*(status.initContainerStatuses or ()), *(status.containerStatuses or ()))
    return any(each.state and each.state.waiting is not None for each in containers)
