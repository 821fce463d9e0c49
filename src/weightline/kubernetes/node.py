"""An agent on a Kubernetes node: it names, sizes and enrols itself from what the DaemonSet gives it."""

import logging
import os
import shutil
from hashlib import sha256
from pathlib import Path

from weightline.records.reasons import Code, WeightlineError
from weightline.records.units import format_bytes

log = logging.getLogger(__name__)

MAX_LABEL_LENGTH = 63
OWN_DISK_SHARE = 0.95
SHARED_DISK_SHARE = 0.75
"""By default the kubelet deletes images when 85% of a disk is used, and then evicts Pods."""


def machine_name(node: str) -> str:
    """The Node's own name, unless that is too long for the value of a label."""
    if len(node) <= MAX_LABEL_LENGTH:
        return node
    return f"{node[: MAX_LABEL_LENGTH - 9]}-{sha256(node.encode()).hexdigest()[:8]}"


def rack_of(node: str, label: str) -> str:
    from lightkube import Client
    from lightkube.resources.core_v1 import Node

    try:
        metadata = Client().get(Node, node).metadata
    except Exception as error:  # The client's errors share no base class.
        raise WeightlineError(Code.BAD_CONFIG, f"cannot read Node {node}: {error}") from None
    return ((metadata and metadata.labels) or {}).get(label) or "default"


def disk_cap(store: Path, wanted_bytes: int | None, kubelet_paths: tuple[Path, ...]) -> int:
    """The most that the store may hold without bringing on the kubelet's disk-pressure eviction.

    `kubelet_paths` lie on the file systems that the kubelet watches. In a container these have other device
    numbers, so they are recognised by their size.
    """
    store.mkdir(mode=0o700, parents=True, exist_ok=True)
    usage = shutil.disk_usage(store)
    shared = any(shutil.disk_usage(path).total == usage.total for path in kubelet_paths)
    share = SHARED_DISK_SHARE if shared else OWN_DISK_SHARE
    others_bytes = usage.total - usage.free - _bytes_under(store)
    most = int(share * usage.total - others_bytes)
    if most <= 0:
        message = f"other files fill {share:.0%} of the disk under {store}; set `storePath` to one with room"
        raise WeightlineError(Code.BAD_CONFIG, message)
    if wanted_bytes and wanted_bytes > most:
        log.warning(
            "the store is capped at %s, so that its disk stays %.0f%% full", format_bytes(most), 100 * share
        )
    return min(wanted_bytes or most, most)


def _bytes_under(folder: Path) -> int:
    paths = (os.path.join(parent, name) for parent, _, names in os.walk(folder) for name in names)
    return sum({status.st_ino: 512 * status.st_blocks for status in map(os.lstat, paths)}.values())
