"""The chart's own controllers, as a StatefulSet on a real kubelet, with CoreDNS and local volumes."""

import os
import re
from collections.abc import Iterator
from pathlib import Path

import pytest

from tests.support.clusters.local import eventually, sha256_of_files, write_model
from tests.support.downloads import coredns_program
from tests.support.kubernetes.controller_pods import (
    CONTROLLERS,
    COREFILE,
    STATEFUL_SET,
    add_volume,
    inside,
    kubectl,
    ready,
    upload_setup,
    volume_of,
)
from tests.support.kubernetes.installed_chart import CHART, DISK, Installation, empty_cluster, report
from weightline.kubernetes.controller import unpack
from weightline.records.reasons import WeightlineError

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="only root can map the sandbox's user ids")

VERSION = "model:1"


@pytest.fixture(scope="module")
def installation() -> Iterator[Installation]:
    coredns = coredns_program()
    with empty_cluster(
        CONTROLLERS, managers=("statefulset", "endpointslice", "persistentvolume-binder")
    ) as site:
        plane, cluster = site.plane, site.cluster
        (plane.folder / "Corefile").write_text(COREFILE)
        plane.run(coredns)
        for index, name in enumerate(cluster.controllers):
            (cluster.root / name).rename(cluster.setup / name)
            add_volume(site, f"{DISK}/volume-{index}")
        upload_setup(site)
        controller = {"replicas": CONTROLLERS, "spreadOver": "", "storage": "1Gi", "resources": None}
        site.install(controller=controller, allowedVersions={"default": ["*"]})
        write_model(site.node.box.path(volume_of(site, 0)) / "source", {"a.bin": 100_000}, VERSION)
        inside(site, 0, "publish", VERSION, "/var/lib/weightline/source")
        yield site


@pytest.fixture
def site(installation: Installation) -> Iterator[Installation]:
    yield installation
    print(report(installation))


def lose_volumes(site: Installation, *indexes: int) -> None:
    names = [f"weightline-controller-{index}" for index in indexes]
    victims = [p for p in site.node.processes("pod-controller") if p.environ()["POD"] in names]
    for process in [each for victim in victims for each in (victim, *victim.children(recursive=True))]:
        process.suspend()
    for index in indexes:
        site.node.box.run("rm", "-r", f"{volume_of(site, index)}/controller")
    kubectl(site, "delete", "pod", "--grace-period=1", *names)


def run_pod(site: Installation, name: str) -> None:
    hashes = sha256_of_files(site.node.box.path(volume_of(site, 0)) / "source")
    site.create(name, VERSION, gated=True)
    assert site.checked(name) == {f"v0/{path}": digest for path, digest in hashes.items()}


def test_the_seccomp_profile_lets_a_controller_shorten_its_etcds_keepalive(site: Installation) -> None:
    for process in site.node.processes("pod-controller"):
        status = Path(f"/proc/{process.pid}/status").read_text()
        assert re.search(r"Seccomp:\s+2\n", status) and re.search(r"CapEff:\s+0+\n", status)
    assert "cannot set etcd's keepalive" not in site.node.container_logs("weightline-controller")


def test_a_rolling_restart_takes_new_tokens_and_the_catalog_stays_open(site: Installation) -> None:
    run_pod(site, "before")
    for tokens in site.cluster.setup.glob("c?/tokens.toml"):
        tokens.write_text(tokens.read_text().replace("read = [", f'read = ["{"7" * 48}", '))
    upload_setup(site)
    kubectl(site, "rollout", "restart", STATEFUL_SET)
    kubectl(site, "rollout", "status", STATEFUL_SET)

    run_pod(site, "after")
    for index in range(CONTROLLERS):
        assert "7" * 48 in site.node.box.path(f"{volume_of(site, index)}/controller/tokens.toml").read_text()
    assert site.node.container_logs("weightline-controller").count("Bootstrap(") == 0


def test_one_lost_volume_is_refilled_but_a_majority_waits_for_an_operator(site: Installation) -> None:
    lose_volumes(site, 1)
    eventually(lambda: ready(site) == CONTROLLERS)
    assert VERSION in inside(site, 1, "versions")

    lose_volumes(site, 1, 2)
    eventually(
        lambda: "accept-loss" in inside(site, 0, "catalog", "status", check=False) and ready(site) == 0
    )
    inside(site, 0, "catalog", "accept-loss", "c1", "c2")
    eventually(lambda: ready(site) == CONTROLLERS)
    run_pod(site, "survivor")


def test_a_controller_names_the_host_that_init_was_not_given(site: Installation, tmp_path: Path) -> None:
    with pytest.raises(WeightlineError, match=r"give `weightline init` the host other-0\.svc"):
        unpack(site.cluster.root / "setup.tar", "other-0.svc", tmp_path)


def test_the_controllers_cannot_be_made_fewer(site: Installation) -> None:
    eventually(lambda: ready(site) == CONTROLLERS)
    eventually(lambda: kubectl(site, "get", STATEFUL_SET, "--output=jsonpath={.status.readyReplicas}") == "3")
    check_that_fewer_are_refused(site)


def check_that_fewer_are_refused(site: Installation) -> None:
    with pytest.raises(AssertionError, match="do not lower"):
        site.helm("upgrade", "weightline", CHART, "--reuse-values", "--set=controller.replicas=1")
    for verb, option in (("scale", "--replicas=2"), ("patch", '--patch={"spec": {"replicas": 2}}')):
        with pytest.raises(AssertionError, match="cannot shrink"):
            kubectl(site, verb, STATEFUL_SET, option)


def test_the_chart_can_be_installed_again_over_its_volumes(site: Installation) -> None:
    """The next test then shows that the policy still reads the budget as it is."""
    site.helm("uninstall", "weightline")
    # No garbage collector runs here.
    kubectl(site, "delete", "replicasets,controllerrevisions,pods", "--all", "--grace-period=1")
    site.helm("install", "weightline", CHART, f"--values={site.cluster.setup / 'values.json'}")
    run_pod(site, "reinstalled")


def test_an_update_takes_no_second_controller_while_one_is_down(site: Installation) -> None:
    eventually(lambda: ready(site) == CONTROLLERS)
    (victim,) = (p for p in site.node.processes("pod-controller") if p.environ()["POD"].endswith("-0"))
    frozen, others = [victim, *victim.children(recursive=True)], set(site.node.processes("pod-controller"))
    for process in frozen:
        process.suspend()
    try:
        budget = ("get", "pdb", "weightline-controller", "--output=jsonpath={.status.currentHealthy}")
        eventually(lambda: kubectl(site, *budget) == str(CONTROLLERS - 1))
        kubectl(site, "rollout", "restart", STATEFUL_SET)
        eventually(lambda: "waits until every" in kubectl(site, "describe", STATEFUL_SET), 30)
        assert set(site.node.processes("pod-controller")) == others
    finally:
        for process in frozen:
            process.resume()
    kubectl(site, "rollout", "status", STATEFUL_SET)
    run_pod(site, "updated")


def test_the_controllers_can_be_scaled_to_zero_and_stay_members_while_they_are_down(
    site: Installation,
) -> None:
    """Last, since none is left."""
    kubectl(site, "scale", STATEFUL_SET, "--replicas=0")
    eventually(lambda: not site.node.processes("pod-controller"), 90)
    check_that_fewer_are_refused(site)
