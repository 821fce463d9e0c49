"""The check before each container's start, on a real kubelet."""

import json
import os
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress

import psutil
import pytest

from tests.support.clusters.local import eventually, sha256_of_files
from tests.support.kubernetes.installed_chart import Installation, container_pod, installed_chart
from tests.support.kubernetes.kubelet import CTR, IMAGE, NODE
from tests.support.kubernetes.pod_steps import (
    await_eviction,
    await_shown,
    crash,
    deploy,
    kill,
    rot,
    run_pod,
    site,
    under,
    watch_for_wrong_bytes,
)

__all__ = ["site"]
pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="only root can map the sandbox's user ids")


@pytest.fixture(scope="module")
def installation() -> Iterator[Installation]:
    with installed_chart({"disk": "300MB"}, {"default": ["ok/*"]}) as site:
        yield site


@pytest.mark.parametrize("part", [False, True])
def test_no_container_starts_on_bytes_that_were_damaged_during_the_image_pull(
    site: Installation, part: bool
) -> None:
    hashes = site.publish(version := f"ok/{(name := f'late-{part:d}')}:1")
    (container,) = container_pod(name, version)["containers"]
    container |= {"image": (image := f"localhost/{name}:1"), "imagePullPolicy": "Never"}
    container["volumeMounts"][0] |= {"subPath": "shards"} if part else {}
    site.create(name, version, containers=[container], restartPolicy="Never")
    await_shown(site, name, "ErrImageNeverPull")
    rot(site, name)
    site.node.box.run(CTR, "--namespace=k8s.io", "images", "tag", IMAGE, image)

    eventually(lambda: watch_for_wrong_bytes(site, name, hashes) and not site.pins(version))
    await_eviction(site, name)
    assert "Started" not in site.plane.kubectl(
        "get", "events", f"--field-selector=involvedObject.name={name}"
    )
    site.create(f"after-{name}", version)
    assert site.checked(f"after-{name}") == under("v0", hashes)


def test_a_restart_waits_for_the_agent_and_says_so_but_needs_no_controller(site: Installation) -> None:
    run_pod(site, "patient")
    site.cluster.stop("c0")
    try:
        kill(site, "node-agent")
        (agent,) = site.node.processes("node-agent")
        agent.suspend()
        crash(site, "patient")
        await_shown(site, "patient", "agent of this node is away")
        assert site.node.processes("patient") == []
        agent.resume()
        (shell,) = eventually(lambda: site.node.processes("patient"))
        with open(f"/proc/{shell.pid}/root/etc/hosts") as hosts:
            assert "patient" in hosts.read()
    finally:
        site.cluster.start("controller", "c0")
        site.cluster.await_ready(NODE)


def test_a_pod_whose_container_is_held_can_be_deleted(site: Installation) -> None:
    containers = [
        container_pod(name, "ok/held:1")["containers"][0] | {"name": name} for name in ("held", "aid")
    ]
    run_pod(site, "held", containers=containers)
    eventually(lambda: site.node.processes("aid"))
    (agent,) = site.node.processes("node-agent")
    agent.suspend()
    try:
        crash(site, "held")
        await_shown(site, "held", "agent of this node is away")
        site.plane.kubectl("delete", "pod", "held", "--wait=false")
        eventually(lambda: not site.node.processes("aid"), 25)
    finally:
        agent.resume()


def test_no_container_restarts_on_damaged_bytes_while_a_killed_driver_comes_back(site: Installation) -> None:
    hashes = run_pod(site, "bridged")
    run_pod(site, "sound")
    (driver,) = site.node.processes("csi")
    driver.kill()
    rot(site, "bridged")
    crash(site, "bridged")
    crash(site, "sound")
    # The kubelet restarts the driver at once, so each is paused until both containers are due.
    due_at = time.monotonic() + 8
    while time.monotonic() < due_at:
        for driver in site.node.processes("csi"):
            with suppress(psutil.NoSuchProcess):
                driver.suspend()
        time.sleep(0.05)
    for driver in site.node.processes("csi"):
        driver.resume()
    eventually(lambda: watch_for_wrong_bytes(site, "bridged", hashes) and not site.pins("ok/bridged:1"))
    eventually(lambda: site.node.container_logs("sound_").count("checked") == 2, 25)


def test_no_container_restarts_on_damaged_bytes_while_another_keeps_etc_hosts_open(
    site: Installation,
) -> None:
    (server,) = container_pod("beside", "ok/beside:1")["containers"]
    command = ["sh", "-c", "exec 3>>/etc/hosts; echo opened; sleep 1d; true"]
    writer = server | {"name": "writer", "command": command, "securityContext": {"runAsUser": 0}}
    hashes = run_pod(site, "beside", containers=[server, writer])
    eventually(lambda: "opened" in site.node.container_logs("beside_"))
    rot(site, "beside")
    crash(site, "beside")
    eventually(lambda: watch_for_wrong_bytes(site, "beside", hashes) and not site.pins("ok/beside:1"))


OWN_HOSTS = {"name": "hosts", "mountPath": "/etc/hosts"}
HOSTS_VOLUME = {"name": "hosts", "hostPath": {"path": "/etc/hosts"}}


def test_no_container_with_its_own_etc_hosts_restarts_on_damaged_bytes(site: Installation) -> None:
    spec = container_pod("hosted", "ok/hosted:1")
    spec["containers"][0]["volumeMounts"].append(OWN_HOSTS)
    hashes = run_pod(site, "hosted", containers=spec["containers"], volumes=[*spec["volumes"], HOSTS_VOLUME])
    rot(site, "hosted")
    crash(site, "hosted")
    eventually(lambda: watch_for_wrong_bytes(site, "hosted", hashes) and not site.pins("ok/hosted:1"))


