"""Keeps the catalog's picture of the cluster right: its Nodes, and what each namespace may mount."""

import asyncio
import logging
import time
from collections.abc import Awaitable, Callable, Sequence
from itertools import islice

from httpx2 import HTTPError
from lightkube import AsyncClient
from lightkube.types import PatchType
from msgspec.structs import replace

from weightline.client.kubernetes import KubernetesCalls
from weightline.kubernetes import objects
from weightline.kubernetes.gate.cluster import Cluster
from weightline.kubernetes.gate.constraints import NodeFacts
from weightline.kubernetes.gate.evictions import Evictions
from weightline.kubernetes.gate.settings import Settings
from weightline.kubernetes.gate.steering import Steering
from weightline.kubernetes.pods import (
    CORDONED_TAINT,
    ENROLLED_LABEL,
    MACHINE_LABEL,
    NOT_READY_TAINT,
    has_ended,
    owner_of,
)
from weightline.records.machines import Node
from weightline.records.pods import MAX_PODS_A_CALL, KubernetesView, PodAccess
from weightline.records.reasons import WeightlineError
from weightline.records.starts import Owner

PERIOD_S = 1.0
FORGET_AFTER_S = 5.0
"""How long a machine must be both silent and without its Node."""
FORGET_ANSWERING_AFTER_S = 30.0
"""The same for one that still answers, whose kubelet may be about to register it again."""
FORGOTTEN_A_PASS = 50
GROUPS_A_CALL = 16
"""How many groups of Pods one call describes. It is small because each may list every machine."""
SAME_MACHINE_AFTER_S = 10.0
"""A machine that still answers this long after its Node was replaced has only registered again."""
FREE_GPUS_AFTER_S = 10.0
"""How long a start must count the GPUs of an unseen Pod before the API server is asked about it."""
PODS_ASKED_A_PASS = 32
TAINTS_A_PASS = 50

log = logging.getLogger(__name__)


