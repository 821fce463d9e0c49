"""Driving a local cluster as a user would."""

import hashlib
import json
import os
import random
import subprocess
import sys
import time
from collections.abc import Callable, Mapping
from pathlib import Path
from typing import Any, TypeVar

from weightline.client import State
from weightline.lab.cluster import LocalCluster
from weightline.records.views import StartView

Up = Callable[..., LocalCluster]
CONTROLLERS = ("c0", "c1", "c2")
T = TypeVar("T")

PATIENCE_S = 90.0
"""Only a hang takes this long, even on a busy machine."""


def eventually(probe: Callable[[], T], timeout_s: float = PATIENCE_S) -> T:
    """Returns the probe's first true result."""
    deadline = time.monotonic() + timeout_s
    while not (result := probe()):
        if time.monotonic() > deadline:
            raise AssertionError(f"still {result!r} after {timeout_s} s")
        time.sleep(0.05)
    return result


def weightline(*words: object, cluster: LocalCluster | None = None) -> subprocess.CompletedProcess[str]:
    """Runs the command, whatever its exit status."""
    environment = os.environ | ({"WEIGHTLINE_CLUSTER": str(cluster.layout.cluster_file)} if cluster else {})
    command = [sys.executable, "-m", "weightline", *map(str, words)]
    return subprocess.run(command, env=environment, capture_output=True, text=True, timeout=240)


def weightline_json(*words: object, cluster: LocalCluster | None = None) -> Any:
    result = weightline(*words, "--json", cluster=cluster)
    assert result.returncode == 0, result.stderr + result.stdout
    return json.loads(result.stdout)


def write_model(folder: Path, sizes: Mapping[str, int], seed: object = 0) -> Path:
    for path, size in sizes.items():
        (folder / path).parent.mkdir(parents=True, exist_ok=True)
        (folder / path).write_bytes(random.Random(f"{seed}/{path}").randbytes(size))
    return folder


def sha256_of_files(folder: Path | str) -> dict[str, str]:
    files = (path for path in Path(folder).rglob("*") if path.is_file())
    return {str(path.relative_to(folder)): hashlib.sha256(path.read_bytes()).hexdigest() for path in files}


def publish(cluster: LocalCluster, version: str, size: int = 1_000_000, **options: Any) -> Path:
    """Publishes a model of two weight files and a small one, and returns its source folder."""
    sizes = {"a.bin": size // 2, "shards/b.bin": size // 2, "notes.txt": 100}
    source = cluster.layout.root / "sources" / version.replace("/", "+")
    with cluster.client() as client:
        client.publish(version, str(write_model(source, sizes, version)), **options)
    return source


def restart_agent(cluster: LocalCluster, name: str = "m0", site: str | None = None) -> None:
    """Returns once the new process takes work. Until it has registered, `ready` speaks of the one before."""

    def greetings() -> int:
        return cluster.layout.log(name).read_text().count("connected to the controller")

    before = greetings()
    cluster.fault("restart", name)
    eventually(lambda: greetings() > before)
    with cluster.client(site) as client:
        eventually(lambda: client.get_machine(name).state == "ready")


def run_replicas(cluster: LocalCluster, version: str, replicas: int = 1, **options: Any) -> list[StartView]:
    """Returns them once all are running."""
    with cluster.client() as client:
        starts = client.wait(client.start(version, replicas, **options), PATIENCE_S)
    assert [start for start in starts if start.state is not State.RUNNING] == []
    return starts


def lose_every_disk(cluster: LocalCluster) -> None:
    cluster.fault("kill", *CONTROLLERS)
    for name in CONTROLLERS:
        cluster.wipe(name)
    cluster.fault("restart", *CONTROLLERS)
    eventually(lambda: "catalog restore" in weightline("catalog", "status", cluster=cluster).stdout)
