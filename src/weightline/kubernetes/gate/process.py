"""The gate controller's parts, wired together."""

import asyncio
import gc
import logging
import sys
import time
from pathlib import Path

from lightkube import ALL_NS
from lightkube.models.core_v1 import CSIVolumeSource
from msgspec.structs import replace

from weightline.client import Client
from weightline.client.kubernetes import KubernetesCalls
from weightline.kubernetes.api import kube_config
from weightline.kubernetes.gate import settings
from weightline.kubernetes.gate.cluster import Cluster
from weightline.kubernetes.gate.election import Election
from weightline.kubernetes.gate.enrolment import Enrolment
from weightline.kubernetes.gate.evictions import Evictions
from weightline.kubernetes.gate.steering import Steering
from weightline.kubernetes.gate.telling import keep_telling
from weightline.kubernetes.gate.transport import Connection
from weightline.kubernetes.gate.upkeep import Upkeep
from weightline.kubernetes.gate.volumes import ClaimedVolumes
from weightline.kubernetes.gate.watching import follow
from weightline.kubernetes.objects import Node, PersistentVolume, Pod
from weightline.records.reasons import WeightlineError

RELOAD_S = 1.0

log = logging.getLogger(__name__)


class GateController:
    """One replica. It always follows Nodes and Pods, so that it can take over as soon as it has the lease."""

    def __init__(self, client: Client, settings_file: Path, lease_namespace: str | None) -> None:
        self._settings_file = settings_file
        self._settings = settings.load(settings_file)
        connection = Connection(kube_config())
        self._kube = kube = connection.client
        self._calls = KubernetesCalls(client)
        self._election = Election(kube, lease_namespace or kube.namespace or "default")
        self._cluster, self._claimed = Cluster(), ClaimedVolumes(self._set_pod)
        self._volumes_listed, self._pods_listed = asyncio.Event(), asyncio.Event()
        self._steering = Steering(connection, self._calls, self._cluster, lambda: self._settings)
        self._cluster.on_gpus_freed = self._steering.free_gpus_of
        self._evictions = Evictions(
            connection, self._calls, self._steering.refused_by, self._steering.is_barred
        )
        self._enrolment = Enrolment(kube, self._calls, self._cluster, self._settings.node_account)

    async def run(self) -> None:
        gc.freeze()
        gc.set_threshold(50_000, 20, 100)
        # Calls to the controllers run on threads, which would wait 5 ms for the interpreter at each step.
        sys.setswitchinterval(0.0005)
        kube, claimed = self._kube, self._claimed
        nodes, volumes, pods = asyncio.Event(), self._volumes_listed, self._pods_listed
        async with kube, asyncio.TaskGroup() as tasks:
            tasks.create_task(self._reload_settings())
            tasks.create_task(follow(kube, Node, self._cluster.set_node, self._remove_node, nodes))
            tasks.create_task(
                follow(kube, PersistentVolume, claimed.set_volume, claimed.remove_volume, volumes)
            )
            await volumes.wait()
            tasks.create_task(follow(kube, Pod, claimed.set_pod, self._remove_pod, pods, namespace=ALL_NS))
            # With half a list, it would forget machines and cancel starts.
            await nodes.wait()
            await pods.wait()
            while True:
                await self._election.win()
                await self._lead()

    async def _lead(self) -> None:
        log.info("this replica now steers Pods")
        upkeep = Upkeep(
            self._kube,
            self._calls,
            self._cluster,
            self._steering,
            self._evictions,
            lambda: self._settings,
            self._enrolment.is_asking,
            lambda: self._pods_listed.is_set() and self._volumes_listed.is_set(),
        )
        try:
            async with asyncio.TaskGroup() as tasks:
                work = [
                    tasks.create_task(each)
                    for each in (
                        upkeep.run(),
                        self._steering.run(upkeep.describe_nodes),
                        self._enrolment.run(),
                        keep_telling(self._kube, lambda: self._steering.notices() | self._evictions.notices),
                    )
                ]
                await self._election.hold()
                for task in work:
                    task.cancel()
        finally:
            await self._election.resign()
        log.warning("this replica has lost the lease, and waits for it")

    async def _reload_settings(self) -> None:
        complaint = ""
        while True:
            await asyncio.sleep(RELOAD_S)
            try:
                self._settings, complaint = settings.load(self._settings_file), ""
            except WeightlineError as error:
                if complaint != str(error):
                    log.error("no Pod may mount anything until the settings are mended: %s", error)
                # The change that cannot be read may have been a withdrawal.
                self._settings, complaint = replace(self._settings, allowed_versions={}), str(error)

    def _set_pod(self, pod: Pod, sources: list[CSIVolumeSource]) -> None:
        self._cluster.set_pod(pod)
        self._cluster.versions.set_pod(pod, sources, time.monotonic())
        self._steering.set_pod(pod)
        self._evictions.set_pod(pod)

    def _remove_pod(self, name: str, uid: str) -> None:
        self._claimed.remove_pod(uid)
        self._cluster.remove_pod(uid)
        self._cluster.versions.remove_pod(uid, time.monotonic())
        self._steering.remove_pod(uid)
        self._evictions.remove_pod(uid)

    def _remove_node(self, name: str, uid: str) -> None:
        self._cluster.remove_node(name)
