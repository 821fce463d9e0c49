"""Which sites belong to the fleet. No site is special, and none needs another's consent.

Of two records of one name, the one with the higher `rank` holds. So sites that pass on what they know agree
in the end, in whatever order they hear it, and nothing undoes a removal.
"""

import zlib
from collections.abc import Iterable, Mapping

from msgspec import msgpack
from msgspec.structs import replace

from weightline.records.sites import Site

Rank = tuple[int, bool, int, int]


def rank(site: Site) -> Rank:
    """The checksum only breaks ties, as when a restored site has used a serial twice."""
    return site.tenure, site.removed, site.serial, zlib.crc32(msgpack.encode(replace(site, own=False)))


def own_site(sites: Mapping[str, Site]) -> Site | None:
    return next((site for site in sites.values() if site.own), None)


def news_in(known: Mapping[str, Site], heard: Iterable[Site]) -> list[Site]:
    """The records to write, given that all of `heard` is believed."""
    own, news = own_site(known), dict[str, Site]()
    for site in heard if own else ():
        old = news.get(site.name) or known.get(site.name)
        if own is None or site.fleet != own.fleet:
            continue
        if site.name == own.name and site.tenure > own.tenure:
            site = replace(own, removed=True)
        if old is None or rank(site) > rank(old):
            news[site.name] = replace(site, own=site.name == own.name)
    return list(news.values())


def believed(known: Mapping[str, Site], sender: str, tenure: int, heard: Iterable[Site]) -> list[Site]:
    """What counts of a site's word. A guest says only where it is, who vouches for it, and that it left."""
    teller = known.get(sender)
    if teller is None or teller.removed or teller.tenure != tenure:
        return []
    if not teller.guest:
        return list(heard)
    return [
        replace(site, region=teller.region, guest=True)
        for site in heard
        if (site.name, site.tenure) == (sender, tenure)
    ]


def are_linked(one: Site, other: Site) -> bool:
    """Guests have nothing to say to each other."""
    return one.name != other.name and not (one.removed or other.removed or (one.guest and other.guest))
