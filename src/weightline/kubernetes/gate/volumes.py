"""Joins Pods to the PersistentVolumes behind their claims, in whichever order the watches bring them."""

from collections.abc import Callable
from typing import NamedTuple

from lightkube.models.core_v1 import CSIVolumeSource

from weightline.kubernetes.claims import resolved
from weightline.kubernetes.objects import PersistentVolume, Pod
from weightline.kubernetes.pods import DRIVER, has_ended, owner_of, sources_of

Claim = tuple[str, str]
"""Its namespace and name."""
_UNCLAIMED = "", ""


class _Volume(NamedTuple):
    claim: Claim
    is_bound: bool
    source: CSIVolumeSource | None
    """None for another driver's."""


class ClaimedVolumes:
    """Calls `on_pod` whenever a Pod, or what one of its claims may stand for, has changed.

    That gets the Pod with its claims as inline volumes, and every Weightline volume that it may mount.
    """

    def __init__(self, on_pod: Callable[[Pod, list[CSIVolumeSource]], None]) -> None:
        self._on_pod = on_pod
        self._volumes: dict[str, _Volume] = {}
        self._volumes_of: dict[Claim, dict[str, _Volume]] = {}
        self._pods: dict[str, Pod] = {}
        """Those that have claims, and have not ended."""
        self._pods_of: dict[Claim, set[str]] = {}

    def set_pod(self, pod: Pod) -> None:
        self.remove_pod(uid := owner_of(pod).uid)
        for claim in () if has_ended(pod) else _claims_of(pod):
            self._pods[uid] = pod
            self._pods_of.setdefault(claim, set()).add(uid)
        self._tell_of(pod)

    def remove_pod(self, uid: str) -> None:
        for claim in _claims_of(self._pods.pop(uid)) if uid in self._pods else ():
            self._pods_of[claim].remove(uid)
            if not self._pods_of[claim]:
                del self._pods_of[claim]

    def set_volume(self, volume: PersistentVolume) -> None:
        reference, csi = volume.spec.claimRef, volume.spec.csi
        claim = (reference.namespace or "", reference.name or "") if reference else _UNCLAIMED
        source = csi if csi and csi.driver == DRIVER else None
        # Kubernetes adds the claim's UID when it binds a volume that was only reserved.
        is_bound = bool(reference and reference.uid)
        matters = volume.status.phase not in ("Released", "Failed") and (source or is_bound)
        self._put(volume.metadata.uid or "", _Volume(claim, is_bound, source) if matters else None)

    def remove_volume(self, name: str, uid: str) -> None:
        self._put(uid, None)

    def _put(self, uid: str, new: _Volume | None) -> None:
        if new == self._volumes.get(uid):
            return
        if old := self._volumes.pop(uid, None):
            del self._volumes_of[old.claim][uid]
            if not self._volumes_of[old.claim]:
                del self._volumes_of[old.claim]
        if new:
            self._volumes[uid] = self._volumes_of.setdefault(new.claim, {})[uid] = new
        claims = {each.claim for each in (old, new) if each}
        if _UNCLAIMED in claims:
            claims.update(claim for claim in self._pods_of if not self._bound_to(claim))
        for each in {pod for claim in claims for pod in self._pods_of.get(claim, ())}:
            self._tell_of(self._pods[each])

    def _bound_to(self, claim: Claim) -> list[_Volume]:
        return [each for each in self._volumes_of.get(claim, {}).values() if each.is_bound]

    def _tell_of(self, pod: Pod) -> None:
        """Until a claim is bound, it may get any volume that is reserved for it or for none."""
        sure, possible = {}, list(sources_of(pod).values())
        for claim in _claims_of(pod):
            bound = self._bound_to(claim)
            own = bound or [*self._volumes_of.get(claim, {}).values()]
            free = () if bound else self._volumes_of.get(_UNCLAIMED, {}).values()
            possible += (each.source for each in (*own, *free) if each.source)
            if len(own) == 1 and own[0].source:
                sure[claim] = own[0].source
        self._on_pod(resolved(pod, sure), possible)


def _claims_of(pod: Pod) -> set[Claim]:
    wanted = (volume.persistentVolumeClaim for volume in pod.spec.volumes or ())
    return {(owner_of(pod).namespace, each.claimName) for each in wanted if each}
