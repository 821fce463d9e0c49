"""What earlier releases stored opens whole. Each is taken from the repository's history, and run."""

import json
import shutil
import subprocess
import sys
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psutil
import pytest
from msgspec import msgpack

import weightline
from tests.support.clusters import eventually, sha256_of_files, write_model
from tests.support.real_cluster import RealCluster, real_cluster
from weightline.cli.deployments import scale
from weightline.etcd import codec
from weightline.records.reasons import WeightlineError

RELEASES = {"0.3.0": "2a279bf", "0.5.0": "0c1bacd"}
FORMATS = {"0.3.0": 1, "0.5.0": 2}
MACHINES = ("gpu1", "gpu2")
FILES = {"a.bin": 9_000_000, "shards/b.bin": 200_000, "notes.txt": 100, "empty": 0, ".hidden/key": 40}
SETTLED = ["running", "running", "stopped", "stopped"]
LASTING = {
    "versions": ("version", "bytes", "gpus", "files", "published_at", "keep", "retired", "purged"),
    "machines": ("name", "rack", "state", "gpus", "labels"),
    "copies": ("version", "machine", "path", "pins"),
    "deployments": ("name", "version", "replicas"),
    "starts": ("id", "version", "state", "machine", "attempt", "gpus", "reason"),
}


@pytest.fixture(scope="module", params=RELEASES)
def release(request: pytest.FixtureRequest, tmp_path_factory: pytest.TempPathFactory) -> Path:
    folder, commit = tmp_path_factory.mktemp("release"), RELEASES[request.param]
    repository = Path(__file__).parents[2]
    subprocess.run(["git", "archive", "-o", folder / "all.tar", commit], cwd=repository, check=True)
    subprocess.run(["tar", "-xf", "all.tar"], cwd=folder, check=True)
    # It is built and not only unpacked, since it has a native module of its own.
    install = [
        "uv",
        "pip",
        "install",
        "--quiet",
        "--no-deps",
        "--python",
        sys.executable,
        "--target",
        "built",
        ".",
    ]
    subprocess.run([sys.executable, "-m", *install], cwd=folder, check=True)
    return folder / "built"


@pytest.fixture
def old(release: Path) -> Iterator[RealCluster]:
    """A cluster that the release made and runs, with every kind of record."""
    with real_cluster(release=release) as cluster:
        assert psutil.Process(cluster.processes["c0"].pid).environ()["PYTHONPATH"] == str(release)
        for name in (*MACHINES, "sold"):
            cluster.join(name, "--label", "site=a", gpus=4, rack=f"rack-{name}")
        cluster.await_ready(*MACHINES, "sold")
        cluster.stop("sold")
        cluster.run("forget", "sold")
        for version in ("served:1", "idle:1", "cold:1", "retired:1", "purged:1"):
            source = write_model(source_of(cluster, version), FILES, version)
            cluster.run("publish", version, source, "--warm", 0, "--include", "*", "--include", ".hidden")
        cluster.run("retire", "retired:1")
        cluster.run("retire", "purged:1")
        cluster.run("purge", "purged:1")
        cluster.run("scale", "demo", "--version", "served:1", "--replicas", 2, "--gpus", 3)
        cluster.run("stop", *(each["id"] for each in start(cluster, "idle:1", "--key", "first")))
        cluster.run("warm", "idle:1", "--copies", 2, "--keep")
        eventually(lambda: sorted(each[2] for each in stored(cluster)["starts"]) == SETTLED)
        yield cluster


def source_of(cluster: RealCluster, version: str) -> Path:
    return cluster.root / "sources" / version


def start(cluster: RealCluster, version: str, *options: str) -> list[dict]:
    return json.loads(cluster.run("start", version, "-n", 2, "--json", *options))["items"]


def stored(cluster: RealCluster) -> dict[str, list[list]]:
    with cluster.client() as client:
        lists = {kind: client.call("GET", f"/v1/{kind}", dict)["items"] for kind in LASTING}
    return {kind: [[item[field] for field in LASTING[kind]] for item in lists[kind]] for kind in LASTING}


def inodes(cluster: RealCluster) -> dict[Path, int]:
    return {path: path.stat().st_ino for path in cluster.root.glob("gpu*/store/copies/**/*.bin")}


def stored_formats(cluster: RealCluster) -> set[int]:
    labels = [codec.unseal(b"label", path.read_bytes()) for path in cluster.root.glob("c?/**/label")]
    return {msgpack.decode(label)["format"] for label in labels}


def server_ids(cluster: RealCluster) -> set[int]:
    folders = {p.pid: p.info["environ"] or {} for p in psutil.process_iter(["environ"])}
    return {pid for pid, seen in folders.items() if str(cluster.root) in seen.get("WEIGHTLINE_MODEL_DIR", "")}


