"""Takes Pods off damaged copies, and off nodes that have no disk room for them.

No container can start on a damaged copy, and it is repaired only once no Pod on its node has it mounted.
"""

import asyncio
import logging
import time
from collections.abc import Callable, Iterable, Iterator
from itertools import islice

from httpx2 import HTTPError
from lightkube import ApiError, AsyncClient
from lightkube.models.meta_v1 import DeleteOptions, ObjectMeta, Preconditions
from lightkube.resources import core_v1

from weightline.client.kubernetes import KubernetesCalls
from weightline.kubernetes.events import Notice, write_event
from weightline.kubernetes.gate.constraints import selects
from weightline.kubernetes.gate.transport import Connection
from weightline.kubernetes.node import machine_name
from weightline.kubernetes.objects import Budget, Pod, PodStatus
from weightline.kubernetes.pods import VERSION, gpus_of, owner_of, sources_of
from weightline.records.pods import MAX_PODS_A_CALL, KubernetesView
from weightline.records.reasons import Code, WeightlineError
from weightline.records.reports import Phase
from weightline.records.starts import Owner, State
from weightline.records.views import StartView

CIRCLE_S = 5.0
"""How long a budget and a repair must wait for each other. A new Pod asks for its copy sooner."""
ROOM_WAIT_S = 300.0
"""How long a Pod may hold GPUs on a node that has no disk room for it."""
_HELD_BY_A_BUDGET = 429

log = logging.getLogger(__name__)


