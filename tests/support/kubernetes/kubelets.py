"""Stand-in kubelets: one process makes the kubelet's real calls to a real CSI driver on each of many Nodes.

The drivers really mount, so use this in a mount namespace of its own.
"""

import asyncio
import os
import subprocess
import sys
import time
from collections.abc import AsyncIterator, Callable, Sequence
from contextlib import asynccontextmanager, suppress
from functools import partial
from pathlib import Path

import grpc
from lightkube import ALL_NS, ApiError
from lightkube.resources.core_v1 import Pod

from tests.support.kubernetes.control_plane import ControlPlane
from tests.support.kubernetes.gates import pods_socket
from weightline.agent.kernel import check, libc
from weightline.common.threads import in_thread
from weightline.kubernetes.csi import protocol
from weightline.kubernetes.csi.process import socket_path
from weightline.kubernetes.gate.watching import follow
from weightline.kubernetes.pods import DRIVER
from weightline.lab.cluster import LocalCluster

CALL_S = 120.0
FIRST_PAUSE_S, MOST_PAUSE_S = 0.5, 122.0
"""The real kubelet's limit on a call, and its pauses after failures."""
CREATE_AGAIN_S = 10.0
"""Its pause after a container was held back for too long."""
STARTING_AT_ONCE = 24
_MNT_DETACH = 2

OnMounted = Callable[[Pod, dict[str, Path]], None]
"""Gets a Pod whose volumes are all there, and the folder of each version."""

DEAD_PROXY = {"https_proxy": "http://127.0.0.1:0", "no_proxy": "", "NO_PROXY": ""}
"""Some clusters give every Pod a proxy, which the driver must not use for the API server."""


