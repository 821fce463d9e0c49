"""Earlier releases, built from the repository's history, and clusters that they have filled."""

import json
import shlex
import shutil
import sys
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import psutil
from msgspec import msgpack

from tests.support.clusters.local import eventually, sha256_of_files, write_model
from tests.support.clusters.real import RealCluster, real_cluster
from tests.support.paths import REPOSITORY
from tests.support.processes import all_processes
from tests.support.publish.stores import installed
from weightline.etcd import codec

RELEASES = {
    "0.3.0": "2a279bf",
    "0.5.0": "0c1bacd",
    "0.6.0": "4b9c9a41",
    "0.7.0": "cb65bce4",
    "0.8.0": "86706088",
    "0.9.0": "dbfaca2d",
}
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


def built_once(release: str) -> Path:
    """A folder in the user's cache. It is built and not only unpacked, since it has a native module."""
    commit, python = RELEASES[release], shlex.quote(sys.executable)
    script = f"""
        rm -rf built
        git -C {shlex.quote(str(REPOSITORY))} archive -o "$PWD/all.tar" {commit}
        tar -xf all.tar
        {python} -m uv pip install --quiet --no-deps --compile-bytecode --python {python} --target built .
    """
    return installed(f"release-{commit}-{sys.implementation.cache_tag}", script)


def build(release: str, folder: Path) -> Path:
    """Puts the release's files into the folder, and returns the folder to put on PYTHONPATH."""
    shutil.copytree(built_once(release), folder, symlinks=True, dirs_exist_ok=True)
    return folder / "built"


@contextmanager
def cluster_of(release: Path, files: dict[str, int] = FILES) -> Iterator[RealCluster]:
    """A cluster that the release made and runs, with every kind of record."""
    with real_cluster(release=release) as cluster:
        assert psutil.Process(cluster.processes["c0"].pid).environ()["PYTHONPATH"] == str(release)
        for name in (*MACHINES, "sold"):
            cluster.join(name, "--label", "site=a", gpus=4, rack=f"rack-{name}")
        cluster.await_ready(*MACHINES, "sold")
        cluster.stop("sold")
        cluster.run("forget", "sold")
        for version in ("served:1", "idle:1", "cold:1", "retired:1", "purged:1"):
            source = write_model(source_of(cluster, version), files, version)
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
    folders = {p.pid: p.info["environ"] or {} for p in all_processes("environ")}
    return {pid for pid, seen in folders.items() if str(cluster.root) in seen.get("WEIGHTLINE_MODEL_DIR", "")}


def check_it_serves(cluster: RealCluster, version: str) -> None:
    starts = start(cluster, version)
    expected = sha256_of_files(source_of(cluster, version))
    assert [sha256_of_files(each["model_dir"]) for each in starts] == [expected] * 2
    cluster.run("stop", *(each["id"] for each in starts))
    with cluster.client() as client:
        eventually(lambda: all(client.get_start(each["id"]).state == "stopped" for each in starts))


def end_servers(cluster: RealCluster) -> None:
    """A keeper of a release before 0.6.0 is not adopted."""
    with cluster.client() as client:
        for deployment in client.deployments():
            cluster.run("scale", deployment.name, "--replicas", 0)
        client.stop(each.id for each in client.starts() if each.state == "running" and not each.deployment)
        eventually(lambda: all(each.state == "stopped" for each in client.starts()))
    eventually(lambda: not server_ids(cluster))
