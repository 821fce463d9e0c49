"""Setting up and watching the controllers that the chart runs as Pods."""

import subprocess
from pathlib import Path

from lightkube.resources.core_v1 import PersistentVolume, Pod

from tests.support.kubernetes.installed_chart import DISK, Installation
from tests.support.kubernetes.kubelet import NODE, NODE_ADDRESS

CONTROLLERS = 3
STATEFUL_SET = "statefulset/weightline-controller"
COREFILE = f""".:53 {{
    bind {NODE_ADDRESS}
    kubernetes cluster.local {{
        kubeconfig kubeconfig local
    }}
}}"""


def add_volume(site: Installation, path: str) -> None:
    site.node.box.run("mkdir", path)
    here = {"matchExpressions": [{"key": "kubernetes.io/hostname", "operator": "In", "values": [NODE]}]}
    spec = {"capacity": {"storage": "1Gi"}, "accessModes": ["ReadWriteOnce"], "local": {"path": path}}
    spec["nodeAffinity"] = {"required": {"nodeSelectorTerms": [here]}}
    site.api.create(PersistentVolume.from_dict({"metadata": {"name": Path(path).name}, "spec": spec}))


def volume_of(site: Installation, index: int) -> str:
    claim = f"pvc/data-weightline-controller-{index}"
    return f"{DISK}/{kubectl(site, 'get', claim, '--output=jsonpath={.spec.volumeName}')}"


def kubectl(site: Installation, *words: object, **options: object) -> str:
    return site.plane.kubectl("--namespace=weightline", *words, **options)


def upload_setup(site: Installation) -> None:
    archive = site.cluster.root / "setup.tar"
    subprocess.run(
        ["tar", "-C", site.cluster.setup, "--exclude=authorities", "-cf", archive, "."], check=True
    )
    kubectl(site, "delete", "secret", "weightline-setup", "--ignore-not-found")
    kubectl(site, "create", "secret", "generic", "weightline-setup", f"--from-file={archive}")


def inside(site: Installation, index: int, *words: str, check: bool = True) -> str:
    return kubectl(site, "exec", f"weightline-controller-{index}", "--", "weightline", *words, check=check)


def ready(site: Installation) -> int:
    pods = site.api.list(
        Pod, namespace="weightline", labels={"app.kubernetes.io/name": "weightline-controller"}
    )
    return sum(each.ready for pod in pods for each in pod.status.containerStatuses or ())
