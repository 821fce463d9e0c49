"""Static PersistentVolumes. A Pod's claim on one is read as the inline volume that it stands for."""

from collections.abc import Mapping
from copy import copy

from lightkube import ApiError, AsyncClient
from lightkube.models.core_v1 import CSIVolumeSource
from msgspec.structs import replace

from weightline.kubernetes.objects import PersistentVolume, Pod, VolumeClaim
from weightline.kubernetes.pods import DRIVER, mounts_of, owner_of

Sources = Mapping[tuple[str, str], CSIVolumeSource]
"""By the namespace and name of the claim."""


def resolved(pod: Pod, sources: Sources) -> Pod:
    """The kubelet takes no word of a PersistentVolume's own for whether a container may write to it."""
    volumes = [*(pod.spec.volumes or ())]
    for at, volume in enumerate(volumes):
        claim = volume.persistentVolumeClaim
        if claim and (source := copy(sources.get((owner_of(pod).namespace, claim.claimName)))):
            source.readOnly = claim.readOnly or all(each.readOnly for each in mounts_of(pod, volume.name))
            volumes[at] = replace(volume, csi=source)
    return replace(pod, spec=replace(pod.spec, volumes=volumes)) if sources else pod


async def read_sources(client: AsyncClient, pod: Pod) -> Sources:
    """For a Pod that has a node, and whose claims are thus bound. It raises the client's errors."""
    namespace, sources = owner_of(pod).namespace, {}
    for wanted in filter(None, (volume.persistentVolumeClaim for volume in pod.spec.volumes or ())):
        try:
            claim = await client.get(VolumeClaim, wanted.claimName, namespace=namespace)
            source = (
                claim.spec.volumeName and (await client.get(PersistentVolume, claim.spec.volumeName)).spec.csi
            )
        except ApiError as error:
            if error.status.code != 404:
                raise
        else:
            if source and source.driver == DRIVER:
                sources[namespace, wanted.claimName] = source
    return sources
