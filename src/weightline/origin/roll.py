"""Each store's roll of the clusters that use it, which says whose records it has whole.

    clusters/ID/sealed.SERIAL.ROLE.SEAT   that cluster has written its records here, as they were at SERIAL
    clusters/ID/missed.SERIAL.TIME        another cluster has found that this origin lacks that seal

A store cannot show what it has lost. But a serial only grows, so any other store or controller that has seen
a later one shows it. Release 0.9.0 leaves no seal, and is named only by its lists.
"""

import math
from collections import defaultdict
from collections.abc import Collection, Mapping
from enum import StrEnum
from functools import partial
from typing import NamedTuple

from weightline.origin import layout, neighbours
from weightline.origin.bucket import Bucket
from weightline.origin.listing import whole_sizes
from weightline.origin.tasks import in_parallel

SEALED, MISSED = "sealed", "missed"
SAVES_A_GENERATION = 10**9
COPIED = "mirrored_"
"""Keeps a mirror's lists apart from those that a restored catalog writes once it has been promoted."""


class Role(StrEnum):
    """What the store is to the cluster."""

    ORIGIN = "origin"
    MIRROR = "mirror"
    """Its records here lag, so they are not whole if the store is promoted."""
    SHARED = "shared"
    """A mirror that it knows to be another cluster's origin."""


class Seal(NamedTuple):
    serial: int
    role: str
    seat: str
    """Empty unless the cluster is a site."""

    @property
    def is_blank(self) -> bool:
        """The cluster has no version and is no site, as a spare is before a drill or a takeover."""
        return not (self.seat or self.serial % SAVES_A_GENERATION)

    @property
    def name(self) -> str:
        return ".".join([str(self.serial), self.role, self.seat or "0"])


class Roll:
    def __init__(self, facts: defaultdict[str, dict[str, set[str]]], lists: Collection[str] = ()) -> None:
        """`facts` are those of `neighbours.read`, and `lists` the keys under catalogs/ and mirrors/."""
        self.facts = facts
        self.seals = {
            cluster: max(found, key=lambda each: (each.serial, each.role == Role.MIRROR))
            for cluster, names in facts[SEALED].items()
            if (found := [*filter(None, map(_seal_called, names))])
        }
        folders = [key.split("/")[1:4] for key in lists if key.count("/") > 2]
        self.listed = {
            cluster for kind, cluster, name in folders if kind == "catalogs" and not name.startswith(COPIED)
        }
        """The clusters that have kept their lists here as at their origin."""
        self.named = {*self.seals, *facts[MISSED], *(cluster for _, cluster, _ in folders)}

    def missed(self, cluster: str) -> list[tuple[int, int]]:
        """Each serial that it was found to lack, and when."""
        pairs = (name.partition(".")[::2] for name in self.facts[MISSED].get(cluster, ()))
        return [(int(serial), int(at)) for serial, at in pairs if serial.isdecimal() and at.isdecimal()]

    def serial_of(self, cluster: str) -> int:
        """The latest that this store knows of. It is 0 for a cluster that has never left a seal."""
        sealed = self.seals[cluster].serial if cluster in self.seals else 0
        return max([sealed, *(serial for serial, _ in self.missed(cluster))])

    def is_whole_for(self, cluster: str, serial: int) -> bool:
        """As an origin, for a cluster that is known to have reached that serial."""
        if seal := self.seals.get(cluster):
            return seal.role != Role.MIRROR and seal.serial >= serial
        return not serial and cluster in self.listed and not self.missed(cluster)

    def speaks_for(self, cluster: str, serial: int) -> bool:
        """Whether this is that cluster's own origin, and not behind a store with that serial."""
        if seal := self.seals.get(cluster):
            return seal.role == Role.ORIGIN and seal.serial >= serial
        return not serial and cluster in self.listed

    def unheard(self, serials: Mapping[str, int], has_lost: bool) -> dict[str, float]:
        """The clusters for which this origin is not whole, each with a time by which it was not.

        `has_lost` says that it has lost records of the caller's, and so perhaps of those that leave no seal.
        """
        since = {
            cluster: max((at for missed, at in self.missed(cluster) if missed >= serial), default=math.inf)
            for cluster, serial in serials.items()
            if not self.is_whole_for(cluster, serial)
        }
        return since | {cluster: math.inf for cluster, serial in serials.items() if has_lost and not serial}


async def read_roll(bucket: Bucket) -> Roll:
    lists = await in_parallel(partial(whole_sizes, bucket), (layout.CATALOGS, layout.MIRRORS))
    return Roll(await neighbours.read(bucket), [key for keys in lists for key in keys])


async def versions_noted_by(bucket: Bucket, roll: Roll, clusters: Collection[str]) -> set[str] | None:
    """The hashed names of these clusters' versions. None if one keeps no such list, as only sites do."""
    if not all(each in roll.seals and roll.seals[each].seat for each in clusters):
        return None
    listings = await in_parallel(lambda each: whole_sizes(bucket, f"{layout.SAVED}/{each}"), sorted(clusters))
    return {key.rpartition("/")[2] for keys in listings for key in keys}


def _seal_called(name: str) -> Seal | None:
    match name.split("."):
        case [serial, role, seat] if serial.isdecimal():
            return Seal(int(serial), role, "" if seat == "0" else seat)
    return None
