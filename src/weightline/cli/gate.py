"""The command that runs the Kubernetes gate controller."""

from pathlib import Path

from weightline.cli.options import ClusterOption
from weightline.client import Client
from weightline.common.node import run_until_stopped
from weightline.records.reasons import Code, WeightlineError


def gate(*, settings: Path, lease_namespace: str | None = None, cluster: ClusterOption = None) -> None:
    """Run a replica of the controller that steers gated Pods to copies. It needs the admin token.

    Args:
        settings: A JSON file with `allowedVersions`, `liftAfterSeconds` and `strict`. Changes apply at once.
        lease_namespace: Where the replicas keep their Lease. Default: this Pod's own namespace.
    """
    try:
        from weightline.kubernetes.gate.process import GateController
    except ModuleNotFoundError as error:
        message = f"{error.name} is missing; install Weightline as `weightline[kubernetes]`"
        raise WeightlineError(Code.BAD_CONFIG, message) from None
    run_until_stopped("gate", GateController(Client.from_file(cluster), settings, lease_namespace).run)
