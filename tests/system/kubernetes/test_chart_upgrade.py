"""Running Pods go through the chart's upgrade from an earlier release, and back, on a real kubelet."""

import os
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import pytest
from lightkube.resources.core_v1 import Pod

from tests.support.clusters.local import eventually
from tests.support.clusters.releases import build
from tests.support.kubernetes.installed_chart import CHART, Installation, empty_cluster
from tests.support.kubernetes.kubelet import BUILT_ARCHIVE, CHART_IMAGE, NODE, image_of
from tests.support.kubernetes.pod_steps import (
    crash,
    kill,
    rot,
    run_pod,
    seen_by,
    watch_for_wrong_bytes,
)

pytestmark = [
    pytest.mark.skipif(os.geteuid() != 0, reason="only root can map the sandbox's user ids"),
    pytest.mark.skipif(bool(BUILT_ARCHIVE), reason="the old release's image borrows this machine's Python"),
]

OLD_IMAGE = "localhost/weightline:old"
UPGRADE = "upgrade", "weightline", CHART, "--reuse-values", f"--set=image={CHART_IMAGE}"


def change_chart(site: Installation, *words: object) -> None:
    """Returns once the next driver has registered."""
    before = {pod.metadata.name for pod in site.api.list(Pod, namespace="weightline")}
    site.helm(*words)

    def has_registered() -> bool:
        names = {pod.metadata.name for pod in site.api.list(Pod, namespace="weightline")} - before
        return any("registered with the kubelet" in site.node.container_logs(name) for name in names)

    eventually(has_registered)


@contextmanager
def installed(folder: Path) -> Iterator[Installation]:
    release = build("0.9.0", folder)
    with empty_cluster(1, release=release) as site:
        site.node.add_image(image_of(site.node.box, OLD_IMAGE, release))
        site.cluster.start("controller", "c0")
        site.cluster.await_voters()
        values = {"controllers": [site.cluster.host("c0")], "allowedVersions": {"default": ["*"]}}
        site.install(folder / "deploy/helm/weightline", image=OLD_IMAGE, **values)
        site.cluster.await_ready(NODE)
        yield site


def restart_and_check(site: Installation, name: str, hashes: dict[str, str]) -> None:
    kill(site, name)
    eventually(lambda: site.node.container_logs(f"{name}_").count("checked") == 2)
    assert seen_by(site, name) == hashes


def delete_every_pod(site: Installation) -> None:
    site.plane.kubectl("delete", "pods", "--all", "--timeout=60s")
    eventually(lambda: not list(site.node.box.path("/var/lib/kubelet/pods").glob("*/volumes/*csi/*")))


def test_a_plain_rollback_to_the_last_release_leaves_pods_able_to_restart_and_to_end(tmp_path: Path) -> None:
    with installed(tmp_path) as site:
        hashes = {"older": run_pod(site, "older")}
        running = site.node.processes("older")
        change_chart(site, *UPGRADE)
        hashes["newer"] = run_pod(site, "newer")
        change_chart(site, "rollback", "weightline", 1)
        assert site.node.processes("older") == running
        for name in hashes:
            restart_and_check(site, name, hashes[name])
        delete_every_pod(site)


def test_a_pod_that_the_last_release_mounted_keeps_its_pin_and_is_guarded_after_an_upgrade(
    tmp_path: Path,
) -> None:
    with installed(tmp_path) as site:
        hashes = {name: run_pod(site, name) for name in ("steady", "rotten")}
        running, pins = site.node.processes("steady"), site.pins("ok/steady:1")
        change_chart(site, *UPGRADE)
        assert (site.node.processes("steady"), site.pins("ok/steady:1")) == (running, pins)
        rot(site, "rotten")
        crash(site, "rotten")
        eventually(
            lambda: watch_for_wrong_bytes(site, "rotten", hashes["rotten"]) and not site.pins("ok/rotten:1")
        )
        restart_and_check(site, "steady", hashes["steady"])
        delete_every_pod(site)
