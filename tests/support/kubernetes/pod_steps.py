"""What tests do to Pods on a real kubelet. A Pod called NAME runs the version `ok/NAME:1`."""

import json
import re
from base64 import b64encode
from collections.abc import Iterator
from pathlib import Path

import pytest
from lightkube import Client as Kube
from lightkube import KubeConfig
from lightkube.resources.certificates_v1 import CertificateSigningRequest
from lightkube.resources.core_v1 import Pod

from tests.support.clusters.local import eventually, sha256_of_files
from tests.support.kubernetes.installed_chart import (
    STORE,
    Installation,
    container_pod,
    report,
)
from weightline.kubernetes.node import SIGNER
from weightline.net.pki.authority import create_key, signing_request

MB = 1_000_000


def under(folder: str, hashes: dict[str, str]) -> dict[str, str]:
    return {f"{folder}/{path}": digest for path, digest in hashes.items()}


def seen_by(site: Installation, pod: str) -> dict[str, str]:
    """What the running container would read now."""
    (shell,) = site.node.processes(pod)
    return sha256_of_files(f"/proc/{shell.pid}/root/models/v0")


def run_pod(site: Installation, name: str, size: int = MB, **options: object) -> dict[str, str]:
    hashes = site.publish(f"ok/{name}:1", size)
    site.create(name, f"ok/{name}:1", **options)
    assert site.checked(name) == under("v0", hashes)
    eventually(lambda: list(site.client.starts(version=f"ok/{name}:1", state="running")))
    return hashes


def await_shown(site: Installation, pod: str, text: str, namespace: str = "default") -> None:
    eventually(lambda: re.search(text, site.describe(pod, namespace)))


def kill(site: Installation, command: str) -> None:
    (process,) = site.node.processes(command)
    process.kill()
    eventually(lambda: [other for other in site.node.processes(command) if other != process])


def ask_to_enrol(site: Installation, tmp_path: Path, name: str, *token_options: str) -> str:
    token = site.plane.kubectl("create", "token", "weightline-node", "-n", "weightline", *token_options)
    kubeconfig = site.plane.write_kubeconfig(tmp_path / "kubeconfig", token.strip())
    pem = signing_request(name, create_key(tmp_path / "key.pem")).encode()
    spec = {"request": b64encode(pem).decode(), "signerName": SIGNER, "usages": ["client auth"]}
    request = CertificateSigningRequest.from_dict({"metadata": {"generateName": "test-"}, "spec": spec})
    made = Kube(KubeConfig.from_file(kubeconfig), trust_env=False).create(request).metadata.name
    (answer,) = eventually(lambda: site.api.get(CertificateSigningRequest, made).status.conditions)
    return f"{answer.type}: {answer.message}"


def rot(site: Installation, name: str) -> None:
    with site.node.box.path(f"{STORE}/copies/ok+{name}@1/shards/0.bin").open("r+b") as file:
        file.write(b"rot")


def deploy(site: Installation, name: str, gated: bool, unavailable: int, *more: str) -> dict[str, str]:
    """Three replicas, and a disruption budget."""
    hashes, labels, kubectl = site.publish(f"ok/{name}:1"), {"app": name}, site.plane.kubectl
    template = {
        "metadata": {"labels": labels},
        "spec": container_pod(name, f"ok/{name}:1", *more, gated=gated),
    }
    spec = {"replicas": 3, "selector": {"matchLabels": labels}, "template": template}
    deployment = {"apiVersion": "apps/v1", "kind": "Deployment", "metadata": {"name": name}, "spec": spec}
    kubectl("apply", "--filename=-", stdin=json.dumps(deployment))
    kubectl("rollout", "status", f"deployment/{name}")
    kubectl(
        "create", "poddisruptionbudget", name, f"--selector=app={name}", f"--max-unavailable={unavailable}"
    )
    eventually(lambda: kubectl("get", "pdb", name, "--output=jsonpath={.status.currentHealthy}") == "3")
    return hashes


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


@pytest.fixture
def site(installation: Installation) -> Iterator[Installation]:
    yield installation
    print(report(installation))
    installation.plane.kubectl("delete", "poddisruptionbudgets,deployments,pods", "--all")
    eventually(lambda: not any(copy.pins for copy in installation.client.copies()))
