"""What a Pod asks of Weightline, read from its manifest."""

import re
from collections.abc import Mapping

from lightkube.models.core_v1 import Container
from lightkube.resources.core_v1 import Pod
from lightkube.utils.quantity import parse_quantity

from weightline.records.limits import MAX_GPUS, MAX_SPEC_BYTES
from weightline.records.names import check_version
from weightline.records.reasons import Code, WeightlineError
from weightline.records.starts import Owner, StartSpec

DRIVER = "weightline"
GATE = "weightline/copy"
"""The scheduling gate, and the Pod condition that says what it waits for."""
MACHINE_LABEL = "weightline/machine"
"""The kubelet puts it on a Node once the driver has registered there. Its value is the machine's name."""
NOT_READY_TAINT = "weightline/not-ready"
"""A node pool can give it to new Nodes. The gate controller removes it once they can mount."""


def owner_of(pod: Pod) -> Owner:
    assert pod.metadata
    return Owner(pod.metadata.namespace or "", pod.metadata.name or "", pod.metadata.uid or "")


def spec_of(pod: Pod) -> StartSpec | None:
    """The versions of all its Weightline volumes, and its GPUs. None if it has no such volume."""
    versions = {}
    for volume in (pod.spec and pod.spec.volumes) or ():
        if volume.csi and volume.csi.driver == DRIVER:
            version = (volume.csi.volumeAttributes or {}).get("version", "").strip()
            if not version:
                message = f"volume {volume.name} needs `volumeAttributes.version`, such as llama:v1"
                raise WeightlineError(Code.BAD_REQUEST, message)
            check_version(version)
            if not volume.csi.readOnly:
                # Our own mount is read-only, but from 1.2 on runc clears that flag unless the Pod sets it.
                message = f"volume {volume.name} needs `csi.readOnly: true`, since Pods share the copy"
                raise WeightlineError(Code.BAD_REQUEST, message)
            versions[volume.name] = version
    if not versions:
        return None
    main = versions.pop(next(iter(versions)))
    spec = StartSpec(main, gpus_of(pod), with_versions=versions)
    try:
        spec.check()
    except WeightlineError:
        message = f"too many Weightline volumes: their names and versions may take {MAX_SPEC_BYTES} bytes"
        raise WeightlineError(Code.BAD_REQUEST, message) from None
    return spec


def gpus_of(pod: Pod) -> int:
    """A Pod's GPUs as the Kubernetes scheduler counts them.

    Init containers run one at a time, but sidecars stay.
    """
    assert pod.spec
    sidecars = peak = 0
    for container in pod.spec.initContainers or ():
        peak = max(peak, sidecars + _gpus_for(container))
        if container.restartPolicy == "Always":
            sidecars += _gpus_for(container)
    return min(MAX_GPUS, max(peak, sidecars + sum(map(_gpus_for, pod.spec.containers))))


def count_gpus(resources: Mapping[str, str] | None) -> int:
    """Counts the GPUs of every vendor: `nvidia.com/gpu`, `amd.com/gpu` and the like."""
    amounts = (amount for name, amount in (resources or {}).items() if name.endswith("/gpu"))
    return min(MAX_GPUS, sum(map(_count, amounts)))


def _count(amount: str) -> int:
    """Parses a quantity of GPUs, or gives MAX_GPUS if it cannot.

    Kubernetes accepts two forms that lightkube does not: a capital exponent, and over 25 digits.
    """
    try:
        return int(parse_quantity(re.sub(r"E(?=[-+\d])", "e", amount)) or 0)
    except ValueError:
        return MAX_GPUS


def _gpus_for(container: Container) -> int:
    return count_gpus(container.resources.limits if container.resources else None)
