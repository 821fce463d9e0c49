"""The check before each container's start, on a real kubelet."""

import json
import os
import re
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

import psutil
import pytest
from lightkube.resources.core_v1 import Pod

from tests.kubernetes.test_node_changes import deploy, rot
from tests.kubernetes.test_real_kubelet import await_shown, kill, run_pod, under
from tests.support.clusters import eventually, sha256_of_files
from tests.support.installed_chart import STORE, Installation, container_pod, installed_chart, report
from tests.support.kubelet import IMAGE, NODE

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="only root can map the sandbox's user ids")


@pytest.fixture(scope="module")
def installation() -> Iterator[Installation]:
    with installed_chart({"disk": "300MB"}, {"default": ["ok/*"]}) as site:
        yield site


@pytest.fixture
def site(installation: Installation) -> Iterator[Installation]:
    yield installation
    print(report(installation))
    installation.plane.kubectl("delete", "poddisruptionbudgets,deployments,pods", "--all")
    eventually(lambda: not any(copy.pins for copy in installation.client.copies()))


def await_eviction(site: Installation, name: str) -> None:
    eventually(lambda: name not in {pod.metadata.name for pod in site.api.list(Pod)})


def crash(site: Installation, name: str) -> None:
    for shell in site.node.processes(name):
        shell.kill()


def watch_for_wrong_bytes(site: Installation, name: str, hashes: dict[str, str]) -> bool:
    """Call it again and again, since the logs go with the Pod."""
    try:
        read = set(re.findall(r"(\w{64})  \./", site.node.container_logs(name)))
    except FileNotFoundError:
        return True
    assert read <= set(hashes.values())
    return True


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
    site.node.box.run("/mnt/debian/usr/bin/ctr", "--namespace=k8s.io", "images", "tag", IMAGE, image)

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
    hosts = site.node.box.path(f"/var/lib/kubelet/pods/{site.api.get(Pod, 'beside').metadata.uid}/etc-hosts")
    eventually(
        lambda: re.search(rf"LEASE +ACTIVE .*:{hosts.stat().st_ino} ", Path("/proc/locks").read_text())
    )
    assert "beside" in hosts.read_text()
    rot(site, "beside")
    crash(site, "beside")
    eventually(lambda: watch_for_wrong_bytes(site, "beside", hashes) and not site.pins("ok/beside:1"))


OWN_HOSTS = {"name": "hosts", "mountPath": "/etc/hosts"}
HOSTS_VOLUME = {"name": "hosts", "hostPath": {"path": "/etc/hosts"}}


def test_a_container_with_its_own_etc_hosts_is_checked_after_its_start(site: Installation) -> None:
    spec = container_pod("hosted", "ok/hosted:1")
    aid = {"name": "aid", "image": IMAGE, "command": ["sh", "-c", "sleep 1d; true", "aid"]}
    containers = [*spec["containers"], aid | {"volumeMounts": [OWN_HOSTS]}]
    run_pod(site, "hosted", containers=containers, volumes=[*spec["volumes"], HOSTS_VOLUME])
    passed = f"/var/lib/kubelet/pods/{site.api.get(Pod, 'hosted').metadata.uid}/plugins/weightline/passed"
    eventually(lambda: "aid" in site.node.box.path(passed).read_text() and site.node.processes("aid"), 20)
    rot(site, "hosted")
    crash(site, "aid")
    await_eviction(site, "hosted")


def test_no_container_with_its_own_etc_hosts_gets_a_copy(site: Installation) -> None:
    site.publish("ok/unheld:1")
    spec = container_pod("unheld", "ok/unheld:1")
    spec["containers"][0]["volumeMounts"].append(OWN_HOSTS)
    site.create("unheld", containers=spec["containers"], volumes=[*spec["volumes"], HOSTS_VOLUME])
    await_shown(site, "unheld", "use `hostAliases`")
    assert not site.node.processes("unheld") and not site.pins("ok/unheld:1")


@pytest.mark.xfail(strict=True, reason="own_hosts_file_gets_no_check: it comes after the Pod's mount")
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


def test_a_start_that_a_dead_driver_missed_is_checked_when_it_is_back(site: Installation) -> None:
    run_pod(site, "missed")
    with without_driver(site):
        rot(site, "missed")
        kill(site, "missed")
    await_eviction(site, "missed")


@pytest.mark.xfail(strict=True, reason="dead_driver_holds_nothing_back: no process is left to hold it")
def test_no_container_restarts_on_damaged_bytes_while_the_driver_is_down(site: Installation) -> None:
    hashes = run_pod(site, "unguarded")
    with without_driver(site):
        rot(site, "unguarded")
        crash(site, "unguarded")
        eventually(
            lambda: (
                site.node.container_logs("unguarded_").count("checked") == 2
                or "CreateContainer" in site.describe("unguarded")
            )
        )
        watch_for_wrong_bytes(site, "unguarded", hashes)


def test_a_pod_whose_driver_kept_no_notes_is_guarded_and_adopted_too(site: Installation) -> None:
    """As after an upgrade from 0.5.0."""
    hashes, pins = run_pod(site, "older"), site.pins("ok/older:1")
    own = f"/var/lib/kubelet/pods/{site.api.get(Pod, 'older').metadata.uid}/plugins/weightline"
    site.node.box.run("rm", "-r", own)
    kill(site, "csi")
    eventually(lambda: list(site.node.box.path(own).glob("*.json")), 30)

    site.node.box.run("rm", "-r", f"{STORE}/pins")
    kill(site, "node-agent")
    eventually(lambda: site.pins("ok/older:1") not in (pins, []), 30)
    rot(site, "older")
    crash(site, "older")
    eventually(lambda: watch_for_wrong_bytes(site, "older", hashes) and not site.pins("ok/older:1"))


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
