"""Counts the bytes that pass between sites, for each version."""

from collections import Counter, defaultdict
from collections.abc import Collection, Mapping

from weightline.lab.bench.origin_disk import OriginDisk
from weightline.lab.cluster import LocalCluster
from weightline.lab.workloads.fleet import ORIGIN
from weightline.lab.workloads.summary import Crossings
from weightline.origin.layout import id_in


class CrossingMeter:
    """The carriers count by connection, or by the origin's object. This finds the version of each."""

    def __init__(self, cluster: LocalCluster, tag: str) -> None:
        self._cluster = cluster
        self._tag = tag
        self._before: Crossings = Counter()
        self._versions_of: defaultdict[str | None, dict[str, None]] = defaultdict(dict)
        """By the id of a file's copy at the origin."""

    def begin(self) -> None:
        self._before = self._counts()

    def note_versions(self, hashes: Mapping[str, Collection[str]]) -> None:
        """Takes the SHA-256s of the versions saved so far. Call it before a purge, too."""
        copies = defaultdict(list)
        for copy in OriginDisk(self._cluster.layout.disk(ORIGIN)).copies():
            copies[copy.sha256].append(copy.id)
        for version, sha256s in hashes.items():
            for copy_id in (each for sha256 in sha256s for each in copies[sha256]):
                self._versions_of[copy_id][version] = None

    def read(self, started: Collection[tuple[str, str]]) -> Crossings:
        """A file of several versions counts for one that was `started` in the site that received it."""
        crossings: Crossings = Counter()
        for (sender, receiver, subject), count in (self._counts() - self._before).items():
            version = subject and subject.removesuffix(self._tag)
            if sender == ORIGIN:
                owners = self._versions_of.get(id_in(subject or ""), {})
                version = min(owners, key=lambda owner: (receiver, owner) not in started, default=None)
            crossings[sender, receiver, version] += count
        return crossings

    def _counts(self) -> Crossings:
        counts: Crossings = Counter()
        for each in self._cluster.crossed():
            counts[each.sender, each.receiver, each.subject] += each.bytes
        return counts
