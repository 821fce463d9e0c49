"""The steps of docs/guides/kubernetes.md on one machine: the chart's own Pods run on a real kubelet."""

import json
import os
import socket
import subprocess
import tempfile
import threading
from collections.abc import Iterator, Mapping, Sequence
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from lightkube import Client as KubeClient
from lightkube.resources.core_v1 import Pod

from tests.support.clusters.local import eventually, sha256_of_files, write_model
from tests.support.clusters.real import RealCluster
from tests.support.kubernetes.control_plane import (
    ControlPlane,
    control_plane,
    kubectl_program,
    pod_spec,
    server_program,
)
from tests.support.kubernetes.kubelet import (
    CHART_IMAGE,
    IMAGE,
    NODE,
    NODE_ADDRESS,
    Kubelet,
    kubelet,
    node_tools,
)
from tests.support.kubernetes.sandbox import FIRST_HOST_ID, sandbox
from tests.support.paths import REPOSITORY
from weightline.client import Client
from weightline.etcd.supervisor.binary import find_etcd, install_once
from weightline.kubernetes.pods import NOT_READY_TAINT

CHART = REPOSITORY / "deploy" / "helm" / "weightline"
DISK = "/var/lib/weightline"
STORE = f"{DISK}/store"
CHECK = "cd /models; find . -type f -exec sha256sum {} +; touch v0/new; echo checked"
"""What a test container does first. The attempt to write must fail."""

_SHARD_BYTES = 250_000_000
_API_SERVICE = "198.51.100.1", 443


def helm_program() -> Path:
    return install_once("kubernetes-helm 4.*", "helm")


class _Cluster(RealCluster):
    """Its hosts have addresses that Pods can reach. With several controllers, those are Pods themselves."""

    def host(self, name: str) -> str:
        if len(self.controllers) > 1 and name in self.controllers:
            return f"weightline-controller-{name[1:]}.weightline-controller.weightline.svc"
        return self._hosts.setdefault(name, f"192.0.2.{len(self._hosts) + 1}")


@dataclass
class Installation:
    cluster: RealCluster
    client: Client
    plane: ControlPlane
    api: KubeClient
    node: Kubelet

    def helm(self, *words: object) -> str:
        command = [helm_program(), f"--kubeconfig={self.plane.kubeconfig}", "--namespace=weightline", *words]
        environment = {"HOME": str(self.plane.folder)}
        result = subprocess.run(list(map(str, command)), env=environment, capture_output=True, text=True)
        assert result.returncode == 0, result.stderr
        return result.stdout

    def install(self, chart: Path = CHART, **values: object) -> None:
        """Returns once the node can mount."""
        setup, kubectl = self.cluster.setup, self.plane.kubectl
        for what, file in (
            ("secret generic weightline-gate", "gate.token"),
            ("configmap weightline-ca", "ca.pem"),
        ):
            kubectl("create", *what.split(), "--namespace=weightline", f"--from-file={setup / file}")
        (setup / "values.json").write_text(json.dumps({"image": CHART_IMAGE} | values))
        self.helm("install", "weightline", chart, f"--values={setup / 'values.json'}")
        eventually(
            lambda: NOT_READY_TAINT not in kubectl("get", "node", NODE, "--output=jsonpath={.spec.taints}")
        )

    def publish(self, version: str, size: int = 1_000_000) -> dict[str, str]:
        """Returns each file's SHA-256."""
        shards = [min(_SHARD_BYTES, size - offset) for offset in range(0, size, _SHARD_BYTES)]
        sizes = {f"shards/{index}.bin": each for index, each in enumerate(shards)} | {"config.json": 100}
        source = write_model(self.cluster.root / "sources" / version.replace("/", "+"), sizes, version)
        # In a process of its own: the storage library keeps its threads on the network where they began.
        self.cluster.run("publish", version, source, "--warm", 0)
        return sha256_of_files(source)

    def create(self, name: str, *versions: str, namespace: str = "default", **options: Any) -> None:
        """Takes the options of `container_pod`."""
        metadata = {"name": name, "namespace": namespace}
        self.api.create(
            Pod.from_dict({"metadata": metadata, "spec": container_pod(name, *versions, **options)})
        )

    def checked(self, name: str) -> dict[str, str]:
        """Waits for the Pod's container, and returns the SHA-256 of each file that it found under /models."""
        eventually(lambda: "checked" in self.node.container_logs(f"{name}_"))
        lines = [line.split("  ./") for line in self.node.container_logs(f"{name}_").splitlines()]
        return {line[1]: line[0] for line in lines if len(line) == 2}

    def describe(self, name: str, namespace: str = "default") -> str:
        return self.plane.kubectl("describe", "pod", name, f"--namespace={namespace}")

    def delete(self, *names: str) -> None:
        """Returns once their containers have gone."""
        self.plane.kubectl("delete", "pod", *names)

    def pins(self, version: str) -> list[str]:
        return [pin for copy in self.client.copies(version=version) for pin in copy.pins]