def test_no_ephemeral_container_with_its_own_etc_hosts_starts_unchecked(site: Installation) -> None:
    spec = container_pod("debugged", "ok/debugged:1")
    run_pod(site, "debugged", volumes=[*spec["volumes"], HOSTS_VOLUME])
    (late,) = container_pod("latecomer", "ok/debugged:1")["containers"]
    late |= {"name": "late", "volumeMounts": [*late["volumeMounts"], OWN_HOSTS]}
    patch = json.dumps({"spec": {"ephemeralContainers": [late]}})
    (agent,) = site.node.processes("node-agent")
    agent.suspend()
    try:
        site.plane.kubectl("patch", "pod/debugged", "--subresource=ephemeralcontainers", f"--patch={patch}")
        eventually(lambda: site.node.processes("latecomer") or "CreateContainer" in site.describe("debugged"))
        assert site.node.processes("latecomer") == []
    finally:
        agent.resume()
    eventually(lambda: site.node.processes("latecomer"))


@contextmanager
def without_driver(site: Installation) -> Iterator[None]:
    def select(labels: dict[str, str] | None) -> None:
        patch = json.dumps({"spec": {"template": {"spec": {"nodeSelector": labels}}}})
        site.plane.kubectl("patch", "daemonset/weightline-node", "--namespace=weightline", f"--patch={patch}")

    select({"no": "node"})
    try:
        eventually(lambda: not site.node.processes("csi") and not site.node.processes("node-agent"))
        yield
    finally:
        select(None)


def test_no_container_starts_while_the_driver_is_down_and_the_sound_ones_start_afterwards(
    site: Installation,
) -> None:
    """One Pod may never restart, so a container that ran and found nothing would be its end."""
    damaged = run_pod(site, "unguarded")
    run_pod(site, "whole")
    site.publish("ok/partial:1")
    (container,) = container_pod("partial", "ok/partial:1")["containers"]
    container["volumeMounts"][0]["subPath"] = "shards"
    site.create("partial", "ok/partial:1", containers=[container])
    part = site.checked("partial")
    (container,) = container_pod("once", "ok/whole:1")["containers"]
    container |= {"image": "localhost/once:1", "imagePullPolicy": "Never"}
    site.create("once", "ok/whole:1", containers=[container], restartPolicy="Never")
    await_shown(site, "once", "ErrImageNeverPull")
    names = "unguarded", "whole", "partial", "once"

    with without_driver(site):
        rot(site, "unguarded")
        for name in names:
            crash(site, name)
        site.node.box.run(CTR, "--namespace=k8s.io", "images", "tag", IMAGE, container["image"])
        for name in names:
            await_shown(site, name, "Started(?s:.*)Started|transport endpoint is not connected")
        assert [name for name in names if site.node.processes(name)] == []
        site.node.kill()
        site.node.start()

    eventually(lambda: watch_for_wrong_bytes(site, "unguarded", damaged) and not site.pins("ok/unguarded:1"))
    eventually(lambda: all(map(site.node.processes, names[1:])))
    assert site.checked("once") == site.checked("whole") and site.checked("partial") == part


def test_a_runtime_that_dies_while_it_is_held_asks_again(site: Installation) -> None:
    hashes = run_pod(site, "dropped")
    run_pod(site, "retried")
    (agent,) = site.node.processes("node-agent")
    agent.suspend()
    try:
        for name in ("dropped", "retried"):
            crash(site, name)
        for name in ("dropped", "retried"):
            await_shown(site, name, "agent of this node is away")
        site.node.kill("containerd")
        rot(site, "dropped")
        site.node.start_runtime()
    finally:
        agent.resume()
    eventually(lambda: watch_for_wrong_bytes(site, "dropped", hashes) and not site.pins("ok/dropped:1"))
    eventually(lambda: site.node.processes("retried"))


def test_a_running_pod_costs_no_check_and_only_containers_with_a_copy_wait(site: Installation) -> None:
    aid = {"name": "aid", "image": IMAGE, "command": ["sh", "-c", "sleep 1d; true", "aid"]}
    run_pod(site, "aided", containers=[*container_pod("aided", "ok/aided:1")["containers"], aid])
    eventually(lambda: site.node.processes("aid"))
    (agent,) = site.node.processes("node-agent")
    agent.suspend()
    try:
        site.node.kill()
        site.node.start()
        for _ in range(2):
            kill(site, "aid")
        assert "is away" not in site.describe("aided")
    finally:
        agent.resume()


@pytest.mark.parametrize("unavailable", [0, 1])
def test_a_budget_does_not_wait_for_pods_that_cannot_start_again(
    site: Installation, unavailable: int
) -> None:
    hashes = deploy(site, name := f"fallen-{unavailable}", False, unavailable)
    before = set(site.node.processes(name))
    (agent,) = site.node.processes("node-agent")
    agent.suspend()
    rot(site, name)
    crash(site, name)
    healthy = "get", "pdb", name, "--output=jsonpath={.status.currentHealthy}"
    eventually(lambda: site.plane.kubectl(*healthy) == "0")
    agent.resume()

    eventually(lambda: len(now := site.node.processes(name)) == 3 and before.isdisjoint(now), 90)
    for shell in site.node.processes(name):
        assert sha256_of_files(f"/proc/{shell.pid}/root/models/v0") == hashes
