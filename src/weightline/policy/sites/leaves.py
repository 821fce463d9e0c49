"""Feeding the sites that feed nobody: guests, and those with no gateway.

They are no part of the trees, and get what those leave over. So nothing that a guest says can move another.
"""

import math
from collections.abc import Iterable
from dataclasses import dataclass
from zlib import crc32

from weightline.policy.fanout.routes import ORIGIN_AFTER_S
from weightline.records.crossings import Feed, Need, Offer, Outlet

STAND_INS = 2
LATEST = 1.15
"""A feeder suits a site if it will have the whole version within so many times that site's own time."""


@dataclass(eq=False)
class Feeder:
    offer: Offer
    bytes_per_s: float
    spare_bytes_per_s: float
    left_s: float

    @property
    def site(self) -> str:
        return self.offer.outlets[0].site


def outlet_for(offer: Offer, reader: str, stripe: int) -> Outlet:
    return offer.outlets[(crc32(reader.encode()) + stripe) % len(offer.outlets)]


class Leaves:
    def __init__(self) -> None:
        self.needs: dict[str, Need] = {}
        self._chosen: dict[tuple[str, int], str] = {}

    def feeds(self, feeders: Iterable[Feeder]) -> dict[str, tuple[Feed, ...]]:
        """Trusted sites choose first. Each keeps its feeders for as long as they suit it."""
        known = list(feeders) if self.needs else []
        before, self._chosen = self._chosen, {}
        return {
            site: tuple(self._feed(site, s, known, before.get((site, s))) for s in range(len(need.stripes)))
            for site, need in sorted(self.needs.items(), key=lambda each: each[1].guest)
        }

    def _feed(self, site: str, stripe: int, feeders: list[Feeder], before: str | None) -> Feed:
        if not feeders:
            return Feed()
        need = self.needs[site]
        intake = max(need.bytes_per_s, 0) or max(feeder.bytes_per_s for feeder in feeders)
        share, in_use = intake / len(need.stripes), before or need.stripes[stripe].source
        latest_s = LATEST * need.lacking_bytes / intake if need.bytes_per_s else math.inf

        def suits(feeder: Feeder) -> bool:
            return 2 * feeder.spare_bytes_per_s >= share and (
                feeder.site == in_use or feeder.left_s <= latest_s
            )

        def rank(feeder: Feeder) -> tuple[float, ...]:
            is_near = feeder.offer.region == need.offer.region and suits(feeder)
            return not suits(feeder), feeder.site != in_use, not is_near, -feeder.spare_bytes_per_s

        best, *others = sorted(feeders, key=rank)[: 1 + STAND_INS]
        outlets = tuple(outlet_for(feeder.offer, site, stripe) for feeder in (best, *others))
        if not (need.guest or suits(best)):
            return Feed(last_resort=outlets)
        self._chosen[site, stripe] = best.site
        best.spare_bytes_per_s -= min(share, best.bytes_per_s)
        return Feed(outlets, ORIGIN_AFTER_S)
