"""Uneven load of Pods, with and without gates, in namespaces that may mount more or less."""

import asyncio
import time
from pathlib import Path
from random import Random

from httpx2 import HTTPError
from lightkube import ALL_NS, ApiError, AsyncClient
from lightkube.resources.core_v1 import Event, Pod

from tests.support.faults.caller import Caller
from tests.support.faults.load import Load
from tests.support.faults.pods.kubelets import RecordingKubelets
from tests.support.kubernetes.control_plane import pod
from weightline.kubernetes.gate.watching import follow

ALLOWED = {"default": ["*"], "team": ["m0:*", "m1:*", "m2:*", "m3:*", "m4:v1"]}
NAMESPACES = {"default": 80, "team": 17, "stranger": 3}
CLIENTS_A_MACHINE = 3


class PodLoad(Load):
    """It has the other load's models and operator. Pods take the place of its starts."""

    def __init__(
        self, caller: Caller, folder: Path, seed: int, kube: AsyncClient, kubelets: RecordingKubelets
    ) -> None:
        super().__init__(caller, folder, seed)
        self.kubelets = kubelets
        self._kube = kube
        self._note = caller.recorder.note

    async def play(self) -> None:
        """Returns once `running` is false and every Pod has been deleted."""
        nodes = list(self.kubelets.drivers)
        clients = range(CLIENTS_A_MACHINE * len(nodes))
        await asyncio.gather(
            *(self._scale(nodes, self._random(f"pods {index}")) for index in clients),
            self._operate(nodes, self._random("operator")),
            self._stop_starts(self._random("stops")),
        )

    async def follow_pod_events(self) -> None:
        seen = set()

        def note(event: Event) -> None:
            """A watch that broke lists the old events again, and they are no news."""
            version = event.metadata.uid, event.metadata.resourceVersion
            if event.source and event.source.component == "weightline" and version not in seen:
                seen.add(version)
                self._note("pod_event", uid=event.involvedObject.uid, type=event.type, message=event.message)

        await follow(self._kube, Event, note, lambda *_: None, asyncio.Event(), namespace=ALL_NS)

    async def run_pod(self, wanted: Pod, patience_s: float, hold_s: float) -> bool:
        """Whether its container ran in time."""
        name, namespace = wanted.metadata.name, wanted.metadata.namespace
        while True:
            try:
                await self._kube.create(wanted)
                break
            except HTTPError as error:
                if _has_status(error, 409):
                    break
                await asyncio.sleep(0.3)
        deadline = time.monotonic() + patience_s
        while name not in self.kubelets.started and time.monotonic() < deadline:
            await asyncio.sleep(0.05)
        if started := name in self.kubelets.started:
            await asyncio.sleep(hold_s)
        self._note("pod_deleting", name=name)
        while True:
            try:
                await self._kube.delete(Pod, name, namespace=namespace, grace_period=0)
                return started
            except HTTPError as error:
                if _has_status(error, 404):
                    return started
                await asyncio.sleep(0.3)

    async def _scale(self, nodes: list[str], rng: Random) -> None:
        while self.running:
            namespace = rng.choices(list(NAMESPACES), list(NAMESPACES.values()))[0]
            versions = [self._popular(rng) for _ in range(rng.choices([1, 2], [4, 1])[0])]
            if rng.random() < 0.02:
                versions[-1] = "unpublished:v0"
            way = rng.choice([{"gated": True}, {"gated": True}, {"gated": False}, None])
            spec = way or {"gated": False, "nodeName": rng.choice(nodes)}
            patience_s = rng.choices([0.1, 2, 16], [15, 65, 20])[0]
            hold_s = rng.choices([0.02, 0.5, 2, 15], [35, 40, 20, 5])[0]
            pods = [
                pod(self.new_key(), *versions, namespace=namespace, gpus=1, **spec)
                for _ in range(rng.choices([1, 2, 5], [75, 20, 5])[0])
            ]
            await asyncio.gather(*(self.run_pod(each, patience_s, hold_s) for each in pods))

    async def _stop_starts(self, rng: Random) -> None:
        """An operator who mistakes a Pod's start for a server's."""
        while self.running:
            await asyncio.sleep(rng.uniform(1, 5))
            if live := await self.caller.list_all("/v1/starts?state=live&"):
                await self.caller.insist("DELETE", f"/v1/starts/{rng.choice(live)['id']}")


def _has_status(error: HTTPError, code: int) -> bool:
    return isinstance(error, ApiError) and error.status.code == code
