"""What a Pod asks of Weightline, read from its manifest."""

import re
from collections.abc import Callable, Mapping

from lightkube.models.core_v1 import CSIVolumeSource
from lightkube.utils.quantity import parse_quantity

from weightline.kubernetes.objects import Container, Pod, VolumeMount
from weightline.records.limits import MAX_GPUS, MAX_SPEC_BYTES
from weightline.records.names import check_version, copy_name, part_of, shown, version_of
from weightline.records.reasons import Code, WeightlineError
from weightline.records.starts import Owner, StartSpec

DRIVER = "weightline"
ATTRIBUTES = VERSION, PART, DIRECT_IO, HUB_CACHE = "version", "part", "directIO", "hubCache"
REFERENCE = "model.csi.modelpack.org/reference"
"""KServe's name for VERSION."""
BY_WORKER_INDEX = "worker-index"
"""As the value of `part`, it stands for the Pod's label WORKER_INDEX_LABEL."""
WORKER_INDEX_LABEL = "leaderworkerset.sigs.k8s.io/worker-index"
GATE = "weightline/copy"
"""The scheduling gate, and the Pod condition that says what it waits for."""
MACHINE_LABEL = "weightline/machine"
"""The kubelet puts it on a Node once the driver has registered there. Its value is the machine's name."""
ENROLLED_LABEL = "weightline/enrolled"
"""The gate controller puts it on a Node whose name is enrolled. Its value is the UID that the host knew."""
NOT_READY_TAINT = "weightline/not-ready"
"""A node pool can give it to new Nodes. The gate controller removes it once they can mount."""
CORDONED_TAINT = "weightline/cordoned"
"""The gate controller keeps it on the Nodes whose machines are cordoned, draining, dead or have no store."""
RENAMED_GPUS: set[str] = set()
"""Further resources that quotas count as GPUs. A process sets them as it starts."""
_is_gpu = re.compile(r".*/gpu|gpu\.intel\.com/(i915|xe)").fullmatch
_GPU_SHARES = re.compile(r".*/(gpu\.shared|mig-.*|[a-z]px_nps[0-9]+)")
"""Time slices, MIG devices and AMD's partitions."""


def owner_of(pod: Pod) -> Owner:
    return Owner(pod.metadata.namespace or "", pod.metadata.name or "", pod.metadata.uid or "")


def has_ended(pod: Pod) -> bool:
    return pod.status is not None and pod.status.phase in ("Succeeded", "Failed")


def sources_of(pod: Pod) -> dict[str, CSIVolumeSource]:
    """Its Weightline volumes, by name."""
    volumes = pod.spec.volumes or ()
    return {volume.name: volume.csi for volume in volumes if volume.csi and volume.csi.driver == DRIVER}


def mounts_a_copy(pod: Pod) -> bool:
    """The kubelet never asks for a volume that no container mounts."""
    return any(mounts_of(pod, name) for name in sources_of(pod))


def mounts_of(pod: Pod, volume: str) -> list[VolumeMount]:
    containers = *pod.spec.containers, *(pod.spec.initContainers or ()), *(pod.spec.ephemeralContainers or ())
    return [mount for each in containers for mount in each.volumeMounts or () if mount.name == volume]


def unguarded_claims(pod: Pod) -> tuple[str, ...]:
    """Its Weightline volumes that are read-only only because each container's mount says so."""
    claims = ((volume, volume.persistentVolumeClaim) for volume in pod.spec.volumes or ())
    return tuple(volume.name for volume, claim in claims if volume.csi and claim and not claim.readOnly)


def rank_label_of(pod: Pod) -> str | None:
    return (pod.metadata.labels or {}).get(WORKER_INDEX_LABEL)


def takes_rank_from_label(pod: Pod) -> bool:
    parts = ((each.volumeAttributes or {}).get(PART, "") for each in sources_of(pod).values())
    return BY_WORKER_INDEX in map(str.strip, parts)


def version_in(attributes: Mapping[str, str]) -> str:
    """Checks a volume's attributes. The kubelet adds some of its own."""
    for name in attributes:
        if name not in (*ATTRIBUTES, REFERENCE) and not name.startswith("csi.storage.k8s.io/"):
            message = f"{shown(name)} is not a volume attribute; they are `{'`, `'.join(ATTRIBUTES)}`"
            raise WeightlineError(Code.BAD_REQUEST, message)
    version, *others = {attributes[name].strip() for name in (VERSION, REFERENCE) if name in attributes} or {
        ""
    }
    if others:
        raise WeightlineError(Code.BAD_REQUEST, f"`{VERSION}` and `{REFERENCE}` differ; give one of them")
    if not version:
        raise WeightlineError(Code.BAD_REQUEST, f'add `{VERSION}: "NAME:TAG"` to the `volumeAttributes`')
    for name in DIRECT_IO, HUB_CACHE:
        if attributes.get(name, "true") not in ("true", "false"):
            raise WeightlineError(Code.BAD_REQUEST, f'`{name}` must be "true" or "false"')
    check_version(version)
    return version