def container_pod(
    name: str, *versions: str, script: str = CHECK, gated: bool = False, **more: Any
) -> dict[str, Any]:
    """Its container runs as an ordinary user, and has `name` on its command line."""
    container = {
        "name": "server",
        "image": IMAGE,
        "command": ["sh", "-c", f"{script}; sleep 1d; true", name],
        "securityContext": {"runAsUser": 1000},
        "volumeMounts": [{"name": f"v{i}", "mountPath": f"/models/v{i}"} for i in range(len(versions))],
    }
    return pod_spec(*versions, gated=gated, containers=[container], terminationGracePeriodSeconds=1) | more


@contextmanager
def installed_chart(
    node_values: Mapping[str, object], allowed: Mapping[str, list[str]], store_bytes: int | None = None
) -> Iterator[Installation]:
    """With one controller outside Kubernetes. The store is a tmpfs if it has a size."""
    with empty_cluster(1, store_bytes, ["persistentvolume-binder-controller"]) as site:
        site.cluster.start("controller", "c0")
        site.cluster.await_voters()
        site.install(controllers=[site.cluster.host("c0")], allowedVersions=allowed, node=node_values)
        site.cluster.await_ready(NODE)
        yield site


@contextmanager
def empty_cluster(
    controllers: int,
    store_bytes: int | None = None,
    managers: Sequence[str] = (),
    release: Path | None = None,
) -> Iterator[Installation]:
    """Kubernetes, the origin and Weightline's keys. The caller is on the sandbox's network meanwhile."""
    tools = node_tools()
    find_etcd(None), helm_program(), kubectl_program(), server_program("kube-apiserver")
    with ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="weightline-test-")))
        disk = stack.enter_context(tempfile.TemporaryDirectory(prefix="weightline-test-", dir="/var/tmp"))
        os.chown(disk, FIRST_HOST_ID, FIRST_HOST_ID)
        box = stack.enter_context(sandbox(tools))
        for address in (f"{NODE_ADDRESS}/24", f"{_API_SERVICE[0]}/32"):
            box.run("ip", "address", "add", address, "dev", "lo")
        source = ("-t", "tmpfs", "-o", f"size={store_bytes}", "disk") if store_bytes else ("--bind", disk)
        box.run("mount", "--mkdir", *source, DISK)
        stack.enter_context(box.network())
        cluster = _Cluster(folder, controllers, release)
        stack.callback(cluster.close)
        cluster.start("origin", "origin")
        managers = ("daemonset", "root-ca-certificate-publisher-controller", "disruption", *managers)
        plane = stack.enter_context(control_plane(folder / "kubernetes", controllers=managers))
        stack.enter_context(_forwarding(_API_SERVICE, ("127.0.0.1", plane.port)))
        node = stack.enter_context(
            kubelet(box, plane, f"--register-with-taints={NOT_READY_TAINT}:NoSchedule")
        )
        plane.kubectl("create", "namespace", "weightline")
        site = Installation(cluster, stack.enter_context(cluster.client()), plane, plane.client(), node)
        try:
            yield site
        except BaseException:
            print(report(site))
            raise


def report(site: Installation) -> str:
    """What helps to explain a failure."""
    pods = site.plane.kubectl("get", "pods,events", "--all-namespaces", check=False)
    kubelet_log = (site.plane.folder / "kubelet.log").read_text()
    outside = site.cluster.log("c0")[-3000:] if "c0" in site.cluster.processes else ""
    logs = site.node.container_logs("weightline-"), kubelet_log[-3000:], outside
    return "\n---\n".join((pods, *logs))


@contextmanager
def _forwarding(address: tuple[str, int], to: tuple[str, int]) -> Iterator[None]:
    """Does kube-proxy's job for the one Service that Pods need."""

    def copy(source: socket.socket, sink: socket.socket) -> None:
        with suppress(OSError):
            while data := source.recv(65536):
                sink.sendall(data)
        with suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)

    def accept() -> None:
        with suppress(OSError):
            while True:
                caller = listener.accept()[0]
                try:
                    ends = caller, socket.create_connection(to)
                except OSError:  # The API server may be restarting.
                    caller.close()
                    continue
                for source, sink in (ends, ends[::-1]):
                    source.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                    threading.Thread(target=copy, args=(source, sink), daemon=True).start()

    with socket.create_server(address) as listener:
        threading.Thread(target=accept, daemon=True).start()
        yield
        listener.shutdown(socket.SHUT_RDWR)
