"""Which versions Pods name. A Pod has no start while it waits for a node, or once its node is called dead."""

from collections import Counter
from collections.abc import Iterable
from contextlib import suppress

from lightkube.models.core_v1 import CSIVolumeSource
from msgspec.structs import replace

from weightline.kubernetes.objects import Pod
from weightline.kubernetes.pods import has_ended, owner_of, version_in
from weightline.records.pods import MAX_NEEDED_VERSIONS, PodAccess, PodNeeds
from weightline.records.reasons import WeightlineError

SUCCESSOR_S = 20.0
"""A StatefulSet or a script makes a Pod only once the last has gone, and either may be slow."""
Naming = tuple[str, str]
"""A version, and the namespace of a Pod that names it."""


class NamedVersions:
    def __init__(self) -> None:
        self._of_pod: dict[str, set[Naming]] = {}
        self._counts = Counter[Naming]()
        self._gone_at: dict[Naming, float] = {}
        self._is_new = True

    def set_pod(self, pod: Pod, sources: Iterable[CSIVolumeSource], now: float) -> None:
        """`sources` are all the Weightline volumes that it may mount."""
        owner = owner_of(pod)
        namings = {(version, owner.namespace) for version in _versions_in(() if has_ended(pod) else sources)}
        if namings != self._of_pod.get(owner.uid):
            self.remove_pod(owner.uid, now)
            if namings:
                self._of_pod[owner.uid] = namings
                self._counts.update(namings)

    def remove_pod(self, uid: str, now: float) -> None:
        if namings := self._of_pod.pop(uid, None):
            self._counts -= Counter(namings)
            self._gone_at = self._lately(now) | dict.fromkeys(namings, now)

    def update(self, known: PodNeeds, access: PodAccess, now: float) -> PodNeeds:
        """A namespace cannot put a version on the list that it may not mount. A cut list answers nothing."""
        listed = {*known.named, *known.lately}
        if self._is_new:
            # A Pod may have gone just before this process began.
            self._is_new, self._gone_at = False, self._gone_at | {(version, ""): now for version in listed}

        def allowed(namings: Iterable[Naming]) -> set[str]:
            return {each for each, space in namings if each in listed or not access.refusal(space, (each,))}

        named = sorted(allowed(self._counts))
        lately = sorted(allowed(self._lately(now)).difference(named))
        room = max(0, MAX_NEEDED_VERSIONS - len(named))
        answered = known.question if len(named) + len(lately) <= MAX_NEEDED_VERSIONS else known.answered
        return replace(
            known, named=(*named[:MAX_NEEDED_VERSIONS],), lately=(*lately[:room],), answered=answered
        )

    def _lately(self, now: float) -> dict[Naming, float]:
        return {naming: at for naming, at in self._gone_at.items() if now - at < SUCCESSOR_S}


def _versions_in(sources: Iterable[CSIVolumeSource]) -> set[str]:
    versions = set()
    for source in sources:
        with suppress(WeightlineError):
            versions.add(version_in(source.volumeAttributes or {}))
    return versions
