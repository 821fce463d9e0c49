"""Takes Pods off damaged copies, and off nodes whose disks cannot take their copies.

No container can start on a damaged copy, and it is repaired only once no Pod on its node has it mounted.
"""

import asyncio
import logging
import time
from collections.abc import Callable, Iterable
from contextlib import suppress
from math import inf

from httpx2 import HTTPError
from lightkube import ApiError, AsyncClient
from lightkube.models.meta_v1 import DeleteOptions, ObjectMeta, Preconditions
from lightkube.resources import apps_v1, core_v1
from msgspec.structs import replace

from weightline.client.kubernetes import KubernetesCalls
from weightline.kubernetes.events import Notice, write_event
from weightline.kubernetes.gate.circles import Repair, StatefulSet, is_healthy, stateful_set_of, to_delete
from weightline.kubernetes.gate.transport import Connection
from weightline.kubernetes.node import machine_name
from weightline.kubernetes.objects import Budget, Pod
from weightline.kubernetes.pods import gpus_of, has_ended, owner_of, sources_of, spec_of
from weightline.records.pods import MAX_PODS_A_CALL, KubernetesView
from weightline.records.reasons import Code, WeightlineError
from weightline.records.starts import Owner

CIRCLE_S = 5.0
"""How long a budget and a repair must wait for each other. A new Pod asks for its copy sooner."""
READY_WAIT_S = 900.0
"""How long a budget counts on a Pod that is not healthy, which may itself be waiting for another."""
ROOM_WAIT_S = 300.0
"""How long a Pod may hold GPUs on a node that has no disk room for it, or whose store has failed."""
_HELD_BY_A_BUDGET = (429, 500)
"""The second is for a Pod that has two."""

log = logging.getLogger(__name__)


