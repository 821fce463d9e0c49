"""Takes Pods off damaged copies.

A restarted container would load the damaged copy again, since it gets no new mount. And the copy is repaired
only once no Pod on its node has it mounted.
"""

import logging
from collections.abc import Callable, Iterable, Iterator, Sequence

from httpx2 import HTTPError
from lightkube import ApiError, AsyncClient
from lightkube.models.meta_v1 import DeleteOptions, ObjectMeta, Preconditions
from lightkube.resources import core_v1
from lightkube.resources.policy_v1 import PodDisruptionBudget

from weightline.kubernetes.events import Notice
from weightline.kubernetes.gate.constraints import selects
from weightline.kubernetes.gate.transport import Connection
from weightline.kubernetes.node import machine_name
from weightline.kubernetes.objects import Pod
from weightline.kubernetes.pods import VERSION, owner_of, sources_of
from weightline.records.starts import Owner

_HELD_BY_A_BUDGET = 429

log = logging.getLogger(__name__)


class Evictions:
    """Evicts within disruption budgets, unless a budget and the repair wait for each other.

    `refused_by` gives, for the UID of a gated Pod, the machine whose disk last failed it.
    """

    def __init__(self, connection: Connection, refused_by: Callable[[str], str | None]) -> None:
        self.notices: dict[Owner, Notice] = {}
        """For the Pods whose eviction was last refused."""
        self._connection = connection
        self._kube: AsyncClient = connection.client
        self._refused_by = refused_by
        self._pods: dict[str, Pod] = {}
        """By UID: those that have Weightline volumes, have not ended, and are not being deleted."""

    def set_pod(self, pod: Pod) -> None:
        ended = pod.metadata.deletionTimestamp or _phase(pod) in ("Succeeded", "Failed")
        if ended or not sources_of(pod):
            self.remove_pod(owner_of(pod).uid)
        else:
            self._pods[owner_of(pod).uid] = pod

    def remove_pod(self, uid: str) -> None:
        self._pods.pop(uid, None)

    async def evict(self, damaged: Sequence[Owner]) -> None:
        notices, uids = {}, {owner.uid for owner in damaged}
        for owner in damaged:
            try:
                if pod := self._pods.get(owner.uid):
                    await self._evict(pod, uids)
            except HTTPError as error:
                if owner not in self.notices:
                    log.warning("cannot evict Pod %s/%s yet: %s", owner.namespace, owner.name, error)
                message = f"its copy is damaged, and is repaired once this Pod can be evicted: {error}"
                notices[owner] = Notice("Warning", "CopyDamaged", message)
        self.notices = notices

    async def _evict(self, pod: Pod, damaged: set[str]) -> None:
        owner = owner_of(pod)
        options = DeleteOptions(preconditions=Preconditions(uid=owner.uid))
        about = ObjectMeta(name=owner.name, namespace=owner.namespace)
        try:
            eviction = core_v1.Pod.Eviction(metadata=about, deleteOptions=options)
            await self._kube.create(eviction, name=owner.name, namespace=owner.namespace)
        except ApiError as error:
            if error.status.code != _HELD_BY_A_BUDGET or not await self._is_deadlocked(pod, damaged):
                raise
            await self._connection.delete_pod(owner)
            log.warning("the budget of Pod %s/%s waits for its copy's repair", owner.namespace, owner.name)
        log.warning("evicted Pod %s/%s, whose copy is damaged", owner.namespace, owner.name)

    async def _is_deadlocked(self, pod: Pod, damaged: set[str]) -> bool:
        """Whether the Pod's budget allows disruptions, but counts on a Pod that waits for this repair."""
        if not (waiting := list(self._waiting_behind(pod, damaged))):
            return False
        budgets = self._kube.list(PodDisruptionBudget, namespace=owner_of(pod).namespace)
        own = [budget async for budget in budgets if _covers(budget, [pod])]
        return bool(own) and all(_allows_some(budget) and _covers(budget, waiting) for budget in own)

    def _waiting_behind(self, pod: Pod, damaged: set[str]) -> Iterator[Pod]:
        """The Pods that need one of its versions on its node, and can start nowhere else."""
        node, versions = pod.spec.nodeName or "", _versions(pod)
        for uid, other in self._pods.items():
            if (
                _phase(other) == "Pending"
                and uid not in damaged
                and other.metadata.namespace == pod.metadata.namespace
                and (other.spec.nodeName == node or self._refused_by(uid) == machine_name(node))
                and _versions(other) & versions
            ):
                yield other


def _phase(pod: Pod) -> str | None:
    return pod.status.phase if pod.status else None


def _versions(pod: Pod) -> set[str]:
    return {(source.volumeAttributes or {}).get(VERSION, "").strip() for source in sources_of(pod).values()}


def _covers(budget: PodDisruptionBudget, pods: Iterable[Pod]) -> bool:
    """Whether it covers any of them."""
    selector = budget.spec.selector if budget.spec else None
    return selector is not None and any(selects(selector, pod.metadata.labels or {}) for pod in pods)


def _allows_some(budget: PodDisruptionBudget) -> bool:
    """Whether it would allow an eviction if all its Pods were healthy."""
    status = budget.status
    return status is not None and (status.expectedPods or 0) > (status.desiredHealthy or 0)
