"""Finds the versions on the fleet's disks that share weight files with a given one."""

from heapq import nsmallest
from itertools import islice

from weightline.policy.planner.index.entities import VersionState

_SAMPLED = 8
"""Of a version's files, and of the versions that share each."""
_REMEMBERED = 10_000


class SharedFiles:
    """Only versions that have a copy are indexed, so the work does not grow with the number ever released."""

    def __init__(self) -> None:
        self._held_with: dict[str, dict[VersionState, None]] = {}
        """By the digest of a sampled file."""
        self._indexed: dict[VersionState, list[str]] = {}
        self._samples: dict[VersionState, list[str]] = {}
        self._shared: dict[tuple[VersionState, VersionState], int] = {}

    def review(self, version: VersionState) -> None:
        """Updates the index after a version has gained or lost its record, or a copy."""
        if version.holders and version.record:
            if version not in self._indexed:
                self._indexed[version] = self._sample(version)
                for digest in self._indexed[version]:
                    self._held_with.setdefault(digest, {})[version] = None
            return
        for digest in self._indexed.pop(version, ()):
            del self._held_with[digest][version]
            if not self._held_with[digest]:
                del self._held_with[digest]

    def relatives(self, version: VersionState) -> list[tuple[VersionState, int]]:
        """The few that arrived last, each with the bytes that it shares."""
        groups = filter(None, map(self._held_with.get, self._sample(version) if version.record else ()))
        shared = [group for group in groups if len(group) > (version in group)]
        found = {other: None for group in shared for other in islice(reversed(group), _SAMPLED + 1)}
        found.pop(version, None)
        return [(other, self._shared_bytes(version, other)) for other in islice(found, _SAMPLED)]

    def _sample(self, version: VersionState) -> list[str]:
        """The lowest digests among its large files. Versions that share much almost surely share one."""
        if version not in self._samples:
            if len(self._samples) > _REMEMBERED:
                self._samples.clear()
            files = version.files()
            large = version.bytes / (4 * len(files)) if files else 0
            digests = (digest for digest, size in files.items() if size > large)
            self._samples[version] = nsmallest(_SAMPLED, digests)
        return self._samples[version]

    def _shared_bytes(self, version: VersionState, other: VersionState) -> int:
        if (version, other) not in self._shared:
            if len(self._shared) > _REMEMBERED:
                self._shared.clear()
            theirs = other.files()
            self._shared[version, other] = sum(n for digest, n in version.files().items() if digest in theirs)
        return self._shared[version, other]
