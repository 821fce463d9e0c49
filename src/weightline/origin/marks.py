"""The marks that a promotion leaves in its mirror, for nodes that no other site can tell of it.

Each site leaves one once a majority has recorded the promotion, and before it saves anything there:

    promoted/ID/CLUSTER.FLEET.SITE.VOTE/EPOCH

Release 0.9.0 wrote promoted/ID/EPOCH, which does not say whose it is. That release reads both forms.
"""

from collections.abc import Collection, Mapping
from typing import NamedTuple

from msgspec.structs import replace

from weightline.origin import layout
from weightline.origin.bucket import Bucket
from weightline.origin.listing import whole_sizes
from weightline.records.mirrors import Mirror
from weightline.records.sites import Site


class Mark(NamedTuple):
    mirror: str
    epoch: int
    cluster: str = ""
    fleet: str = ""
    site: str = ""
    """Both are empty for a cluster that is on its own."""
    vote: str = ""

    @classmethod
    def of(cls, mirror: Mirror, cluster: str, me: Site | None) -> "Mark":
        fleet, site = (me.fleet, _tag(me.name, me.tenure)) if me and not me.removed else ("", "")
        return cls(mirror.id, mirror.epoch, cluster, fleet, site, mirror.vote)

    @property
    def key(self) -> str:
        return f"{layout.PROMOTED}/{self.mirror}/{'.'.join(self[2:])}/{self.epoch}"


class Follower(NamedTuple):
    """Whose promotions a cluster follows."""

    clusters: Collection[str] = ()
    sites: Mapping[str, Site] = {}

    def follows(self, mark: Mark) -> bool:
        """Its own, and those of the fleet's other members. One that was removed may not know it yet."""
        if not mark.cluster or mark.cluster in self.clusters:
            return True
        sites = self.sites.values()
        fleets = {each.fleet for each in sites if each.own and not each.removed}
        apart = {_tag(s.name, tenure) for s in sites for tenure in range(s.tenure + (s.removed or s.own))}
        return bool(mark.fleet) and mark.fleet in fleets and mark.site not in apart

    def promotions_of(self, mirror: Mirror, marks: Collection[Mark]) -> list[Mirror]:
        own = (each for each in marks if each.mirror == mirror.id and self.follows(each))
        return [replace(mirror, epoch=each.epoch, vote=each.vote) for each in own]


async def marks_in(bucket: Bucket, surely: bool = False) -> list[Mark]:
    marks = []
    for key in await (whole_sizes(bucket, layout.PROMOTED) if surely else bucket.sizes(layout.PROMOTED)):
        match key.removeprefix(f"{layout.PROMOTED}/").split("/"):
            case [mirror, epoch] if epoch.isdecimal():
                marks.append(Mark(mirror, int(epoch)))
            case [mirror, names, epoch] if epoch.isdecimal():
                marks.append(Mark(mirror, int(epoch), *names.split(".")[:4]))
    return marks


def _tag(name: str, tenure: int) -> str:
    """The own origin's keys are too short for all the names."""
    return layout.hashed(f"{name}/{tenure}")[:16]
