"""A real Kubernetes API server, scheduler and controller manager, on loopback and with no kubelet."""

import json
import os
import secrets
import socket
import subprocess
from collections.abc import Iterator, Sequence
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path
from typing import Any

from cryptography.hazmat.primitives import serialization
from cryptography.hazmat.primitives.asymmetric import ec
from lightkube import AsyncClient, Client, KubeConfig
from lightkube.resources.core_v1 import Node, Pod

from tests.support.clusters.local import eventually
from weightline.etcd.supervisor.binary import find_etcd, install_once
from weightline.kubernetes.pods import DRIVER, GATE, MACHINE_LABEL

RELEASE = "1.34"
CONTROLLERS = ("deployment", "replicaset", "serviceaccount", "garbagecollector")
GPU = "nvidia.com/gpu"


def server_program(name: str) -> Path:
    return install_once(f"kubernetes-server {RELEASE}.*", "kube-apiserver").with_name(name)


def kubectl_program() -> Path:
    return install_once(f"kubernetes-client {RELEASE}.*", "kubectl")


class ControlPlane:
    """`kubeconfig` is an administrator's. Each program logs to a file in `folder`."""

    def __init__(self, folder: Path) -> None:
        self.folder = folder
        self.kubeconfig = folder / "kubeconfig"
        self.ca_file = folder / "certs" / "apiserver.crt"
        self.token, self.manager_token = secrets.token_hex(16), secrets.token_hex(16)
        self.port, self.etcd_port, self.etcd_peer_port = _free_ports(3)
        self.url = f"https://127.0.0.1:{self.port}"
        self.processes: dict[str, subprocess.Popen[bytes]] = {}

    def client(self) -> Client:
        return Client(KubeConfig.from_file(self.kubeconfig), trust_env=False)

    def async_client(self) -> AsyncClient:
        return AsyncClient(KubeConfig.from_file(self.kubeconfig), trust_env=False)

    def kubectl(self, *words: object, stdin: str | None = None, check: bool = True) -> str:
        command = [kubectl_program(), f"--kubeconfig={self.kubeconfig}", f"--cache-dir={self.folder}/cache"]
        result = subprocess.run(
            [*command, *map(str, words)], input=stdin, capture_output=True, text=True, timeout=120
        )
        assert result.returncode == 0 or not check, result.stderr
        return result.stdout

    def write_kubeconfig(self, path: Path, token: str, namespace: str = "default") -> Path:
        cluster = {"server": self.url, "certificate-authority": str(self.ca_file)}
        config = {
            "apiVersion": "v1",
            "kind": "Config",
            "current-context": "local",
            "clusters": [{"name": "local", "cluster": cluster}],
            "users": [{"name": "local", "user": {"token": token}}],
            "contexts": [
                {"name": "local", "context": {"cluster": "local", "user": "local", "namespace": namespace}}
            ],
        }
        path.write_text(json.dumps(config))
        return path

    def run(self, program: Path, *flags: str) -> None:
        with (self.folder / f"{program.name}.log").open("ab") as log:
            self.processes[program.name] = subprocess.Popen(
                [program, *flags], stdout=log, stderr=log, cwd=self.folder, env={"PATH": os.defpath}
            )

    def kill(self, program: str) -> None:
        self.processes[program].kill()
        self.processes[program].wait()

    def restart(self, program: str) -> None:
        self.kill(program)
        path, *flags = self.processes[program].args
        self.run(path, *flags)

    def answers(self, *words: str) -> bool:
        for name, process in self.processes.items():
            assert process.poll() is None, (self.folder / f"{name}.log").read_text()[-2000:]
        return bool(self.kubectl(*words, check=False))


@contextmanager
def control_plane(
    folder: Path,
    *,
    apiserver_flags: Sequence[str] = (),
    controllers: Sequence[str] = (),
    qps: int | None = None,
) -> Iterator[ControlPlane]:
    """`controllers` run besides CONTROLLERS. `qps` lifts the scheduler's and controllers' limits on calls."""
    folder.mkdir(parents=True, exist_ok=True)
    plane = ControlPlane(folder)
    plane.write_kubeconfig(plane.kubeconfig, plane.token)
    try:
        _run_apiserver(plane, apiserver_flags)
        eventually(lambda: plane.ca_file.exists() and plane.answers("get", "--raw", "/readyz"))
        common = ["--secure-port=0", "--leader-elect=false"]
        common += [f"--kube-api-qps={qps}", f"--kube-api-burst={qps}"] if qps else []
        plane.run(server_program("kube-scheduler"), f"--kubeconfig={plane.kubeconfig}", *common)
        plane.run(
            server_program("kube-controller-manager"),
            f"--kubeconfig={plane.write_kubeconfig(folder / 'manager', plane.manager_token)}",
            *common,
            f"--controllers={','.join((*CONTROLLERS, *controllers))}",
            f"--flex-volume-plugin-dir={folder}/flex",
            f"--root-ca-file={plane.ca_file}",
        )
        eventually(lambda: plane.answers("get", "serviceaccount", "default"))
        yield plane
    finally:
        for program in reversed(plane.processes):
            with suppress(ProcessLookupError):
                plane.kill(program)