class Kubelets:
    """Mounts the volumes of each bound Pod and marks it as running, and unmounts them when it is deleted."""

    def __init__(self, cluster: LocalCluster, plane: ControlPlane, tasks: asyncio.TaskGroup) -> None:
        self.on_mounted: OnMounted = lambda *_: None
        self.seen_at: dict[str, float] = {}
        """When each Pod first showed in the watch, by UID, on the monotonic clock."""
        self.bound_at: dict[str, float] = {}
        self.mounted_at: dict[str, float] = {}
        """The same for its node, and for its volumes, which come before the check for its container."""
        self.failures: list[str] = []
        self.drivers: dict[str, subprocess.Popen[bytes]] = {}
        self._cluster = cluster
        self._plane = plane
        self._tasks = tasks
        self._kube = plane.async_client()
        self._channels: dict[str, grpc.aio.Channel] = {}
        self._deleted: dict[str, asyncio.Event] = {}
        self._starting = asyncio.Semaphore(STARTING_AT_ONCE)
        self._patching = asyncio.Semaphore(8)

    @property
    def pods(self) -> int:
        """Those that are bound, until their volumes have been unmounted."""
        return len(self._deleted)

    async def start_driver(self, node: str) -> None:
        """Also after the node's earlier driver has been killed."""
        folder = self._folder(node)
        socket_path(folder).parent.mkdir(parents=True, exist_ok=True)
        socket_path(folder).unlink(missing_ok=True)
        flags = ["--node", node, "--agent", pods_socket(self._cluster, node), "--kubelet-dir", folder]
        async with self._starting:
            with (folder / "driver.log").open("ab") as log:
                self.drivers[node] = subprocess.Popen(
                    [sys.executable, "-m", "weightline", "csi", *flags],
                    env=os.environ | {"KUBECONFIG": str(self._plane.kubeconfig)} | DEAD_PROXY,
                    stdout=log,
                    stderr=log,
                )
            while not socket_path(folder).exists():
                assert self.drivers[node].poll() is None, (folder / "driver.log").read_text()
                await asyncio.sleep(0.05)
        channel = self._channels.setdefault(node, grpc.aio.insecure_channel(f"unix:{socket_path(folder)}"))
        await protocol.stub(channel, "NotifyRegistrationStatus")(
            {"plugin_registered": True}, wait_for_ready=True
        )

    async def follow_pods(self, listed: asyncio.Event) -> None:
        await follow(self._kube, Pod, self._see, self._forget, listed, namespace=ALL_NS)

    def _folder(self, node: str) -> Path:
        return self._plane.folder / "kubelets" / node

    def _see(self, pod: Pod) -> None:
        uid = pod.metadata.uid
        self.seen_at.setdefault(uid, time.monotonic())
        if pod.spec.nodeName in self._channels and uid not in self._deleted:
            self._deleted[uid], self.bound_at[uid] = asyncio.Event(), time.monotonic()
            self._tasks.create_task(self._run(pod))

    def _forget(self, name: str, uid: str) -> None:
        if uid in self._deleted:
            self._deleted[uid].set()

    async def _run(self, pod: Pod) -> None:
        folder = self._folder(pod.spec.nodeName) / "pods" / pod.metadata.uid
        ours = (volume for volume in pod.spec.volumes or () if volume.csi and volume.csi.driver == DRIVER)
        volumes = {folder / volume.name / "mount": volume.csi.volumeAttributes for volume in ours}
        mounting = self._tasks.create_task(self._mount(pod, volumes))
        await self._deleted[pod.metadata.uid].wait()
        mounting.cancel()
        for target in volumes:
            await self._insist(pod, "NodeUnpublishVolume", target)
            with suppress(FileNotFoundError):
                target.parent.rmdir()
        del self._deleted[pod.metadata.uid]

    async def _mount(self, pod: Pod, volumes: dict[Path, dict[str, str]]) -> None:
        about = pod.metadata
        named = {
            protocol.POD_NAME: about.name,
            protocol.POD_NAMESPACE: about.namespace,
            protocol.POD_UID: about.uid,
        }
        for target in volumes:
            target.parent.mkdir(parents=True, exist_ok=True)
        await asyncio.gather(
            *(self._insist(pod, "NodePublishVolume", t, volume_context=a | named) for t, a in volumes.items())
        )
        self.mounted_at[about.uid] = time.monotonic()
        folders = [await self._follow(pod, target) for target in volumes]
        self.on_mounted(pod, {a["version"]: at for a, at in zip(volumes.values(), folders, strict=True)})
        running = {"metadata": {"uid": about.uid}, "status": {"phase": "Running"}}
        async with self._patching:
            with suppress(ApiError):
                await self._kube.patch(Pod.Status, about.name, running, namespace=about.namespace)

    async def _follow(self, pod: Pod, link: Path) -> Path:
        """As a node's runtime does, which has the copies checked. No Pod waits for another's thread."""
        while True:
            try:
                return await in_thread("runtime", partial(link.resolve, strict=True))
            except BlockingIOError as error:
                self.failures.append(f"{pod.metadata.name}: {error}")
            await asyncio.sleep(CREATE_AGAIN_S)

    async def _insist(self, pod: Pod, method: str, target: Path, **more: object) -> None:
        request = {"volume_id": f"{pod.metadata.uid}-{target.parent.name}", "target_path": str(target)} | more
        pause_s = FIRST_PAUSE_S
        while True:
            try:
                return await protocol.stub(self._channels[pod.spec.nodeName], method)(request, timeout=CALL_S)
            except grpc.aio.AioRpcError as error:
                self.failures.append(f"{pod.metadata.name}: {method}: {error.details()}")
            await asyncio.sleep(pause_s)
            pause_s = min(MOST_PAUSE_S, 2 * pause_s)


def unmount_all(folder: Path) -> None:
    """As a reboot does, it leaves the links and the empty folders."""
    points = [line.split()[4] for line in Path("/proc/self/mountinfo").read_text().splitlines()]
    for point in (point for point in points if point.startswith(f"{folder}/")):
        check("umount", libc.umount2(os.fsencode(point), _MNT_DETACH))


class _Finished(Exception):
    pass


@asynccontextmanager
async def running_kubelets(
    cluster: LocalCluster, plane: ControlPlane, nodes: Sequence[str]
) -> AsyncIterator[Kubelets]:
    try:
        async with asyncio.TaskGroup() as tasks:
            kubelets, listed = Kubelets(cluster, plane, tasks), asyncio.Event()
            await asyncio.gather(*map(kubelets.start_driver, nodes))
            tasks.create_task(kubelets.follow_pods(listed))
            await listed.wait()
            yield kubelets
            # This is how a task group is told to cancel what still runs.
            raise _Finished
    except* _Finished:
        pass
    finally:
        for driver in kubelets.drivers.values():
            driver.kill()
        for driver in kubelets.drivers.values():
            driver.wait()
        unmount_all(plane.folder / "kubelets")
