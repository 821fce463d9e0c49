"""A gate controller with the real API server and scheduler, and real agents."""

import asyncio
from dataclasses import dataclass
from typing import Any

from lightkube import Client as Kube
from lightkube.models.core_v1 import PodCondition
from lightkube.resources.core_v1 import Node, Pod
from lightkube.types import PatchType

from tests.support.clusters.local import eventually
from tests.support.kubernetes.control_plane import ControlPlane, pod
from tests.support.kubernetes.gates import Gates, pods_socket
from weightline.client import Client
from weightline.client.kubernetes import KubernetesCalls
from weightline.kubernetes.pods import GATE, owner_of, spec_of
from weightline.lab.cluster import LocalCluster
from weightline.protocol import volumes
from weightline.records.views import StartView


@dataclass
class Scene:
    cluster: LocalCluster
    client: Client
    plane: ControlPlane
    kube: Kube
    gates: Gates

    def get(self, name: str) -> Pod:
        return self.kube.get(Pod, name)

    def condition(self, name: str, kind: str = GATE) -> PodCondition:
        found = (each for each in self.get(name).status.conditions or () if each.type == kind)
        return next(found, PodCondition(type=kind, status="Unknown", message=""))

    def shows(self, name: str, reason: str, kind: str = GATE) -> PodCondition:
        eventually(lambda: self.condition(name, kind).reason == reason)
        return self.condition(name, kind)

    def bound(self, name: str) -> str:
        return eventually(lambda: self.get(name).spec.nodeName)

    def start_of(self, name: str) -> StartView:
        return next(s for s in self.client.starts(newest_first=True) if s.owner and s.owner.name == name)

    def patch_node(self, name: str, patch: dict[str, Any]) -> None:
        self.kube.patch(Node, name, patch, patch_type=PatchType.MERGE)

    def described(self) -> dict[str, Any]:
        return KubernetesCalls(self.client).read().nodes

    def warm_on(self, machine: str, version: str) -> None:
        """By way of a Pod that is then deleted."""
        self.kube.create(pod("warmer", version, nodeSelector={"kubernetes.io/hostname": machine}))
        eventually(lambda: list(self.client.copies(version=version, machine=machine)))
        self.kube.delete(Pod, "warmer")
        eventually(lambda: not list(self.client.starts(state="live")))


async def mount(scene: Scene, name: str, version: str, gpus: int = 1) -> None:
    """Binds a Pod to m0, and plays its driver."""
    bound = scene.kube.create(pod(name, version, gpus=gpus, gated=False, nodeName="m0"))
    reader, writer = await asyncio.open_unix_connection(pods_socket(scene.cluster, "m0"))
    volumes.send(writer, volumes.Acquire(name, version, owner_of(bound), spec_of(bound)))
    while isinstance(reply := await volumes.receive(reader, volumes.Reply), volumes.Waiting):
        pass
    assert isinstance(reply, volumes.Granted), reply
    volumes.send(writer, volumes.Mounted(name))
    await volumes.receive(reader, volumes.Done)
