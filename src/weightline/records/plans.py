"""Who feeds whom in a fan-out.

A version is cut into a few stripes. Each flows down a tree of its own, so every machine can send as much
as it receives.
"""

from weightline.records.base import Data
from weightline.records.manifests import Hop, Share

ORIGIN_BUSY = "origin_busy"
"""The cause in the reason of a fetch that is `behind` another."""
MAX_STRIPES = 32
TINY_BYTES = 512 * 1024
"""Up to this size, a further thread or request costs more than it gains."""


def stripe_count(version_bytes: int) -> int:
    """The least number of stripes, and the number for a plan that gives none.

    `choose_stripes` in policy/fanout/planner.py picks a burst's number.
    """
    if version_bytes <= TINY_BYTES:
        return 1
    return 2 if version_bytes < 512 * 1024**2 else 4 if version_bytes < 8 * 1024**3 else 8


class Crossing(Data):
    """What it takes to dial a gateway."""

    site: str
    gateway: str
    authority: str
    home: str
    """The dialler's own site."""
    machine: str = ""
    """The one behind the gateway that should send."""
    lanes: int = 1
    """How many connections to begin with."""
    calling: bool = False
    """The machine dials in order to send, since its site has no gateway."""
    bytes_per_s: int = 0
    """This stripe's share of the site's link, if that is known. More connections would bring no more."""
    is_paced: bool = False
    """The gateway is asked to keep to that share, which is then the configured one."""


class Peer(Data):
    name: str
    """SITE/GATEWAY for one in another site."""
    rack: str
    address: str
    crossing: Crossing | None = None


def site_of(source: str | None) -> str | None:
    """The site of the peer with that name, or None for one of this site."""
    return (source or "").rpartition("/")[0] or None


class Route(Data):
    """Where one machine gets one stripe."""

    peers: tuple[Peer, ...] = ()
    """The planned source, then those to try if it fails. None at all means the origin."""
    origin_after_s: float = 0.0
    """How long to go without any of them before turning to the origin."""
    last_resort: tuple[Peer, ...] = ()
    """Holders that are too slow to plan on, for when the origin fails."""
    site_bytes_per_s: int = 0
    """The site's link to the origin, if it is configured and narrower than a machine's."""


class FetchPlan(Data):
    """Where one machine gets one version."""

    routes: tuple[Route, ...] = (Route(),)
    """By stripe, repeated if there are too few."""
    awaited: bool = False
    """A start waits for what this machine forwards, here or further down."""
    stripes: int | None = None
    shares: "dict[str, FetchPlan]" = {}
    """Where it gets each share of its manifest or of `split`."""
    split: tuple[Share, ...] = ()
    """For a whole copy that is gathered from the holders of its parts: which files come down which trees."""
    behind: str = ""
    """The fetch is to stand still, since that version has the origin first."""

    @property
    def reads_origin(self) -> bool:
        return not all(route.peers for route in self.routes)

    def stripes_for(self, version_bytes: int) -> int:
        return min(max(self.stripes, 1), MAX_STRIPES) if self.stripes else stripe_count(version_bytes)

    def route(self, stripe: int) -> Route:
        return self.routes[stripe % len(self.routes)] if self.routes else Route()


class Recipe(Data):
    """How a fetch makes its files from others on the same machine."""

    hops: tuple[Hop, ...]
    cold: tuple[str, ...] = ()
    """The digests of the bases that are not known to be in memory."""


class StripeState(Data, array_like=True):
    lacking_bytes: int
    source: str | None = None
    """The machine that it is reading from; None for the origin, or while it has no source."""
    bytes_per_s: int = 0
    """Bytes on the link, which are fewer than the file's if chunks travel packed."""
    starved: float = 0.0
    """The share of the time for which the source had nothing to send."""
    measured_s: float = 0.0
    """The span that the rate and the share cover."""
    origin_fails: bool = False
    lacks_processor: bool = False
    """Its receiver is mostly computing, waiting for a core, or keeping to its share of them."""

    @property
    def is_stranded(self) -> bool:
        return self.origin_fails and self.lacking_bytes > 0 and not self.source


class UnreachablePeer(Data):
    """A machine that a receiver could not connect to."""

    name: str
    address: str
    problem: str
    age_s: int | None = None
    """How long ago it last tried. An agent of 0.6.0 does not say."""


class FetchDetail(Data):
    """What a receiver tells the fan-out planner."""

    sources: tuple[str, ...] = ()
    """For people: the machines, or "origin", that it is reading from."""
    stripes: tuple[StripeState, ...] = ()
    unreachable: tuple[UnreachablePeer, ...] = ()
    disk_bytes_per_s: int = 0
    """What the disk takes, if it has lately been falling behind the link. Otherwise 0."""