def check_it_serves(cluster: RealCluster, version: str) -> None:
    starts = start(cluster, version)
    expected = sha256_of_files(source_of(cluster, version))
    assert [sha256_of_files(each["model_dir"]) for each in starts] == [expected] * 2
    cluster.run("stop", *(each["id"] for each in starts))
    with cluster.client() as client:
        eventually(lambda: all(client.get_start(each["id"]).state == "stopped" for each in starts))


def check_a_count_undoes_no_release(cluster: RealCluster) -> None:
    """One thread runs `weightline scale --replicas 0` without a pause, while another sets releases."""
    done = threading.Event()

    def autoscale() -> None:
        while not done.is_set():
            scale("raced", replicas=0, cluster=cluster.setup / "cluster.json")

    with cluster.client() as client, ThreadPoolExecutor(1) as thread:
        client.scale("raced", "cold:1", 0)
        autoscaler = thread.submit(autoscale)
        try:
            for turn in range(20):
                client.scale("raced", "cold:1", 0, labels={"turn": str(turn)})
                time.sleep(0.03)
                assert client.get_deployment("raced").labels == {"turn": str(turn)}
        finally:
            done.set()
        autoscaler.result()
        with pytest.raises(WeightlineError, match="has changed since it was read"):
            client.update_deployment("raced", if_match="stale", replicas=1)
        client.delete_deployment("raced")


def test_a_stopped_cluster_opens_whole(old: RealCluster) -> None:
    before, files, servers = stored(old), inodes(old), server_ids(old)
    assert len(files) >= 8 and len(servers) == 2
    first = [each[0] for each in before["starts"] if each[1] == "idle:1"]
    for name in (*MACHINES, *old.controllers, "origin"):
        old.stop(name)

    old.release = None
    old.start_control_plane()
    for name in (*MACHINES, "sold"):
        old.start("agent", name)
    old.await_ready(*MACHINES)

    eventually(lambda: stored(old) == before)
    assert (inodes(old), server_ids(old)) == (files, servers)
    assert "forgotten" in old.failure("sold")
    with old.client() as client:
        assert sorted(each.id for each in client.start("idle:1", 2, key="first")) == sorted(first)
        assert [each.damaged for each in client.verify()] == [(), ()]
    check_it_serves(old, "idle:1")
    check_it_serves(old, "cold:1")
    for version in ("served:1", "retired:1", "purged:1"):
        old.run("publish", version, source_of(old, version))
    old.join("late")
    old.await_ready("late")
    old.replace("c0", "c3")


def test_a_rolling_upgrade_and_an_old_backup(old: RealCluster, request: pytest.FixtureRequest) -> None:
    backup, servers = old.root / "backup", server_ids(old)
    generation = json.loads(old.run("catalog", "backup", backup, "--json"))["generation"]
    versions = stored(old)["versions"]

    old.release, old_format = None, FORMATS[request.node.callspec.params["release"]]
    if old_format == 1:
        with pytest.raises(WeightlineError, match="upgrade a controller first"):
            scale("demo", replicas=2, cluster=old.setup / "cluster.json")
    for surge, name in enumerate(old.controllers, 1):
        assert stored_formats(old) == {old_format}
        old.stop(name)
        old.start("controller", name)
        old.await_voters()
        old.await_ready(*MACHINES)
        check_a_count_undoes_no_release(old)
        scaled = json.loads(old.run("scale", "demo", "--max-surge", surge, "--json"))
        assert (scaled["max_surge"], scaled["replicas"], scaled["gpus"]) == (surge, 2, 3)
        check_it_serves(old, "idle:1")
    eventually(lambda: stored_formats(old) == {3})
    old.stop("gpu1")
    old.start("agent", "gpu1", "--label", "site=b")
    eventually(lambda: stored(old)["machines"][0][2:] == ["ready", 4, {"site": "b"}])
    # One agent of each release, and each must fetch.
    check_it_serves(old, "cold:1")

    old.run("catalog", "restore", backup, "--discard", generation)
    assert stored(old)["versions"] == versions
    old.await_ready(*MACHINES)
    assert server_ids(old) == servers


def test_an_old_agent_starts_servers_between_the_install_and_its_restart(
    release: Path, tmp_path: Path, request: pytest.FixtureRequest
) -> None:
    if request.node.callspec.params["release"] == "0.3.0":
        reason = "pip_upgrade_fails_starts: an agent of 0.3.0 asks for a keeper module that has moved"
        request.applymarker(pytest.mark.xfail(strict=True, reason=reason))
    installed = shutil.copytree(release, tmp_path / "installed")
    with real_cluster(controllers=1, release=installed) as cluster:
        cluster.join("gpu1")
        cluster.await_ready("gpu1")
        for version in ("before:1", "after:1"):
            cluster.run(
                "publish",
                version,
                write_model(source_of(cluster, version), {"a.bin": 80_000_000}, version),
                "--warm",
                0,
            )
        check_it_serves(cluster, "before:1")
        shutil.rmtree(installed / "weightline")
        shutil.copytree(Path(weightline.__file__).parent, installed / "weightline")
        check_it_serves(cluster, "after:1")
        cluster.run("verify")
        check_it_serves(cluster, "before:1")
