"""A gate controller that keeps its lease while the real API server refuses it the list of all Pods."""

import copy
from collections.abc import Iterator
from pathlib import Path

import pytest
from lightkube.resources.core_v1 import Pod

from tests.support.clusters.local import Up, eventually, publish
from tests.support.kubernetes.control_plane import control_plane, pod
from tests.support.kubernetes.gate_scene import Scene, mount
from tests.support.kubernetes.gates import join_kubernetes, running_gates
from weightline.client.kubernetes import KubernetesCalls

ACCOUNT = "--serviceaccount=default:gate"


@pytest.fixture
def scene(up: Up, tmp_path: Path) -> Iterator[Scene]:
    cluster = up(machines=1)
    with control_plane(tmp_path / "plane") as plane, cluster.client() as client:
        join_kubernetes(cluster, plane)
        publish(cluster, "small:1", 50_000, warm=0)
        plane.kubectl("create", "serviceaccount", "gate")
        plane.kubectl("create", "rolebinding", "own", "--clusterrole=cluster-admin", ACCOUNT)
        for kind in ("nodes", "pods", "persistentvolumes"):
            plane.kubectl("create", "clusterrole", kind, "--verb=list,watch", f"--resource={kind}")
            plane.kubectl("create", "clusterrolebinding", kind, f"--clusterrole={kind}", ACCOUNT)
        as_gate, token = copy.copy(plane), plane.kubectl("create", "token", "gate").strip()
        as_gate.kubeconfig = plane.write_kubeconfig(tmp_path / "kubeconfig", token)
        with running_gates(cluster.layout.cluster_file, as_gate) as gates:
            eventually(lambda: KubernetesCalls(client).read().allowed)
            yield Scene(cluster, client, plane, plane.client(), gates)


def stall(scene: Scene) -> None:
    logs = list(scene.plane.folder.glob("gate-*.log"))
    before = [len(log.read_text()) for log in logs]
    scene.plane.kubectl("delete", "clusterrolebinding", "pods")
    for log, seen in zip(logs, before, strict=True):
        eventually(lambda log=log, seen=seen: "cannot follow pods" in log.read_text()[seen:])


def test_no_version_is_purged_on_a_list_that_may_lack_a_pod(scene: Scene) -> None:
    stall(scene)
    scene.kube.create(pod("unseen", "small:1", schedulingGates=[{"name": "example.com/queue"}]))
    publish(scene.cluster, "small:2", 50_000, warm=0)
    scene.client.retain("small", 1)
    eventually(lambda: "gate controller" in next(scene.client.retention()).spared.get("small:1", ""))
    scene.plane.kubectl("create", "clusterrolebinding", "pods", "--clusterrole=pods", ACCOUNT)
    eventually(lambda: next(scene.client.retention()).spared == {"small:1": "a Pod names it"})


async def test_only_a_pod_that_has_gone_gives_up_its_gpus(scene: Scene) -> None:
    stall(scene)
    await mount(scene, "live", "small:1")
    await mount(scene, "gone", "small:1")
    scene.kube.delete(Pod, "gone", grace_period=0)
    calls, live = KubernetesCalls(scene.client), scene.get("live").metadata.uid
    eventually(lambda: set(calls.read().with_gpus) <= {live})
    assert calls.read().with_gpus == (live,)