def copy_in(attributes: Mapping[str, str], pod: Pod) -> str:
    """The name of the version, or of the part, that one of the Pod's volumes mounts."""
    version, rank = version_in(attributes), attributes.get(PART)
    if rank is None:
        return version
    if rank.strip() == BY_WORKER_INDEX and (rank := rank_label_of(pod)) is None:
        message = f"`{PART}: {BY_WORKER_INDEX}` needs the label {WORKER_INDEX_LABEL}, which this Pod lacks"
        raise WeightlineError(Code.BAD_REQUEST, message)
    if not re.fullmatch("[0-9]{1,9}", rank.strip()):
        message = f'`{PART}` is {shown(rank)}; give a rank, such as "0", or "{BY_WORKER_INDEX}"'
        raise WeightlineError(Code.BAD_REQUEST, message)
    return copy_name(version, int(rank))


def spec_of(pod: Pod) -> StartSpec | None:
    """The versions of all its Weightline volumes, and its GPUs. None if it has no such volume."""
    versions = {}
    for name, source in sources_of(pod).items():
        versions[name] = copy_in(source.volumeAttributes or {}, pod)
        if not source.readOnly:
            # Our own mount is read-only, but from 1.2 on runc clears that flag unless the Pod sets it.
            key = "persistentVolumeClaim" if name in unguarded_claims(pod) else "csi"
            message = f"volume {name} needs `{key}.readOnly: true`, since Pods share the copy"
            raise WeightlineError(Code.BAD_REQUEST, message)
    if not versions:
        return None
    main = versions.pop(next(iter(versions)))
    spec = StartSpec(
        version_of(main),
        gpus_of(pod),
        with_versions=versions,
        part=part_of(main),
        gpu_shares=gpu_shares_of(pod),
    )
    try:
        spec.check()
    except WeightlineError:
        message = f"too many Weightline volumes: their names and versions may take {MAX_SPEC_BYTES} bytes"
        raise WeightlineError(Code.BAD_REQUEST, message) from None
    return spec


def gpus_of(pod: Pod, kind: Callable[[str], object] = _is_gpu) -> int:
    """A Pod's GPUs as the Kubernetes scheduler counts them.

    Init containers run one at a time, but sidecars stay.
    """
    sidecars = peak = 0
    for container in pod.spec.initContainers or ():
        peak = max(peak, sidecars + _gpus_for(container, kind))
        if container.restartPolicy == "Always":
            sidecars += _gpus_for(container, kind)
    return min(MAX_GPUS, max(peak, sidecars + sum(_gpus_for(each, kind) for each in pod.spec.containers)))


def gpu_shares_of(pod: Pod) -> int:
    return gpus_of(pod, _is_share)


def count_gpus(resources: Mapping[str, str] | None, kind: Callable[[str], object] = _is_gpu) -> int:
    """Counts the GPUs of every vendor: `nvidia.com/gpu`, `amd.com/gpu` and the like."""
    amounts = (amount for name, amount in (resources or {}).items() if kind(name))
    return min(MAX_GPUS, sum(map(_count, amounts)))


def count_gpu_shares(resources: Mapping[str, str] | None) -> int:
    return count_gpus(resources, _is_share)


def _is_share(resource: str) -> bool:
    """Renamed GPUs may be of several kinds, so steering cannot add them up as it does whole ones."""
    return bool(_GPU_SHARES.fullmatch(resource)) or (resource in RENAMED_GPUS and not _is_gpu(resource))


def _count(amount: str) -> int:
    """Parses a quantity of GPUs, or gives MAX_GPUS if it cannot.

    Kubernetes accepts two forms that lightkube does not: a capital exponent, and over 25 digits.
    """
    try:
        return int(parse_quantity(re.sub(r"E(?=[-+\d])", "e", amount)) or 0)
    except ValueError:
        return MAX_GPUS


def _gpus_for(container: Container, kind: Callable[[str], object]) -> int:
    return count_gpus(container.resources.limits if container.resources else None, kind)
