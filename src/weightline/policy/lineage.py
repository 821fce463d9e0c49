"""The deltas of versions as copies, and the ways in which they lead from earlier releases to a later one.

Each version, part and share has its own, derived from `Version.delta`. So trees, sites and their terms take a
delta for one more version, and a rank gets only what its part needs.
"""

from collections.abc import Callable
from typing import NamedTuple

from msgspec.structs import replace

from weightline.records.deltas import DELTA_FORMAT, Delta
from weightline.records.manifests import Hop, Manifest, Share
from weightline.records.names import copy_name, delta_name, part_of, target_of, version_of
from weightline.records.versions import Terms, Version

MOST_HOPS = 24
WORTHWHILE_SHARE = 2 / 3
"""Deltas are used if they come to less than this share of what they make. Packed BF16 is about as large."""


class Way(NamedTuple):
    base: str
    """A copy. A whole one stands in for its parts."""
    deltas: tuple[str, ...]
    """Oldest first."""
    bytes: int


class Lineage:
    """It works nothing out before it is asked, since most releases are never asked for again."""

    def __init__(self, holdable: Callable[[str], Version | None]) -> None:
        self._holdable = holdable
        self._records: dict[str, dict[str, Version | None]] = {}
        self._ways: dict[str, list[Way]] = {}

    def forget(self, version: str) -> None:
        """Call it when a version's record has changed."""
        self._records.pop(version, None)
        self._ways.clear()

    def record(self, delta: str) -> Version | None:
        target = self._holdable(target_of(delta))
        if not (target and target.delta and target.delta.format == DELTA_FORMAT):
            return None
        records = self._records.setdefault(version_of(delta), {})
        if delta not in records:
            in_memory = target.terms.in_memory and not (target.origin_broken or target.keep)
            manifest = replace(delta_manifest(target.manifest, target.delta), in_memory=in_memory)
            terms = Terms(only_in=target.terms.only_in, guests=target.terms.guests)
            record = Version(delta, manifest, 0, target.published_at, purged=target.purged, terms=terms)
            records[delta] = record if manifest.files else None
        return records[delta]

    def ways(self, copy: str) -> list[Way]:
        """The nearest base first."""
        if not ((target := self._holdable(copy)) and target.delta):
            return []
        if copy not in self._ways:
            self._ways[copy] = self._trace(target)
        return self._ways[copy]

    def _trace(self, target: Version) -> list[Way]:
        ways: list[Way] = []
        deltas: list[Manifest] = []
        release = target
        for _ in range(MOST_HOPS):
            if not release.delta or release.delta.format != DELTA_FORMAT or release.purged or release.barred:
                break
            name = release.delta.base
            if not (base := self._holdable(copy_name(name, part_of(release.name))) or self._holdable(name)):
                break
            if delta := self.record(delta_name(release.name)):
                deltas.insert(0, delta.manifest)
            had, size = base.manifest.distinct_files(), sum(each.bytes for each in deltas)
            lacking = sum(f.bytes for d, f in target.manifest.distinct_files().items() if d not in had)
            if any(each.hops for each in deltas) and size < WORTHWHILE_SHARE * lacking:
                ways.append(Way(base.name, tuple(each.version for each in deltas), size))
            release = base
        return ways


def delta_manifest(target: Manifest, delta: Delta) -> Manifest:
    """All that a holder of the base needs for the copy with that manifest."""
    files = target.distinct_files()
    patches = {patch.target: patch for patch in delta.patches if patch.target in files}
    shares = (
        Share(delta_name(share.name), tuple(patches[d].file.digest for d in share.digests if d in patches))
        for share in target.shares
    )
    return Manifest(
        target.format,
        delta_name(target.version),
        tuple(patch.file for patch in patches.values()),
        shares=tuple(share for share in shares if share.digests),
        hops=tuple(Hop(files[d], p.file.digest, p.bases) for d, p in patches.items() if not p.is_whole),
    )