def _run_apiserver(plane: ControlPlane, flags: Sequence[str]) -> None:
    key = ec.generate_private_key(ec.SECP256R1()).private_bytes(
        serialization.Encoding.PEM,
        serialization.PrivateFormat.TraditionalOpenSSL,
        serialization.NoEncryption(),
    )
    (plane.folder / "accounts.key").write_bytes(key)
    users = {plane.token: "admin", plane.manager_token: "system:kube-controller-manager"}
    (plane.folder / "tokens.csv").write_text(
        "".join(f"{t},{u},{u},system:masters\n" for t, u in users.items())
    )
    clients, peers = (f"http://127.0.0.1:{port}" for port in (plane.etcd_port, plane.etcd_peer_port))
    plane.run(
        find_etcd(None),
        *("--data-dir=etcd", "--unsafe-no-fsync", f"--initial-cluster=default={peers}"),
        *(f"--listen-client-urls={clients}", f"--advertise-client-urls={clients}"),
        *(f"--listen-peer-urls={peers}", f"--initial-advertise-peer-urls={peers}"),
    )
    plane.run(
        server_program("kube-apiserver"),
        *(f"--etcd-servers={clients}", f"--secure-port={plane.port}", "--cert-dir=certs"),
        *("--bind-address=127.0.0.1", "--advertise-address=127.0.0.1", "--endpoint-reconciler-type=none"),
        *("--token-auth-file=tokens.csv", "--authorization-mode=RBAC", "--allow-privileged"),
        *("--service-account-key-file=accounts.key", "--service-account-signing-key-file=accounts.key"),
        *(f"--service-account-issuer={plane.url}", "--service-cluster-ip-range=198.51.100.0/24"),
        "--kubelet-preferred-address-types=InternalIP",
        # No node controller runs, so nothing would lift the taint that it gives a new Node.
        "--disable-admission-plugins=TaintNodesByCondition",
        *flags,
    )


def _free_ports(count: int) -> list[int]:
    with ExitStack() as stack:
        listeners = [stack.enter_context(socket.create_server(("127.0.0.1", 0))) for _ in range(count)]
        return [listener.getsockname()[1] for listener in listeners]


def node(name: str, gpus: int = 8, labels: dict[str, str] | None = None, **spec: Any) -> Node:
    """A Node with no kubelet, on which the driver has registered."""
    room = {"cpu": "96", "memory": "1000Gi", "pods": "110", GPU: str(gpus)}
    named = {"kubernetes.io/hostname": name, MACHINE_LABEL: name}
    status = {"capacity": room, "allocatable": room, "conditions": [{"type": "Ready", "status": "True"}]}
    metadata = {"name": name, "labels": named | (labels or {})}
    return Node.from_dict({"metadata": metadata, "spec": spec, "status": status})


def pod_spec(*versions: str, gpus: int = 8, gated: bool = True, **more: Any) -> dict[str, Any]:
    volumes = [
        {
            "name": f"v{i}",
            "csi": {"driver": DRIVER, "readOnly": True, "volumeAttributes": {"version": version}},
        }
        for i, version in enumerate(versions)
    ]
    container = {"name": "server", "image": "none", "resources": {"limits": {GPU: str(gpus)}}}
    names = [volume["name"] for volume in more.get("volumes", volumes)]
    container["volumeMounts"] = [{"name": name, "mountPath": f"/models/{name}"} for name in names]
    return {
        "automountServiceAccountToken": False,
        "terminationGracePeriodSeconds": 0,
        "schedulingGates": [{"name": GATE}] * gated,
        "containers": [container],
        "volumes": volumes,
    } | more


def pod(name: str, *versions: str, namespace: str = "default", **spec: Any) -> Pod:
    metadata = {"name": name, "namespace": namespace}
    return Pod.from_dict({"metadata": metadata, "spec": pod_spec(*versions, **spec)})
