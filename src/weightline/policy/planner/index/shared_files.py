"""Finds the versions on the fleet's disks that share weight files with a given one."""

from functools import lru_cache
from heapq import nsmallest
from itertools import islice

from weightline.policy.planner.index.entities import REMEMBERED, VersionState

_SAMPLED = 8
"""How many of a version's files are indexed, and how many versions that share them are looked at."""


class SharedFiles:
    """Only versions that have a copy are indexed, so the work does not grow with the number ever released."""

    def __init__(self) -> None:
        self._held_with: dict[str, dict[VersionState, None]] = {}
        """By the digest of a sampled file."""
        self._indexed: dict[VersionState, list[str]] = {}
        self._sample = lru_cache(REMEMBERED)(_sample)
        self._shared_bytes = lru_cache(REMEMBERED)(_shared_bytes)

    def review(self, version: VersionState) -> None:
        """Updates the index after a version has gained or lost its record, or a copy."""
        if not (version.holders and version.record):
            for digest in self._indexed.pop(version, ()):
                del self._held_with[digest][version]
                if not self._held_with[digest]:
                    del self._held_with[digest]
        elif version not in self._indexed:
            for digest in self._indexed.setdefault(version, self._sample(version)):
                self._held_with.setdefault(digest, {})[version] = None

    def relatives(self, version: VersionState) -> list[tuple[VersionState, int]]:
        """The few that arrived last, each with the bytes that it shares.

        A part's whole version comes first. Other parts are left out, since their ranks need the machines.
        """
        groups = filter(None, map(self._held_with.get, self._sample(version) if version.record else ()))
        found = {other: None for group in groups for other in islice(reversed(group), _SAMPLED + 1)}
        found.pop(version, None)
        if whole := version.whole:
            others = (other for other in found if other.whole is not whole)
            found = dict.fromkeys((whole, *others) if whole in self._indexed else others)
        return [(other, self._shared_bytes(version, other)) for other in islice(found, _SAMPLED)]


def _sample(version: VersionState) -> list[str]:
    """The lowest digests among its large files. Versions that share much almost surely share one."""
    files = version.files()
    return nsmallest(
        _SAMPLED, (d for d, size in files.items() if size * len(files) * _SAMPLED > version.bytes)
    )


def _shared_bytes(version: VersionState, other: VersionState) -> int:
    theirs = other.files()
    return sum(size for digest, size in version.files().items() if digest in theirs)