class Evictions:
    """Evicts within disruption budgets, unless a budget and the repair wait for each other.

    `refused_by` gives, for the UID of a gated Pod, the machine that last turned it down for a damaged copy,
    and `is_barred` whether it may run on none.
    """

    def __init__(
        self,
        connection: Connection,
        calls: KubernetesCalls,
        refused_by: Callable[[str], str | None],
        is_barred: Callable[[str], bool] = lambda _: False,
    ) -> None:
        self.notices: dict[Owner, Notice] = {}
        """For the Pods whose eviction was last refused."""
        self._connection = connection
        self._kube: AsyncClient = connection.client
        self._calls = calls
        self._refused_by = refused_by
        self._is_barred = is_barred
        self._circling_since: dict[str, float] = {}
        self._roomless_since: dict[str, float] = {}
        self._pods: dict[str, Pod] = {}
        """By UID: those that have Weightline volumes, have not ended, and are not being deleted."""
        self._unhealthy: dict[str, tuple[Pod, float]] = {}
        """By UID, and since when: any that a budget may be waiting for, or for whose successor it may."""

    def set_pod(self, pod: Pod) -> None:
        uid = owner_of(pod).uid
        _, since = self._unhealthy.get(uid, (pod, time.monotonic()))
        self.remove_pod(uid)
        live = not pod.metadata.deletionTimestamp and not has_ended(pod)
        if live and sources_of(pod):
            self._pods[uid] = pod
        # Any other owner makes the successor at once.
        if not is_healthy(pod) and (live or (pod.metadata.deletionTimestamp and stateful_set_of(pod))):
            self._unhealthy[uid] = pod, since

    def remove_pod(self, uid: str) -> None:
        self._pods.pop(uid, None)
        self._unhealthy.pop(uid, None)

    def lose_sight(self) -> None:
        """A circle that is seen before a gap and after it need not have lasted."""
        self._circling_since = {}

    async def evict(self, view: KubernetesView) -> None:
        notices, held = {}, set()
        own = (each for each in view.damaged if self._is_on(each.uid, view.damaged_on.get(each.uid)))
        view = replace(view, damaged=tuple(own))
        for owner in view.damaged:
            try:
                await self._ask_to_evict(owner)
                self._pods.pop(owner.uid, None)
                log.warning("evicted Pod %s/%s, whose copy is damaged", owner.namespace, owner.name)
            except HTTPError as error:
                if owner not in self.notices:
                    log.warning("cannot evict Pod %s/%s yet: %s", owner.namespace, owner.name, error)
                message = f"its copy is damaged, and is repaired once this Pod can be evicted: {error}"
                notices[owner] = Notice("Warning", "CopyDamaged", message)
                if isinstance(error, ApiError) and error.status.code in _HELD_BY_A_BUDGET:
                    held.add(owner)
        self.notices = notices
        await self._evict_the_roomless(view)
        await self._break_circles(view, held)

    def _is_on(self, uid: str, machine: str | None) -> bool:
        """A machine speaks only for its own Pods."""
        pod = self._pods.get(uid)
        return pod is not None and machine == machine_name(pod.spec.nodeName or "")

    async def _evict_the_roomless(self, view: KubernetesView) -> None:
        now, before = time.monotonic(), self._roomless_since
        here = (uid for uid, machine in view.roomless.items() if self._is_on(uid, machine))
        failed = {*view.failed_stores}
        pending = (uid for uid, pod in self._pods.items() if _phase(pod) == "Pending") if failed else ()
        storeless = {uid for uid in pending if machine_name(self._pods[uid].spec.nodeName or "") in failed}
        stuck = {uid: self._pods[uid] for uid in (*here, *storeless) if gpus_of(self._pods[uid])}
        self._roomless_since = {uid: before.get(uid, now) for uid in stuck}
        overdue = [uid for uid in stuck if now - self._roomless_since[uid] >= ROOM_WAIT_S][:MAX_PODS_A_CALL]
        for owner in [owner_of(stuck[uid]) for uid in await self._without_a_start(overdue)]:
            lack, code = (
                ("working store", Code.DISK_ERROR)
                if owner.uid in storeless
                else ("disk room", Code.NO_DISK_SPACE)
            )
            why = f"its node has had no {lack} for its copy for {ROOM_WAIT_S:g} s [{code}]"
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

    async def _break_circles(self, view: KubernetesView, held: set[Owner]) -> None:
        before, self._circling_since = self._circling_since, {}
        if not held:
            return
        budgets = {
            namespace: [budget async for budget in self._kube.list(Budget, namespace=namespace)]
            for namespace in {owner.namespace for owner in held}
        }
        pods = {uid: pod for uid, (pod, _) in self._unhealthy.items()} | self._pods
        live = (owner.uid for owner in view.damaged if owner.uid in self._pods)
        damaged = {uid: _repairs_for(pods[uid], view) for uid in live}
        successors = await self._successors({repair for each in damaged.values() for repair in each}, view)
        scales = await self._scales(pods[uid] for uid in (*damaged, *successors) if uid in pods)
        now = time.monotonic()
        overdue = {uid for uid, (_, since) in self._unhealthy.items() if now - since >= READY_WAIT_S}
        doomed = to_delete(damaged, successors, pods, budgets, overdue, scales)
        self._circling_since = {uid: before.get(uid, now) for uid in doomed}
        for owner in (each for each in held if now >= self._circling_since.get(each.uid, inf) + CIRCLE_S):
            try:
                await self._connection.delete_pod(owner)
                log.warning("deleted Pod %s/%s, whose budget waits for a repair", owner.namespace, owner.name)
            except HTTPError as error:
                log.warning("cannot delete Pod %s/%s yet: %s", owner.namespace, owner.name, error)

    async def _scales(self, pods: Iterable[Pod]) -> dict[StatefulSet, int]:
        scales = {}
        for namespace, name in filter(None, {stateful_set_of(pod) for pod in pods if not is_healthy(pod)}):
            # Its Pods may outlive it, and another project's kind may have the same name.
            with suppress(ApiError):
                spec = (await self._kube.get(apps_v1.StatefulSet.Scale, name, namespace=namespace)).spec
                scales[namespace, name] = (spec and spec.replicas) or 0
        return scales

    async def _successors(self, repairs: set[Repair], view: KubernetesView) -> dict[str, set[Repair]]:
        """The Pods that have yet to mount a damaged version on its node, and can start nowhere else.

        Nobody's leaving would help one that was refused for another reason. So that one counts only where
        the bytes are known to be wrong, and no server is better than one that reads them.
        """
        needing: dict[str, set[Repair]] = {}
        wrong = {(machine, version) for machine, versions in view.wrong_bytes.items() for version in versions}
        for uid, pod in self._pods.items():
            if _phase(pod) == "Pending" and uid not in view.unsound and len(needing) < MAX_PODS_A_CALL:
                machine = machine_name(pod.spec.nodeName) if pod.spec.nodeName else self._refused_by(uid)
                versions = _versions(pod)
                awaited = repairs & {(machine, version) for version in versions}
                if pod.spec.nodeName and view.awaiting_repair.get(uid) != machine:
                    awaited &= wrong
                elif self._is_barred(uid):
                    awaited = {
                        (holder, version) for holder, version in repairs & wrong if version in versions
                    }
                if awaited:
                    needing[uid] = awaited
        # If the copy is only missing, they can fetch it.
        return {uid: needing[uid] for uid in await self._without_a_start(list(needing))}

    async def _without_a_start(self, uids: list[str]) -> list[str]:
        """A start that lacks room, or must wait for a repair, is turned down at once.

        So any live one is under way, even if it only waits, as for a file that another fetch brings.
        """
        starts = (await asyncio.to_thread(self._calls.progress, uids=uids)).starts if uids else {}
        return [uid for uid in uids if uid not in starts]


def _repairs_for(pod: Pod, view: KubernetesView) -> set[Repair]:
    """A Pod on a copy that the store has already replaced is in nobody's way but its own."""
    uid, machine = owner_of(pod).uid, machine_name(pod.spec.nodeName or "")
    return {(machine, version) for version in view.unsound.get(uid) or (uid,)}


def _phase(pod: Pod) -> str | None:
    return pod.status.phase if pod.status else None


def _versions(pod: Pod) -> set[str]:
    """The copies that it mounts. One whose volumes are invalid waits for none."""
    with suppress(WeightlineError):
        if spec := spec_of(pod):
            return set(spec.versions)
    return set()
