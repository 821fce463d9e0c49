"""An agent on a Kubernetes node: it names and sizes itself from what the DaemonSet gives it."""

import shutil
from hashlib import sha256
from pathlib import Path

from weightline.records.reasons import Code, WeightlineError

SIGNER = "weightline.internal/node"
"""Marks the CertificateSigningRequests with which nodes enrol."""
HOST_ANNOTATION = "weightline/host"
"""On such a request, the address of the host that sent it."""
MAX_LABEL_LENGTH = 63
OWN_DISK_FILL = 0.95
SHARED_DISK_FILL = 0.75
"""By default the kubelet deletes images when 85% of a disk is used, and then evicts Pods."""


def machine_name(node: str) -> str:
    """The Node's own name, unless that is too long for the value of a label."""
    if len(node) <= MAX_LABEL_LENGTH:
        return node
    return f"{node[: MAX_LABEL_LENGTH - 9]}-{sha256(node.encode()).hexdigest()[:8]}"


def rack_of(node: str, label: str, saved: str | None) -> str:
    """The saved rack serves while the API server is away, since containers' restarts wait for the agent."""
    return _described(node, "labels", label, saved) or "default"


def gateway_of(node: str, annotation: str, saved: str | None) -> str:
    """The value for `--gateway`. The saved one serves as the saved rack does."""
    return _described(node, "annotations", annotation, saved) or "off"


def _described(node: str, table: str, key: str, saved: str | None) -> str | None:
    from lightkube import Client

    from weightline.kubernetes.objects import Node

    try:
        metadata = Client().get(Node, node).metadata
    except Exception as error:  # The client's errors share no base class.
        if saved:
            return saved
        raise WeightlineError(Code.BAD_CONFIG, f"cannot read Node {node}: {error}") from None
    values: dict[str, str] = getattr(metadata, table) or {}
    return values.get(key)


def disk_fill(store: Path, kubelet_paths: tuple[Path, ...]) -> float:
    """How full the store may make its file system without bringing on the kubelet's disk-pressure eviction.

    `kubelet_paths` lie on the file systems that the kubelet watches. In a container these have other device
    numbers, so they are recognised by their size.
    """
    size = shutil.disk_usage(store).total
    shared = any(shutil.disk_usage(path).total == size for path in kubelet_paths)
    return SHARED_DISK_FILL if shared else OWN_DISK_FILL
