"""The fleets on the origin of which this cluster is no member, and which versions each has.

A fleet has a version even if none of its present sites has imported it, and so none has left a note.
"""

from collections.abc import Collection, Mapping
from functools import cache, partial

from msgspec.structs import replace

from weightline.etcd.lasting import Lasting
from weightline.origin.bucket import Bucket
from weightline.origin.register import Shelf, shelf_of
from weightline.policy.sites.membership import news_in, own_site
from weightline.records.sites import Site


class OtherFleet:
    def __init__(
        self, site: Site, me: Site | None, lists: Mapping[str, Lasting], bucket: Bucket, gone: Collection[str]
    ) -> None:
        """`site` is any site's own record. That site may not have heard of its removal."""
        known = {site.name: site}
        known |= {
            s.name: s for s in news_in(known, (s for each in lists.values() for s in each.sites.values()))
        }
        known |= {s.name: replace(s, removed=True) for s in known.values() if f"{s.name}.{s.tenure}" in gone}
        members = {(each.fleet, each.name, each.tenure) for each in known.values() if not each.removed}
        is_other = len(known) > 1 and not (me and (me.fleet, me.name, me.tenure) in members)
        self.lists = {
            cluster: each
            for cluster, each in (lists.items() if is_other else ())
            if (own := own_site(each.sites)) and (own.fleet, own.name, own.tenure) in members
        }
        """By cluster: those of its members."""
        removed = (each for each in known.values() if each.removed)
        self.is_former = bool(me and any(s.name == me.name or s.authority == me.authority for s in removed))
        """This cluster was removed from it."""
        self._was_last = site is me
        self._shelves = cache(partial(Shelf, bucket, site.fleet))

    async def has(self, name: str, is_a_sites: bool) -> bool:
        rulings = filter(None, (each.rulings.get(name) for each in self.lists.values()))
        if any(ruling.purged for ruling in rulings) or all(name in e.purged for e in self.lists.values()):
            return False
        if self._was_last and is_a_sites:
            return True
        contents = await self._shelves(shelf_of(name)).contents_of(name)
        return self.is_former if contents is None else bool(contents)


def other_fleets(
    me: Site | None, lists: Mapping[str, Lasting], bucket: Bucket, removed: Mapping[str, set[str]]
) -> list[OtherFleet]:
    """`removed` has, by fleet, the removals that sites have noted before they moved to another."""
    sites = {site.fleet: site for site in (*(own_site(each.sites) for each in lists.values()), me) if site}
    fleets = (OtherFleet(site, me, lists, bucket, removed.get(site.fleet, ())) for site in sites.values())
    return [fleet for fleet in fleets if fleet.lists]
