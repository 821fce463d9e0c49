"""Pods on a real kubelet while their node's disk, keys, chart values or kubelet change."""

import os
import re
from collections.abc import Iterator
from pathlib import Path

import pytest
from lightkube.resources.core_v1 import Pod

from tests.support.clusters.local import eventually, sha256_of_files
from tests.support.kubernetes.installed_chart import (
    CHART,
    DISK,
    STORE,
    Installation,
    container_pod,
    installed_chart,
)
from tests.support.kubernetes.kubelet import NODE
from tests.support.kubernetes.pod_steps import (
    MB,
    ask_to_enrol,
    await_shown,
    deploy,
    kill,
    rot,
    run_pod,
    seen_by,
    site,
    under,
)

__all__ = ["site"]
pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="only root can map the sandbox's user ids")


@pytest.fixture(scope="module")
def installation() -> Iterator[Installation]:
    with installed_chart({"link": "10MB/s", "disk": "300MB"}, {"default": ["ok/*"]}) as site:
        yield site


@pytest.mark.parametrize("gated", [False, True])
def test_a_budget_and_a_repair_do_not_wait_for_each_other(site: Installation, gated: bool) -> None:
    hashes = deploy(site, name := f"budgeted-{gated:d}", gated, unavailable=1)
    before = set(site.node.processes(name))
    rot(site, name)
    site.client.verify([NODE])
    eventually(lambda: len(now := site.node.processes(name)) == 3 and before.isdisjoint(now), 90)
    for shell in site.node.processes(name):
        assert sha256_of_files(f"/proc/{shell.pid}/root/models/v0") == hashes


def test_a_budget_that_allows_no_disruption_is_kept_and_the_pods_say_why(site: Installation) -> None:
    deploy(site, "guarded", False, unavailable=0)
    before = {pod.metadata.name for pod in site.api.list(Pod)}
    rot(site, "guarded")
    site.client.verify([NODE])
    site.plane.kubectl("scale", "deployment/guarded", "--replicas=4")
    (added,) = eventually(lambda: {pod.metadata.name for pod in site.api.list(Pod)} - before)
    await_shown(site, added, "is damaged")
    for name in before:
        await_shown(site, name, "CopyDamaged .*disruption budget")
    assert len(site.node.processes("guarded")) == 3


def test_a_pod_that_needs_no_damaged_version_breaks_no_budget(site: Installation) -> None:
    """It has the same base, and fetches another adapter."""
    site.publish("ok/base:1")
    site.publish("ok/next:1", 150 * MB)
    deploy(site, "adapted", False, 1, "ok/base:1")
    site.create("newer", "ok/next:1", "ok/base:1", readinessGates=[{"conditionType": "never"}])
    site.plane.kubectl("label", "pod", "newer", "app=adapted")
    await_shown(site, "newer", "fetching")
    site.plane.kubectl("cordon", NODE)
    try:
        rot(site, "adapted")
        site.client.verify([NODE], version="ok/adapted:1")
        assert site.checked("newer")
        assert len(site.node.processes("adapted")) >= 2
    finally:
        site.plane.kubectl("uncordon", NODE)


def test_a_waiting_pod_can_be_deleted_after_the_kubelet_has_restarted(site: Installation) -> None:
    site.create("refused", "ok/never-published:1")
    site.publish("ok/awaited:1", 250 * MB)
    site.create("awaited", "ok/awaited:1")
    await_shown(site, "awaited", "fetching")
    site.node.kill()
    site.node.start()
    await_shown(site, "awaited", "(?s)FailedMount|fetching ok/awaited:1: 1\\d\\d")
    site.plane.kubectl("delete", "pod", "awaited", "refused", "--timeout=60s")


def test_a_pod_with_a_volume_that_no_container_uses_is_adopted(site: Installation) -> None:
    for name in ("used", "unused"):
        site.publish(f"ok/{name}:1")
    containers = container_pod("partial", "ok/used:1")["containers"]
    site.create("partial", "ok/used:1", "ok/unused:1", containers=containers)
    assert site.checked("partial")
    pins = site.pins("ok/used:1")
    site.node.box.run("rm", "-r", f"{STORE}/pins")
    kill(site, "node-agent")
    eventually(lambda: site.pins("ok/used:1") not in (pins, []), 30)


def test_a_container_never_restarts_on_bytes_that_were_damaged_since_the_mount(site: Installation) -> None:
    hashes = run_pod(site, "restarted")
    rot(site, "restarted")
    (shell,) = site.node.processes("restarted")
    shell.kill()
    eventually(
        lambda: (
            site.node.container_logs("restarted_").count("checked") == 2 or not site.pins("ok/restarted:1")
        )
    )
    assert set(re.findall(r"(\w{64})  ./v0/", site.node.container_logs("restarted_"))) <= set(hashes.values())


def test_an_adopted_pod_is_evicted_if_its_mount_is_not_the_stores_copy(site: Installation) -> None:
    """As on a new disk that has the version already."""
    run_pod(site, "strayed")
    (agent,), copy = site.node.processes("node-agent"), f"{STORE}/copies/ok+strayed@1"
    agent.suspend()
    site.node.box.run(
        "sh", "-ec", f"mv {copy} {DISK}/strayed; cp -a {DISK}/strayed {copy}; rm -r {STORE}/pins"
    )
    kill(site, "node-agent")
    eventually(lambda: not site.node.processes("strayed"), 60)


def test_the_store_cannot_be_moved_from_under_a_running_pod(site: Installation) -> None:
    run_pod(site, "settled")
    with pytest.raises(AssertionError, match="Pod default/settled still runs on a copy"):
        site.helm("upgrade", "weightline", CHART, "--reuse-values", f"--set=node.storePath={DISK}/other")


def test_a_node_that_has_lost_only_its_key_file_enrols_again(site: Installation) -> None:
    site.node.box.run("rm", f"{DISK}/agent/credentials/key.pem")
    kill(site, "node-agent")
    run_pod(site, "rekeyed")


def test_a_new_node_of_an_old_name_enrols_although_the_old_agent_answers(
    site: Installation, tmp_path: Path
) -> None:
    """The test is the new node's agent. It never connects, so the old one can enrol again afterwards."""
    (own,) = site.api.list(Pod, namespace="weightline", labels={"app.kubernetes.io/name": "weightline-node"})
    as_its_pod = "--bound-object-kind=Pod", f"--bound-object-name={own.metadata.name}"
    site.node.kill()
    site.plane.kubectl("delete", "node", NODE)
    site.node.start()
    eventually(lambda: site.plane.answers("get", "node", NODE))

    assert ask_to_enrol(site, tmp_path, NODE, *as_its_pod) == "Approved: the key is enrolled"
    run_pod(site, "afterwards")


def test_a_pod_mounts_from_the_disk_that_the_agent_has_verified(site: Installation) -> None:
    """Last, since it replaces the store. The driver's container goes on, and started with the old disk."""
    hashes = run_pod(site, "swapped")
    site.delete("swapped")
    eventually(lambda: not site.pins("ok/swapped:1"))
    rot(site, "swapped")
    site.node.box.run("mv", STORE, f"{DISK}/old")
    site.node.box.run("mount", "--mkdir", "-t", "tmpfs", "-o", "size=100M", "new-disk", STORE)
    kill(site, "node-agent")
    eventually(lambda: not list(site.client.copies()))

    site.create("after-swap", "ok/swapped:1")
    assert site.checked("after-swap") == under("v0", hashes) == under("v0", seen_by(site, "after-swap"))
