"""The damage at the origin that each site knows of. The others then read those files for themselves."""

from collections.abc import Callable, Iterable
from functools import partial
from itertools import islice

from weightline.records.versions import Version
from weightline.sites.fleet import Sites
from weightline.sites.peers import nearest_trusted
from weightline.sites.summaries import Topic

MOST_TOLD = 2000
LOST = Topic("lost", tuple[str, ...])
LOST_FOR_GUESTS = Topic("lost_for_guests", tuple[str, ...], for_guests=True)


class Losses:
    def __init__(self, sites: Sites, broken: Callable[[], Iterable[Version]]) -> None:
        self._sites = sites
        self._broken = broken
        for topic in (LOST, LOST_FOR_GUESTS):
            sites.publish(topic, partial(self._own, topic.for_guests))

    def found_elsewhere(self) -> set[tuple[str, str]]:
        """Each SHA-256 that a trusted site has found wanting, after that site's name."""
        sites = self._sites
        topic = LOST_FOR_GUESTS if sites.me and sites.me.guest else LOST
        return {
            (name, sha256) for name in nearest_trusted(sites) for sha256 in sites.summary(name, topic) or ()
        }

    def site_with(self, version: str) -> str | None:
        """Another site that probably has a copy."""
        return next((name for name in nearest_trusted(self._sites) if self._sites.holds(name, version)), None)

    def _own(self, for_guests: bool) -> tuple[str, ...]:
        """One file of each version, since a site that finds it damaged reads the rest."""
        told = (each for each in self._broken() if each.damage and (each.terms.guests or not for_guests))
        return tuple(islice(dict.fromkeys(each.damage[0].sha256 for each in told), MOST_TOLD))
