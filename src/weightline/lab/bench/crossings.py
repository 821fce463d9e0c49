"""Counts the bytes that pass between sites, for each version."""

from collections import Counter, defaultdict
from collections.abc import Collection

from weightline.lab.bench.origin_disk import OriginDisk
from weightline.lab.cluster import LocalCluster
from weightline.lab.workloads.fleet import ORIGIN
from weightline.lab.workloads.summary import Crossings
from weightline.origin.layout import copy_at, id_in
from weightline.records.deltas import all_stored
from weightline.records.names import version_of


class CrossingMeter:
    """The carriers count by connection, or by the origin's object. This finds the version of each."""

    def __init__(self, cluster: LocalCluster, tag: str) -> None:
        self._cluster = cluster
        self._tag = tag
        self._before: Crossings = Counter()
        self._versions_of: defaultdict[str | None, dict[str, None]] = defaultdict(dict)
        """By a file's SHA-256."""

    def begin(self) -> None:
        self._before = self._counts()

    def note_versions(self, versions: Collection[str]) -> None:
        """Takes the versions saved so far. Their claims outlast a purge, but not the origin's disk."""
        origin = OriginDisk(self._cluster.layout.disk(ORIGIN))
        for version in versions:
            claim = origin.claim(version + self._tag)
            for file in all_stored(claim.manifest, claim.delta).files if claim else ():
                self._versions_of[file.sha256][version] = None

    def read(self, started: Collection[tuple[str, str]]) -> Crossings:
        """A file of several versions counts for one that was `started` in the site that received it."""
        crossings: Crossings = Counter()
        counts = self._counts()
        # Whoever reads a file's bytes has first read its record, whose key has both.
        hashes = {copy.id: copy.sha256 for *_, key in counts if key and (copy := copy_at(key))}
        for (sender, receiver, subject), count in (counts - self._before).items():
            version = subject and version_of(subject).removesuffix(self._tag)
            if sender == ORIGIN:
                owners = self._versions_of.get(hashes.get(id_in(subject or "") or ""), {})
                version = min(owners, key=lambda owner: (receiver, owner) not in started, default=None)
            crossings[sender, receiver, version] += count
        return crossings

    def _counts(self) -> Crossings:
        counts: Crossings = Counter()
        for each in self._cluster.crossed():
            counts[each.sender, each.receiver, each.subject] += each.bytes
        return counts
