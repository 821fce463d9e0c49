"""The command that runs the Kubernetes gate controller."""

from pathlib import Path

from weightline.cli.options import ClusterOption
from weightline.client import Client
from weightline.common.node import run_until_stopped


def gate(*, settings: Path, lease_namespace: str | None = None, cluster: ClusterOption = None) -> None:
    """Run a replica of the controller that steers gated Pods to copies. It needs the admin token.

    Args:
        settings: A JSON file with `allowedVersions`, `liftAfterSeconds` and `strict`. Changes apply at once.
        lease_namespace: Where the replicas keep their Lease. Default: this Pod's own namespace.
    """
    from weightline.kubernetes.gate.process import GateController

    run_until_stopped("gate", GateController(Client.from_file(cluster), settings, lease_namespace).run)
