"""The controllers that the chart runs: the gate controller, and Weightline's own."""

from pathlib import Path

from weightline.client import Client
from weightline.common.node import run_until_stopped
from weightline.install.addresses import CONTROLLER_PORT, Endpoint


def gate(
    *,
    settings: Path,
    controller: list[str],
    token_file: Path,
    ca_file: Path | None = None,
    lease_namespace: str | None = None,
    gpu_resource: list[str] | None = None,
) -> None:
    """Run a replica of the controller that steers gated Pods to copies and enrols nodes.

    Args:
        settings: A JSON file with `allowedVersions`, `liftAfterSeconds` and `strict`. Changes apply at once.
        controller: A controller's HOST[:PORT] or URL. Repeats.
        token_file: A file with the gate token.
        ca_file: The cluster's ca.pem.
        lease_namespace: Where the replicas keep their Lease. Default: this Pod's own namespace.
        gpu_resource: A further resource that quotas count as a GPU, such as nvidia.com/a100. Repeats.
    """
    from weightline.kubernetes.gate.process import GateController
    from weightline.kubernetes.pods import RENAMED_GPUS

    RENAMED_GPUS.update(gpu_resource or ())
    urls = [
        url if "://" in url else Endpoint.parse("--controller", url, CONTROLLER_PORT).url
        for url in controller
    ]
    client = Client(urls, token_file, ca_file=str(ca_file) if ca_file else None)
    run_until_stopped("gate", GateController(client, settings, lease_namespace).run)


def pod_controller(*, host: str, setup: Path, dir: Path) -> None:
    """Run a controller in a Pod of a StatefulSet.

    Args:
        host: This Pod's host name, as it was given to `weightline init`.
        setup: A tar archive of the folder that `init` made, without its `authorities`.
        dir: This Pod's persistent volume.
    """
    from weightline.cli.nodes import controller
    from weightline.kubernetes.controller import unpack

    controller(dir=unpack(setup, host, dir))
