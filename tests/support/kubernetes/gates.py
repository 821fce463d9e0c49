"""A local cluster whose machines are the Nodes of a real control plane, and its gate controllers."""

import json
import os
import subprocess
import sys
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path

import msgspec

from tests.support.clusters.local import eventually
from tests.support.kubernetes.control_plane import ControlPlane, node
from weightline.client import ClusterFile
from weightline.client.kubernetes import KubernetesCalls
from weightline.common import config
from weightline.common.files import write_secret
from weightline.lab.blueprint import Kind
from weightline.lab.cluster import LocalCluster


def pods_socket(cluster: LocalCluster, machine: str) -> Path:
    return cluster.layout.run / f"{machine}.pods"


def gate_token(cluster_file: Path) -> str:
    tokens_file = LocalCluster(cluster_file.parent).layout.config("c0").with_name("tokens.toml")
    return config.load(tokens_file, config.Tokens).gate[0]


def join_kubernetes(
    cluster: LocalCluster, plane: ControlPlane, restart: Callable[[], None] | None = None
) -> list[str]:
    """Gives every machine a Node of its name, and restarts its agent to serve Pods. Returns the names."""
    names = [each.name for each in cluster.nodes(Kind.AGENT)]
    kube, gpus = plane.client(), cluster.layout.read_blueprint().options.gpus
    for name in names:
        path = cluster.layout.config(name)
        table = msgspec.toml.decode(path.read_bytes()) | {"pods_socket": str(pods_socket(cluster, name))}
        write_secret(path, msgspec.toml.encode(table))
        kube.create(node(name, gpus))
    restart() if restart else cluster.fault("restart", *names)
    with cluster.client() as client:
        eventually(lambda: len(KubernetesCalls(client).read().nodes) == len(names))
        eventually(lambda: len(list(client.machines(state="ready"))) == len(names))
    return names


class Gates:
    """Replicas of `weightline gate`. Each logs to a file in the control plane's folder."""

    def __init__(self, cluster_file: Path, plane: ControlPlane) -> None:
        self.replicas: list[subprocess.Popen[bytes]] = []
        self._cluster = ClusterFile.load(cluster_file)
        self._token_file = plane.folder / "gate.token"
        write_secret(self._token_file, gate_token(cluster_file).encode())
        self._plane = plane
        self._settings_file = plane.folder / "gate.json"

    def configure(self, **settings: object) -> None:
        """Takes the chart's names. By default, the namespace `default` may mount everything."""
        write_secret(
            self._settings_file, json.dumps({"allowedVersions": {"default": ["*"]}} | settings).encode()
        )

    def add(self) -> None:
        command = ["gate", f"--token-file={self._token_file}", f"--settings={self._settings_file}"]
        command += [f"--controller={url}" for url in self._cluster.api]
        command += [f"--ca-file={self._cluster.ca_file}"] * bool(self._cluster.ca_file)
        with self._log(len(self.replicas)).open("wb") as log:
            self.replicas.append(
                subprocess.Popen(
                    [sys.executable, "-m", "weightline", *command],
                    env=os.environ | {"KUBECONFIG": str(self._plane.kubeconfig), "NO_PROXY": "127.0.0.1"},
                    stdout=log,
                    stderr=log,
                )
            )

    def leader(self) -> subprocess.Popen[bytes] | None:
        for index, replica in enumerate(self.replicas):
            text = self._log(index).read_text()
            assert "Traceback" not in text, text
            if replica.poll() is None and text.count("now steers") > text.count("waits for it"):
                return replica
        return None

    def _log(self, index: int) -> Path:
        return self._plane.folder / f"gate-{index}.log"


@contextmanager
def running_gates(cluster_file: Path, plane: ControlPlane, **settings: object) -> Iterator[Gates]:
    gates = Gates(cluster_file, plane)
    gates.configure(**settings)
    try:
        gates.add()
        gates.add()
        eventually(gates.leader)
        yield gates
        gates.leader()
    finally:
        for replica in gates.replicas:
            replica.kill()
            replica.wait()
