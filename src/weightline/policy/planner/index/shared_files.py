"""Finds the versions on the fleet's disks that share weight files with a given one."""

from collections.abc import Sequence
from functools import lru_cache
from itertools import islice

from weightline.policy.planner.index.entities import REMEMBERED, VersionState

_SAMPLED = 8
"""How many versions that share a version's files are looked at."""


class SharedFiles:
    """Only versions that have a copy are indexed, so the work does not grow with the number ever released."""

    def __init__(self) -> None:
        self._latest_with: dict[int, VersionState] = {}
        self._earlier_with: dict[int, list[VersionState]] = {}
        """Both by a sampled file. Most have one version, for which a list would double the memory."""
        self._indexed: dict[VersionState, Sequence[int]] = {}
        self._shared_bytes = lru_cache(REMEMBERED)(_shared_bytes)

    def review(self, version: VersionState) -> None:
        """Updates the index after a version has gained or lost its record, or a copy."""
        if not (version.holders and version.record):
            for file in self._indexed.pop(version, ()):
                group = [*self._earlier_with.pop(file, ()), self._latest_with.pop(file)]
                group.remove(version)
                if group:
                    self._latest_with[file] = group.pop()
                if group:
                    self._earlier_with[file] = group
        elif version not in self._indexed:
            for file in self._indexed.setdefault(version, version.record.packed.sample):
                if file in self._latest_with:
                    self._earlier_with.setdefault(file, []).append(self._latest_with[file])
                self._latest_with[file] = version

    def relatives(self, version: VersionState) -> list[tuple[VersionState, int]]:
        """The few that arrived last, each with the bytes that it shares.

        A part's whole version comes first. Other parts are left out, since their ranks need the machines.
        """
        found: dict[VersionState, None] = {}
        for file in version.record.packed.sample if version.record else ():
            if latest := self._latest_with.get(file):
                found |= dict.fromkeys((latest, *self._earlier_with.get(file, [])[: -_SAMPLED - 1 : -1]))
        found.pop(version, None)
        if whole := version.whole:
            others = (other for other in found if other.whole is not whole)
            found = dict.fromkeys((whole, *others) if whole in self._indexed else others)
        return [(other, self._shared_bytes(version, other)) for other in islice(found, _SAMPLED)]


def _shared_bytes(version: VersionState, other: VersionState) -> int:
    theirs = other.files()
    return sum(size for digest, size in version.files().items() if digest in theirs)
