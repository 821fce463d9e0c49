"""Finds the versions on the fleet's disks that share weight files with a given one."""

from heapq import nsmallest
from itertools import islice

from weightline.policy.planner.entities import VersionState

_SAMPLED_FILES = 6
_RELATIVES = 8
_REMEMBERED = 10_000


class SharedFiles:
    """Only versions that have a copy are indexed, so the work does not grow with the number ever released."""

    def __init__(self) -> None:
        self._held_with: dict[str, dict[VersionState, None]] = {}
        """By the digest of a sampled file."""
        self._indexed: dict[VersionState, list[str]] = {}
        self._samples: dict[VersionState, list[str]] = {}
        self._shared: dict[tuple[VersionState, VersionState], int] = {}

    def review(self, stock: VersionState) -> None:
        """After it has gained or lost its record, or a copy."""
        if stock.holders and stock.version:
            if stock not in self._indexed:
                self._indexed[stock] = self._sample(stock)
                for digest in self._indexed[stock]:
                    self._held_with.setdefault(digest, {})[stock] = None
            return
        for digest in self._indexed.pop(stock, ()):
            del self._held_with[digest][stock]
            if not self._held_with[digest]:
                del self._held_with[digest]

    def relatives(self, stock: VersionState) -> list[tuple[VersionState, int]]:
        """The few that arrived last, each with the bytes that it shares."""
        found: dict[VersionState, None] = {}
        for digest in self._sample(stock) if stock.version else ():
            if group := self._held_with.get(digest):
                found |= dict.fromkeys(islice(reversed(group), _RELATIVES + 1))
        found.pop(stock, None)
        return [(other, self._shared_bytes(stock, other)) for other in islice(found, _RELATIVES)]

    def _sample(self, stock: VersionState) -> list[str]:
        """The lowest digests among its large files. Versions that share much almost surely share one."""
        if stock not in self._samples:
            if len(self._samples) > _REMEMBERED:
                self._samples.clear()
            files = stock.files()
            large = stock.bytes / (4 * len(files)) if files else 0
            digests = (digest for digest, size in files.items() if size > large)
            self._samples[stock] = nsmallest(_SAMPLED_FILES, digests)
        return self._samples[stock]

    def _shared_bytes(self, stock: VersionState, other: VersionState) -> int:
        if (stock, other) not in self._shared:
            if len(self._shared) > _REMEMBERED:
                self._shared.clear()
            theirs = other.files()
            self._shared[stock, other] = sum(n for digest, n in stock.files().items() if digest in theirs)
        return self._shared[stock, other]
