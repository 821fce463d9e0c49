"""Which versions Pods name. A Pod has no start while it waits for a node, or once its node is called dead."""

from contextlib import suppress

from msgspec.structs import replace

from weightline.kubernetes.objects import Pod
from weightline.kubernetes.pods import has_ended, owner_of, sources_of, version_in
from weightline.records.pods import MAX_NEEDED_VERSIONS, PodAccess, PodNeeds
from weightline.records.reasons import WeightlineError

SUCCESSOR_S = 20.0
"""A StatefulSet makes a Pod only once the last has gone, and its controller may be changing leaders."""


class NamedVersions:
    def __init__(self) -> None:
        self._of_pod: dict[str, tuple[set[str], bool]] = {}
        """By UID: its versions, and whether a workload owns it."""
        self._pods_of: dict[str, dict[str, str]] = {}
        """By version: the namespace of each Pod."""
        self._gone_at: dict[str, float] = {}
        self._is_new = True

    def set_pod(self, pod: Pod, now: float) -> None:
        owner = owner_of(pod)
        if has_ended(pod):
            self.remove_pod(owner.uid, now)
        elif versions := _versions_of(pod):
            self._of_pod[owner.uid] = versions, bool(pod.metadata.ownerReferences)
            for version in versions:
                self._pods_of.setdefault(version, {})[owner.uid] = owner.namespace

    def remove_pod(self, uid: str, now: float) -> None:
        versions, has_workload = self._of_pod.pop(uid, (set(), False))
        for version in versions:
            del self._pods_of[version][uid]
            if not self._pods_of[version]:
                del self._pods_of[version]
        if has_workload:
            self._gone_at = self._lately(now) | dict.fromkeys(versions, now)

    def update(self, known: PodNeeds, access: PodAccess, now: float) -> PodNeeds:
        """A namespace cannot put a version on the list that it may not mount. A cut list answers nothing."""
        listed = {*known.named, *known.lately}
        if self._is_new:
            # A Pod may have gone just before this process began.
            self._is_new, self._gone_at = False, self._gone_at | dict.fromkeys(listed, now)
        named = sorted(
            version
            for version, pods in self._pods_of.items()
            if version in listed or not all(access.refusal(each, (version,)) for each in {*pods.values()})
        )
        lately = tuple(sorted(listed.intersection(self._lately(now)).difference(named)))
        room = MAX_NEEDED_VERSIONS - len(lately)
        answered = known.question if len(named) <= room else known.answered
        return replace(known, named=tuple(named[:room]), lately=lately, answered=answered)

    def _lately(self, now: float) -> dict[str, float]:
        return {version: at for version, at in self._gone_at.items() if now - at < SUCCESSOR_S}


def _versions_of(pod: Pod) -> set[str]:
    versions = set()
    for source in sources_of(pod).values():
        with suppress(WeightlineError):
            versions.add(version_in(source.volumeAttributes or {}))
    return versions
