"""The stores that a fleet has beside its origin, and which of them have each version."""

from collections.abc import Iterable, Mapping
from typing import Annotated
from zlib import crc32

from msgspec import UNSET, Meta, msgpack
from msgspec.structs import replace

from weightline.records.base import Data
from weightline.records.sites import ORIGIN
from weightline.records.views import Body, ItsSite, Name, View

MAX_MIRRORS = 4
FIRST_NAME = "mirror"
SECOND_FOLDER = "/mirror"
"""Under this path, Weightline's own origin serves its second folder."""


class FormerMirror(Data):
    """A `weightline origin` that was removed, and still takes the fleet's tokens until it is closed."""

    id: str
    url: str
    token: str
    """A few bits of the hash of the write token that it had."""


class Mirror(Data, tag="mirror"):
    """A second store with the origin's keys. All trusted sites keep the record, and it holds no secret."""

    name: str
    url: str
    options: dict[str, str] = {}
    places: tuple[str, ...] = ()
    """The site and the region that it lies in. `ORIGIN` stands for wherever the origin is."""
    first_in: tuple[str, ...] = ()
    """The sites and regions that try it before the origin."""
    replicated: bool = False
    """The provider copies new objects to it, so publishers do not."""
    tenure: int = 0
    """How many mirrors of this name were removed before it."""
    serial: int = 0
    """It counts the changes to its settings."""
    removed: bool = False
    epoch: int = 0
    """Above 0 once it has been promoted, which outranks every other change. The highest is the origin."""
    vote: str = ""
    """The name of the bid that promoted it. Release 0.9.0 held no vote."""
    seats: dict[str, int] = {}
    """The sites that have written their records to it as the origin, each with the epoch."""
    former: tuple[FormerMirror, ...] = ()
    """The last few that have had this name, since one may be down when it is removed."""

    @property
    def id(self) -> str:
        """Never that of another store, even if two sites have used one name while they were apart."""
        place = msgpack.encode((self.url, self.options), order="sorted")
        return f"{self.name}-{self.tenure}-{crc32(place):08x}"

    def admits(self, only_in: tuple[str, ...]) -> bool:
        return not only_in or not {ORIGIN, *only_in}.isdisjoint(self.places)

    def merged(self, other: "Mirror | None") -> "Mirror":
        def rank(each: Mirror) -> tuple[object, ...]:
            settings = msgpack.encode(replace(each, seats={}), order="sorted")
            return each.epoch, each.vote, each.tenure, each.removed, each.serial, settings

        later = max(both := (self, other or self), key=rank)
        return replace(
            later, seats=dict(sorted(s for e in both if e.id == later.id for s in e.seats.items()))
        )


class Bid(Data, tag="bid"):
    """A site's call to make a mirror the origin. Each site that has this record has voted for it."""

    name: str
    """Later bids sort after earlier ones."""
    mirror: Mirror
    """With the epoch that it would begin."""
    seat: str
    generation: int
    """Of the bidding site, and of its catalog, in which alone the bid is won or withdrawn."""


def latest_promotion(mirrors: Iterable[Mirror]) -> Mirror | None:
    """Only release 0.9.0, or a catalog that has lost its records, can have given two the same epoch."""
    promoted = (each for each in mirrors if each.epoch)
    return max(promoted, key=lambda each: (each.epoch, each.vote, each.id), default=None)


def in_use(mirrors: Iterable[Mirror]) -> list[Mirror]:
    return sorted((each for each in mirrors if not (each.removed or each.epoch)), key=lambda each: each.name)


def news_among(heard: Iterable[Mirror], known: Mapping[str, Mirror]) -> tuple[Mirror, ...]:
    return tuple(each for each in heard if each.merged(own := known.get(each.name)) != own)


Unmarked = tuple[str, str, str]
"""A store, a file's SHA-256, and the id of a copy that is damaged there but could not be marked so."""


class Stored(Data, tag="stored"):
    """What the last look at the stores showed of a version. Evictions look for themselves."""

    name: str
    bytes: int = 0
    only_in: tuple[str, ...] = ()
    whole_in: tuple[str, ...] = ()
    """The ids of the stores that have all of it. The origin's is `ORIGIN`."""
    is_hashed: bool = False
    """Each of those has had its own bytes checked against the manifest, or one of them checks itself."""
    is_purged: bool = False
    cleared_in: tuple[str, ...] = ()
    """The ids of the stores that have carried its purge out."""
    problem: str = ""
    """Why the last try to copy or to clear it failed."""
    unmarked: tuple[Unmarked, ...] = ()
    """A store that takes no writes cannot remember its own damage."""

    def wanting(self, mirrors: Iterable[Mirror]) -> list[str]:
        """The ids of the stores that have yet to get it, or to clear it."""
        if self.is_purged:
            return [each.id for each in mirrors if each.id not in self.cleared_in]
        due = ORIGIN, *(each.id for each in mirrors if each.admits(self.only_in))
        return [each for each in due if each not in self.whole_in]


class ScrubPlace(Data, tag="scrub_place"):
    """How far this site's scrub has come, so that the next leader goes on from there."""

    name: str = "scrub"
    version: str = ""
    files_done: int = 0
    ended_at: float = 0.0
    """When the last round ended."""


class MirrorBody(Body):
    url: Annotated[str, Meta(min_length=1, max_length=1024)]
    """A bucket, such as `s3://BUCKET/PREFIX`, or the URL of another `weightline origin`."""
    options: Annotated[dict[str, str], Meta(max_length=32)] = {}
    """Options for a bucket, such as `region`. They reach every node, so they cannot be secrets."""
    region: Name | None = None
    """The site or region that it lies in. Without one it gets no version that has `only_in`."""
    first_in: Annotated[tuple[Name, ...], Meta(max_length=200)] = ()
    """The sites and regions that try it before the origin."""
    replicated: bool = False
    """Whether the provider's own replication copies new objects to it."""


class MirrorView(View):
    """A store beside the origin."""

    name: str
    url: str
    state: str
    """`ready`, `filling`, `away`, `removed`, or `origin` once it has been promoted."""
    lacking_versions: int
    lacking_bytes: int
    uncleared_versions: int
    """The purged versions that it has yet to delete."""
    problem: str | None = None
    options: dict[str, str] = {}
    places: tuple[str, ...] = ()
    """The site and the region that it lies in."""
    first_in: tuple[str, ...] = ()
    replicated: bool = False
    epoch: int = 0
    """How many promotions the fleet had had with its own."""
    site: ItsSite = UNSET