class Evictions:
    """Evicts within disruption budgets, unless a budget and the repair wait for each other.

    `refused_by` gives, for the UID of a gated Pod, the machine whose disk last failed it.
    """

    def __init__(
        self, connection: Connection, calls: KubernetesCalls, refused_by: Callable[[str], str | None]
    ) -> None:
        self.notices: dict[Owner, Notice] = {}
        """For the Pods whose eviction was last refused."""
        self._connection = connection
        self._kube: AsyncClient = connection.client
        self._calls = calls
        self._refused_by = refused_by
        self._circling_since: dict[str, float] = {}
        self._roomless_since: dict[str, float] = {}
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

    async def evict(self, view: KubernetesView) -> None:
        notices, before, self._circling_since = {}, self._circling_since, {}
        for owner in view.damaged:
            try:
                if pod := self._pods.get(owner.uid):
                    await self._evict(pod, view, before.get(owner.uid, time.monotonic()))
            except (HTTPError, WeightlineError) as error:
                if owner not in self.notices:
                    log.warning("cannot evict Pod %s/%s yet: %s", owner.namespace, owner.name, error)
                message = f"its copy is damaged, and is repaired once this Pod can be evicted: {error}"
                notices[owner] = Notice("Warning", "CopyDamaged", message)
        self.notices = notices
        await self._evict_the_roomless(view)

    async def _evict_the_roomless(self, view: KubernetesView) -> None:
        now, before = time.monotonic(), self._roomless_since
        stuck = {
            uid: pod
            for uid, machine in view.roomless.items()
            if (pod := self._pods.get(uid))
            and machine_name(pod.spec.nodeName or "") == machine
            and gpus_of(pod)
        }
        self._roomless_since = {uid: before.get(uid, now) for uid in stuck}
        overdue = [uid for uid in stuck if now - self._roomless_since[uid] >= ROOM_WAIT_S][:MAX_PODS_A_CALL]
        starts = (await asyncio.to_thread(self._calls.progress, uids=overdue)).starts if overdue else {}
        for owner in (owner_of(stuck[uid]) for uid in overdue if not _is_under_way(starts.get(uid))):
            why = f"its node has had no disk room for its copy for {ROOM_WAIT_S:g} s [{Code.NO_DISK_SPACE}]"
            try:
                await self._ask_to_evict(owner)
            except HTTPError as error:
                log.warning("cannot evict Pod %s/%s yet: %s", owner.namespace, owner.name, error)
                continue
            log.warning("evicted Pod %s/%s: %s", owner.namespace, owner.name, why)
            await write_event(
                self._kube, owner, Notice("Warning", "Evicted", f"its GPUs were freed: {why}"), 1
            )

    async def _ask_to_evict(self, owner: Owner) -> None:
        options = DeleteOptions(preconditions=Preconditions(uid=owner.uid))
        about = ObjectMeta(name=owner.name, namespace=owner.namespace)
        eviction = core_v1.Pod.Eviction(metadata=about, deleteOptions=options)
        await self._kube.create(eviction, name=owner.name, namespace=owner.namespace)

    async def _evict(self, pod: Pod, view: KubernetesView, circling_since: float) -> None:
        owner = owner_of(pod)
        try:
            await self._ask_to_evict(owner)
        except ApiError as error:
            if error.status.code != _HELD_BY_A_BUDGET or not await self._is_circling(pod, view):
                raise
            self._circling_since[owner.uid] = circling_since
            if time.monotonic() < circling_since + CIRCLE_S:
                raise
            await self._connection.delete_pod(owner)
            log.warning("the budget of Pod %s/%s waits for its copy's repair", owner.namespace, owner.name)
        log.warning("evicted Pod %s/%s, whose copy is damaged", owner.namespace, owner.name)

    async def _is_circling(self, pod: Pod, view: KubernetesView) -> bool:
        """Whether the Pod's budget counts on a Pod that waits for this repair.

        That is the Pod itself if it has a container to start. Another counts only if the budget allows some
        disruption.
        """
        if _has_container_to_start(pod):
            return True
        if not (needing := dict(islice(self._needing_the_same(pod, view), MAX_PODS_A_CALL))):
            return False
        # If the copy is only missing, they can fetch it.
        starts = (await asyncio.to_thread(self._calls.progress, uids=list(needing))).starts
        waiting = [other for uid, other in needing.items() if not _is_under_way(starts.get(uid))]
        budgets = self._kube.list(Budget, namespace=owner_of(pod).namespace)
        own = [budget async for budget in budgets if _covers(budget, [pod])]
        return bool(own) and all(_allows_some(budget) and _covers(budget, waiting) for budget in own)

    def _needing_the_same(self, pod: Pod, view: KubernetesView) -> Iterator[tuple[str, Pod]]:
        """The Pods that have yet to mount its damaged version on its node, and can start nowhere else."""
        node, versions = pod.spec.nodeName or "", view.unsound.get(owner_of(pod).uid, ())
        for uid, other in self._pods.items():
            if (
                _phase(other) == "Pending"
                and uid not in view.unsound
                and other.metadata.namespace == pod.metadata.namespace
                and (other.spec.nodeName == node or self._refused_by(uid) == machine_name(node))
                and not _versions(other).isdisjoint(versions)
            ):
                yield uid, other


def _is_under_way(start: StartView | None) -> bool:
    """A start that must wait for a repair is turned down before it has fetched a byte."""
    if start is None:
        return False
    return start.state is not State.QUEUED or bool(
        start.progress and start.progress.phase is not Phase.WAITING
    )


def _has_container_to_start(pod: Pod) -> bool:
    status = pod.status or PodStatus()
    containers = (*(status.initContainerStatuses or ()), *(status.containerStatuses or ()))
    return any(each.state and each.state.waiting is not None for each in containers)


def _phase(pod: Pod) -> str | None:
    return pod.status.phase if pod.status else None


def _versions(pod: Pod) -> set[str]:
    return {(source.volumeAttributes or {}).get(VERSION, "").strip() for source in sources_of(pod).values()}


def _covers(budget: Budget, pods: Iterable[Pod]) -> bool:
    """Whether it covers any of them."""
    selector = budget.spec.selector if budget.spec else None
    return selector is not None and any(selects(selector, pod.metadata.labels or {}) for pod in pods)


def _allows_some(budget: Budget) -> bool:
    """Whether it would allow an eviction if all its Pods were healthy."""
    status = budget.status
    return status is not None and status.expectedPods > status.desiredHealthy
