"""Stand-in kubelets that run containers, have the real kubelet's awkward habits, and record every call."""

import asyncio
import sys
import time
from collections import defaultdict
from collections.abc import AsyncIterator, Sequence
from contextlib import asynccontextmanager, suppress
from pathlib import Path
from random import Random

import grpc
from httpx2 import HTTPError
from lightkube.resources.core_v1 import Pod

from tests.support.faults.record import Recorder
from tests.support.kubernetes.control_plane import ControlPlane
from tests.support.kubernetes.kubelets import CALL_S, FIRST_PAUSE_S, Kubelets, unmount_all
from weightline.kubernetes.csi import binding, protocol
from weightline.kubernetes.csi.process import socket_path
from weightline.lab.cluster import LocalCluster

# After any other status the kubelet takes it that nothing was mounted, and never unpublishes.
UNCERTAIN = {"CANCELLED", "DEADLINE_EXCEEDED", "UNAVAILABLE", "RESOURCE_EXHAUSTED", "ABORTED"}
# Shorter than the real kubelet's, so that more calls fall inside faults.
MOST_PAUSE_S = 4.0


class RecordingKubelets(Kubelets):
    """Like a real kubelet, each knows a volume by its folder, so it carries on after a reboot."""

    def __init__(
        self, cluster: LocalCluster, plane: ControlPlane, tasks: asyncio.TaskGroup, recorder: Recorder
    ) -> None:
        super().__init__(cluster, plane, tasks)
        self.started: set[str] = set()
        """The names of the Pods whose container has run."""
        self._recorder = recorder
        self._lives: dict[str, set[asyncio.Task[None]]] = defaultdict(set)
        self._powered_off: set[str] = set()
        self._crashes: dict[str, asyncio.Event] = defaultdict(asyncio.Event)
        self._gone_since: dict[str, float] = {}
        self._creating: dict[str, set[asyncio.subprocess.Process]] = defaultdict(set)

    @asynccontextmanager
    async def powered_off(self, node: str) -> AsyncIterator[None]:
        """The node's driver, containers and mounts are gone."""
        self._powered_off.add(node)
        self.kill_driver(node)
        while lives := [life for life in self._lives[node] if life.cancel()]:
            await asyncio.wait(lives, timeout=5)
        unmount_all(self._folder(node))
        yield
        await self.start_driver(node)
        self._powered_off.remove(node)

    def kill_driver(self, node: str) -> None:
        if self.drivers[node].poll() is not None:
            self._recorder.note("exit", node=f"the driver of {node}", status=self.drivers[node].returncode)
        self.drivers[node].kill()
        self.drivers[node].wait()
        self._gone_since[node] = time.time()

    async def start_driver(self, node: str) -> None:
        if node in self._gone_since:
            self._recorder.note("driver_gone", node=node, began=self._gone_since.pop(node))
        await super().start_driver(node)

    def crash_containers(self, node: str) -> None:
        self._crashes.pop(node, asyncio.Event()).set()

    def kill_runtime(self, node: str) -> None:
        """The containers that it is creating fail, and those that run go on."""
        for process in self._creating[node]:
            with suppress(ProcessLookupError):
                process.kill()

    def _see(self, pod: Pod) -> None:
        conditions = (pod.status and pod.status.conditions) or ()
        self._recorder.note(
            "pod_seen",
            uid=pod.metadata.uid,
            name=pod.metadata.name,
            gated=bool(pod.spec.schedulingGates),
            condition=next((one.message for one in conditions if one.type == "weightline/copy"), None),
        )
        super()._see(pod)

    def _forget(self, name: str, uid: str) -> None:
        self._recorder.note("pod_gone", uid=uid)
        super()._forget(name, uid)

    async def _run(self, pod: Pod) -> None:
        node = pod.spec.nodeName
        while True:
            while node in self._powered_off:
                await asyncio.sleep(0.1)
            life = self._tasks.create_task(self._live(pod))
            self._lives[node].add(life)
            await asyncio.wait([life])
            self._lives[node].remove(life)
            if not life.cancelled():
                del self._deleted[pod.metadata.uid]
                return

    async def _live(self, pod: Pod) -> None:
        """A Pod's time on its node, from one boot until its volumes have been given back."""
        about, rng = pod.metadata, Random(pod.metadata.name)
        deleted, folder = self._deleted[about.uid], self._folder(pod.spec.nodeName) / "pods" / about.uid
        volumes = {folder / one.name / "mount": one.csi.volumeAttributes for one in pod.spec.volumes}
        began = time.time()
        self._recorder.note("pod_waits", uid=about.uid, node=pod.spec.nodeName)
        if all(await asyncio.gather(*(self._publish(pod, *each, rng) for each in volumes.items()))):
            self._recorder.note("pod_mounted", uid=about.uid, node=pod.spec.nodeName, began=began)
            while process := await self._create_container(pod, list(volumes), rng):
                async with self._running(pod, process):
                    await self._keep_running(pod, volumes, rng)
                    if deleted.is_set() and rng.random() < 0.35:
                        # As after a force-deletion while the kubelet was down.
                        await self._unpublish(pod, list(volumes))
                        await asyncio.sleep(rng.uniform(0.5, 5))
        await self._unpublish(pod, list(volumes))

    async def _keep_running(self, pod: Pod, volumes: dict[Path, dict[str, str]], rng: Random) -> None:
        """Returns when the Pod is deleted, or its container is to be restarted."""
        ends = self._deleted[pod.metadata.uid], self._crashes[pod.spec.nodeName]
        while not any(end.is_set() for end in ends) and rng.random() < 0.85:
            waits = [asyncio.create_task(end.wait()) for end in ends]
            try:
                await asyncio.wait(waits, timeout=rng.uniform(0.2, 3), return_when=asyncio.FIRST_COMPLETED)
            finally:
                for wait in waits:
                    wait.cancel()
            if rng.random() < 0.4:
                # A restarted kubelet asks again.
                target, attributes = rng.choice(list(volumes.items()))
                await self._call(pod, "NodePublishVolume", target, attributes, repeated=True)

    async def _create_container(
        self, pod: Pod, targets: Sequence[Path], rng: Random
    ) -> asyncio.subprocess.Process | None:
        """Tries until it runs, or the Pod is deleted."""
        uid, node, root = pod.metadata.uid, pod.spec.nodeName, self._plane.folder / "container-root"
        root.mkdir(exist_ok=True)
        asked_at = time.time()
        while not self._deleted[uid].is_set():
            attempt = {"uid": uid, "node": node, "sent": time.time(), "ran": False}
            process = await asyncio.create_subprocess_exec(
                *(sys.executable, "-IS", Path(__file__).with_name("container.py")),
                *(self._recorder.folder / "containers.jsonl", root, uid, str(asked_at), *targets),
                stdin=asyncio.subprocess.PIPE,
                stdout=asyncio.subprocess.PIPE,
            )
            self._creating[node].add(process)
            try:
                # A short limit stands for a runtime that dies at some step.
                with suppress(TimeoutError):
                    async with asyncio.timeout(CALL_S if rng.random() < 0.9 else rng.uniform(0.005, 0.1)):
                        attempt["ran"] = bool(await process.stdout.readline())
            finally:
                self._creating[node].remove(process)
                self._recorder.note("container", **attempt)
                if not attempt["ran"]:
                    with suppress(ProcessLookupError):
                        process.kill()
            if attempt["ran"]:
                return process
            await process.wait()
            await asyncio.sleep(FIRST_PAUSE_S)
        return None

    @asynccontextmanager
    async def _running(self, pod: Pod, process: asyncio.subprocess.Process) -> AsyncIterator[None]:
        about = pod.metadata
        try:
            self.started.add(about.name)
            running = {"metadata": {"uid": about.uid}, "status": {"phase": "Running"}}
            with suppress(HTTPError):
                await self._kube.patch(Pod.Status, about.name, running, namespace=about.namespace)
            yield
        finally:
            process.stdin.close()
            await process.wait()

    async def _publish(self, pod: Pod, target: Path, attributes: dict[str, str], rng: Random) -> bool:
        """False if the Pod is deleted first. A call that is under way then runs on."""
        pause_s, deleted = FIRST_PAUSE_S, self._deleted[pod.metadata.uid]
        while not deleted.is_set():
            target.parent.mkdir(parents=True, exist_ok=True)
            # A short limit stands for a kubelet that is restarted during the call.
            limit_s = CALL_S if rng.random() < 0.8 else rng.uniform(0.005, 0.3)
            status = await self._call(pod, "NodePublishVolume", target, attributes, limit_s)
            if status == "OK":
                return True
            if status not in UNCERTAIN and not binding.is_bound(target):
                with suppress(FileNotFoundError):
                    target.rmdir()
                target.parent.rmdir()
            await asyncio.sleep(pause_s)
            pause_s = min(MOST_PAUSE_S, 2 * pause_s)
        return False

    async def _unpublish(self, pod: Pod, targets: Sequence[Path]) -> None:
        for target in (target for target in targets if target.parent.exists()):
            while await self._call(pod, "NodeUnpublishVolume", target) != "OK":
                await asyncio.sleep(FIRST_PAUSE_S)
            target.parent.rmdir()

    async def _call(
        self,
        pod: Pod,
        method: str,
        target: Path,
        attributes: dict[str, str] | None = None,
        limit_s: float = CALL_S,
        repeated: bool = False,
    ) -> str:
        """Each call has a new connection, as the kubelet's has. Returns the name of the gRPC status."""
        about, node = pod.metadata, pod.spec.nodeName
        request: dict[str, object] = {"volume_id": f"csi-{about.uid}", "target_path": str(target)}
        if attributes:
            named = zip(
                (protocol.POD_NAME, protocol.POD_NAMESPACE, protocol.POD_UID),
                (about.name, about.namespace, about.uid),
                strict=True,
            )
            request["volume_context"] = attributes | dict(named)
        call = {"method": method, "uid": about.uid, "name": about.name, "namespace": about.namespace}
        call |= {"node": node, "target": str(target), "version": (attributes or {}).get("version")}
        call |= {"repeated": repeated, "sent": time.time(), "status": "CANCELLED", "message": ""}
        address, options = f"unix:{socket_path(self._folder(node))}", [("grpc.use_local_subchannel_pool", 1)]
        try:
            async with grpc.aio.insecure_channel(address, options) as channel:
                await protocol.stub(channel, method)(request, timeout=limit_s)
            call["status"] = "OK"
        except grpc.aio.AioRpcError as error:
            call |= {"status": error.code().name, "message": error.details()}
        finally:
            self._recorder.note("csi", **call, bound=binding.is_bound(target))
        return call["status"]
