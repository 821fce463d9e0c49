"""What separate clusters on one origin tell each other, so that none purges what another needs.

Each fact is an empty object in the folder of the cluster that it is about. None is taken back, except
those of origin/roll.py and controller/questioning.py.
"""

from collections import defaultdict
from collections.abc import Collection, Sequence

from weightline.origin import layout
from weightline.origin.bucket import Bucket
from weightline.origin.listing import whole_sizes
from weightline.origin.store import Origin
from weightline.origin.tasks import in_parallel
from weightline.records.sites import Site

CLUSTERS = f"{layout.FORMAT}/clusters"
TAKEN_OVER = "taken-over-by"
OUTLIVED = "at-work-after"
"""The id of its heir follows each of these two."""
LISTED = "listed"
"""This store has had the cluster's whole list of facts while it was the origin. Its epoch follows."""
REMOVED = "removed"
"""This one is about a fleet. The name and tenure of a site follow it."""
Facts = defaultdict[str, dict[str, set[str]]]


def key_of(cluster: str, fact: str, heir: str) -> str:
    return f"{CLUSTERS}/{cluster}/{fact}.{heir}"


async def read(bucket: Bucket, cluster: str = "") -> Facts:
    """By fact, the clusters of which it holds, each with the heirs that it names. Of all clusters, or one.

    Each cluster looks at its own every few seconds, so that is a cheap listing, which may miss some.
    """
    facts = Facts(dict)
    for key in await (bucket.sizes(f"{CLUSTERS}/{cluster}") if cluster else whole_sizes(bucket, CLUSTERS)):
        about, _, name = key.removeprefix(f"{CLUSTERS}/").partition("/")
        fact, _, heir = name.partition(".")
        facts[fact].setdefault(about, set()).add(heir)
    return facts


async def inherited_by(bucket: Bucket, heirs: Collection[str]) -> set[str]:
    """The clusters of which one of these has all that it was to inherit. What they did later is their own."""
    return {lost for lost, by in (await read(bucket))[TAKEN_OVER].items() if not by.isdisjoint(heirs)}


def seal_of(cluster: str, savers: Collection[str], site: Site) -> str:
    """Shows that the cluster's folder under saved/ has all that these have saved, up to that tenure."""
    return layout.saved_key(" ".join([site.fleet, site.name, str(site.tenure), *sorted(savers)]), cluster)


async def saved_under(seal: str, stores: Sequence[Origin]) -> set[str] | None:
    """The hashed names that any store has beside the seal. None unless the first, the origin, has that."""
    listings = await in_parallel(lambda store: whole_sizes(store.bucket, seal.rpartition("/")[0]), stores)
    return {key.rpartition("/")[2] for keys in listings for key in keys} if seal in listings[0] else None


async def may_lack_notes(origin: Origin, version: str) -> bool:
    """Whether a cluster of 0.6.0 may have saved it too. Even that release left a hold with each save."""
    claim = await origin.claim_of(version)
    return not (claim and claim.at) or len(await whole_sizes(origin.bucket, layout.holds_folder(version))) > 1
