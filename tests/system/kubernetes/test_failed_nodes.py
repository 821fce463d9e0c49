"""Kubernetes sends no Pod to a node that cannot mount anything, and evicts none for that."""

from collections.abc import Iterator
from contextlib import ExitStack
from pathlib import Path

import pytest
from lightkube.resources.core_v1 import Node

from tests.support.agent.loop_disk import can_mount, loop_disk
from tests.support.clusters.local import Up, eventually, restart_agent
from tests.support.kubernetes.control_plane import control_plane, pod
from tests.support.kubernetes.gate_scene import Scene
from tests.support.kubernetes.gates import join_kubernetes, running_gates


@pytest.fixture
def scene(up: Up, tmp_path: Path) -> Iterator[Scene]:
    cluster = up(machines=1, controllers=1, disk_bytes=20_000_000)
    with control_plane(tmp_path / "plane") as plane, cluster.client() as client:
        join_kubernetes(cluster, plane)
        with running_gates(cluster.layout.cluster_file, plane) as gates:
            yield Scene(cluster, client, plane, plane.client(), gates)


def taints(scene: Scene) -> list[str]:
    return [f"{each.key}:{each.effect}" for each in scene.kube.get(Node, "m0").spec.taints or ()]


@pytest.mark.skipif(not can_mount(), reason="it needs root and a loop device")
def test_a_node_is_tainted_while_its_machine_or_its_drive_is_dead(scene: Scene) -> None:
    scene.cluster.fault("kill", "m0")
    scene.client.manage("declare-dead", "m0")
    eventually(lambda: taints(scene) == ["weightline/cordoned:NoSchedule"])
    with ExitStack() as stack:
        drive = stack.enter_context(loop_disk(scene.cluster.layout.disk("m0"), 40 * 2**20))
        stack.callback(scene.cluster.fault, "kill", "m0")
        restart_agent(scene.cluster)
        eventually(lambda: not taints(scene))

        drive.shut_down()
        eventually(lambda: taints(scene) == ["weightline/cordoned:NoSchedule"])
        scene.kube.create(pod("p", gated=False))
        scene.shows("p", "Unschedulable", "PodScheduled")
        with drive.losing_power():
            pass  # It is mounted anew.
        assert scene.bound("p") == "m0"