class Upkeep:
    """Compares the catalog with the cluster once a second, so a restore or a lost call mends itself."""

    def __init__(
        self,
        kube: AsyncClient,
        calls: KubernetesCalls,
        cluster: Cluster,
        steering: Steering,
        evictions: Evictions,
        settings: Callable[[], Settings],
        is_asking_to_enrol: Callable[[str], bool],
        sees_all_pods: Callable[[], bool] = lambda: True,
    ) -> None:
        self._kube = kube
        self._calls = calls
        self._cluster = cluster
        self._steering = steering
        self._evictions = evictions
        self._settings = settings
        self._is_asking_to_enrol = is_asking_to_enrol
        self._sees_all_pods = sees_all_pods
        self._described: dict[str, Node | None] | None = None
        """What the catalog has, for each machine that is a Kubernetes node."""
        self._digests: dict[str, str] = {}
        """What the catalog has, for each group of Pods."""
        self._silent: set[str] = set()
        self._orphaned_at: dict[str, float] = {}
        self._replaced_at: dict[str, float] = {}
        self._mounting: set[str] = set()
        self._podless_since: dict[str, float] = {}
        self._tainted_since: dict[str, float] = {}
        self._writing = asyncio.Lock()
        self._writes = 0

    async def run(self) -> None:
        self._evictions.lose_sight()
        while True:
            await _logging_failure("compare the catalog with the cluster", self._compare())
            await asyncio.sleep(PERIOD_S)

    async def describe_nodes(self) -> None:
        """Returns once the catalog knows of the settings, and of every change to Nodes and groups so far."""
        async with self._writing:
            if self._described is None:
                await self._adopt(await asyncio.to_thread(self._calls.read))
            await self._describe_groups()
            described = self._described or {}
            names, self._cluster.changed = self._cluster.changed, set()
            changes = {
                name: node
                for name in names & described.keys()
                if (node := self._description(name, described[name])) != described[name]
            }
            if changes:
                self._writes += 1
                try:
                    await asyncio.to_thread(self._calls.describe_nodes, changes)
                except WeightlineError:
                    self._cluster.changed.update(changes)
                    raise
                described.update(changes)

    async def _describe_groups(self) -> None:
        while True:
            groups = self._cluster.groups
            differing = (group for name, group in groups.items() if self._digests.get(name) != group.digest)
            written = list(islice(differing, GROUPS_A_CALL))
            dropped = list(islice(self._digests.keys() - groups.keys(), MAX_PODS_A_CALL))
            if not (written or dropped):
                return
            self._writes += 1
            await asyncio.to_thread(self._calls.describe_groups, written, dropped)
            self._digests |= {group.name: group.digest for group in written}
            for name in dropped:
                del self._digests[name]

    async def _compare(self) -> None:
        writes = self._writes + self._writing.locked()
        try:
            view = await asyncio.to_thread(self._calls.read)
        except WeightlineError:
            self._evictions.lose_sight()
            raise
        async with self._writing:
            await self._adopt(view, stale=writes != self._writes)
        self._steering.release_unexpected(view.unclaimed)
        self._cluster.drop_idle_groups(self._steering.groups)
        await self._describe_needs(view)
        await self._find_startless_pods()
        await self._mark_replaced_nodes(view)
        await self._forget_orphans(view.unregistered)
        await self._free_gpus(view.with_gpus)
        await self._show_cordons(set(view.cordoned))
        await self._remove_taints(view)
        await self._evictions.evict(view)

    async def _describe_needs(self, view: KubernetesView) -> None:
        """While a watch is broken it says nothing, so no version that a Pod may mount is purged."""
        if view.needs and self._sees_all_pods():
            access = PodAccess(self._settings().allowed_versions)
            if (needs := self._cluster.versions.update(view.needs, access, time.monotonic())) != view.needs:
                telling = asyncio.to_thread(self._calls.describe_needs, needs)
                await _logging_failure("say which versions Pods name", telling)

    async def _free_gpus(self, uids: Sequence[str]) -> None:
        """An adoption or a restore brings back the GPUs of a start whose Pod has gone."""
        now, before = time.monotonic(), self._podless_since
        podless = (uid for uid in uids if not self._cluster.counts_gpus_of(uid))
        self._podless_since = {uid: before.get(uid, now) for uid in podless}
        due = [uid for uid, since in self._podless_since.items() if now - since >= FREE_GPUS_AFTER_S]
        if due := due[:PODS_ASKED_A_PASS]:
            self._podless_since |= dict.fromkeys(due, now)
            starts = (await asyncio.to_thread(self._calls.progress, uids=due)).starts.values()
            freeing = (self._free_gpus_if_gone(start.owner) for start in starts if start.owner)
            await asyncio.gather(*(_logging_failure("look for a Pod", each) for each in freeing))

    async def _free_gpus_if_gone(self, owner: Owner) -> None:
        """The watch may only be behind, so it asks the API server."""
        named = self._kube.list(objects.Pod, namespace=owner.namespace, fields={"metadata.name": owner.name})
        if not [pod async for pod in named if owner_of(pod) == owner and not has_ended(pod)]:
            self._steering.free_gpus_of(owner.uid)

    async def _mark_replaced_nodes(self, view: KubernetesView) -> None:
        """Notes on a new Node that its name is enrolled for an older one, which the catalog soon forgets."""
        marking = [
            self._mark_as_replacing(node, described.uid)
            for name, described in view.nodes.items()
            if (node := self._cluster.nodes.get(name)) and ENROLLED_LABEL not in node.labels
            if described and described.uid not in ("", node.uid)
        ]
        await asyncio.gather(*(_logging_failure("label a new Node", each) for each in marking))

    async def _mark_as_replacing(self, node: NodeFacts, old_uid: str) -> None:
        """It fails if the Node's own host has enrolled meanwhile."""
        path = f"/metadata/labels/{ENROLLED_LABEL.replace('/', '~1')}"
        patch = [{"op": "test", "path": path, "value": None}, {"op": "add", "path": path, "value": old_uid}]
        await self._kube.patch(objects.Node, node.name, patch, patch_type=PatchType.JSON)

    async def _show_cordons(self, cordoned: set[str]) -> None:
        """Kubernetes places Pods, so only a taint keeps them off a machine that takes no new starts."""
        wrong = [
            (self._taint if name in cordoned else self._untaint, node)
            for name, node in self._cluster.nodes.items()
            if (name in cordoned) != any(taint.key == CORDONED_TAINT for taint in node.taints)
        ]
        mending = (mend(node, CORDONED_TAINT) for mend, node in wrong[:TAINTS_A_PASS])
        await asyncio.gather(*(_logging_failure("change a Node's taints", each) for each in mending))

    async def _remove_taints(self, view: KubernetesView) -> None:
        """If a Node has not enrolled, the agent that answers may be an older host's. A new one soon asks."""
        now, before = time.monotonic(), self._tainted_since
        ready = [
            node
            for name, node in self._cluster.nodes.items()
            if any(taint.key == NOT_READY_TAINT for taint in node.taints)
            if MACHINE_LABEL in node.labels and name in view.nodes and name not in self._silent
        ]
        self._tainted_since = {node.uid: before.get(node.uid, now) for node in ready}
        for node in ready:
            if node.labels.get(ENROLLED_LABEL) == node.uid or (
                now - self._tainted_since[node.uid] >= SAME_MACHINE_AFTER_S
                and not self._is_asking_to_enrol(node.name)
            ):
                await _logging_failure(
                    f"remove the taint from {node.name}", self._untaint(node, NOT_READY_TAINT)
                )

    async def _adopt(self, view: KubernetesView, stale: bool = False) -> None:
        """A `stale` view was read while Nodes were being described, so it may lack those changes."""
        if view.allowed != (allowed := self._settings().allowed_versions) or not view.confirmed:
            await asyncio.to_thread(self._calls.allow, allowed)
            self._steering.ask_again()
        before, self._silent = self._described or {}, set(view.silent)
        self._described = {
            name: (node and before.get(name, node)) if stale else node for name, node in view.nodes.items()
        }
        if not stale:
            self._digests = dict(view.groups)
        self._cluster.changed.update(view.nodes)

    def _description(self, machine: str, described: Node | None) -> Node:
        """A machine keeps a deleted Node's UID until it is forgotten, or proves to be the new Node too."""
        node, old_uid = self._cluster.describe(machine), described.uid if described else ""
        if machine not in self._cluster.nodes:
            return replace(node, uid=old_uid)
        if old_uid not in ("", node.uid):
            since = self._replaced_at.setdefault(machine, time.monotonic())
            if machine in self._silent or time.monotonic() - since < SAME_MACHINE_AFTER_S:
                return replace(node, uid=old_uid)
        self._replaced_at.pop(machine, None)
        return node

    async def _find_startless_pods(self) -> None:
        """Only Pods that were mounting at the last pass too, since a claim takes a moment."""
        lingering = list(islice(self._mounting & self._cluster.mounting, MAX_PODS_A_CALL))
        self._mounting = set(self._cluster.mounting)
        if lingering:
            known = (await asyncio.to_thread(self._calls.progress, uids=lingering)).starts
            for uid in lingering:
                self._cluster.set_has_start(uid, uid in known)

    async def _forget_orphans(self, unregistered: Sequence[str]) -> None:
        """A machine that still answers under a new Node of its name is kept."""
        now, nodes = time.monotonic(), self._cluster.nodes
        orphans = [name for name in unregistered if name not in nodes] + [
            name
            for name, described in (self._described or {}).items()
            if name not in nodes
            or (name in self._silent and described and described.uid not in ("", nodes[name].uid))
        ]
        self._orphaned_at = {name: self._orphaned_at.get(name, now) for name in orphans}
        answering = (self._described or {}).keys() - self._silent
        due = [
            name
            for name, since in self._orphaned_at.items()
            if now - since >= (FORGET_ANSWERING_AFTER_S if name in answering else FORGET_AFTER_S)
        ]
        for name in due[:FORGOTTEN_A_PASS]:
            log.info("forgetting machine %s, whose Node was deleted", name)
            self._replaced_at.pop(name, None)
            await _logging_failure(f"forget {name}", asyncio.to_thread(self._calls.forget, name))

    async def _taint(self, node: NodeFacts, key: str) -> None:
        path = "/spec/taints"
        begin: list[dict[str, object]] = [
            {"op": "test", "path": path, "value": None},
            {"op": "add", "path": path, "value": []},
        ]
        add = {"op": "add", "path": f"{path}/-", "value": {"key": key, "effect": "NoSchedule"}}
        patch = [add] if node.taints else [*begin, add]
        await self._kube.patch(objects.Node, node.name, patch, patch_type=PatchType.JSON)

    async def _untaint(self, node: NodeFacts, key: str) -> None:
        path = f"/spec/taints/{[taint.key for taint in node.taints].index(key)}"
        patch = [
            {"op": "test", "path": f"{path}/key", "value": key},
            {"op": "remove", "path": path},
        ]
        await self._kube.patch(objects.Node, node.name, patch, patch_type=PatchType.JSON)


async def _logging_failure(aim: str, work: Awaitable[object]) -> None:
    try:
        await work
    except (WeightlineError, HTTPError) as error:
        log.warning("cannot %s, and will try again: %s", aim, str(error) or repr(error))
