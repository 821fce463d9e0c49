"""Weights between sites: what a site needs and offers, who feeds it, and whom a gateway admits."""

from weightline.records.base import Data
from weightline.records.manifests import FileEntry
from weightline.records.plans import Peer, StripeState

LOST_AT_ORIGIN, ORIGIN_UNREAD = "lost_at_origin", "origin_unread"
"""The causes for which a gateway gives up reading the origin for a guest."""


class Outlet(Data, array_like=True):
    """A way out of a site."""

    site: str
    gateway: str
    address: str
    machine: str = ""
    """The one that should send, through the gateway. By default the gateway's site chooses.

    SITE/ names a site that has no gateway, and is asked to call this one.
    """


class Offer(Data):
    """How a site can feed others. With no outlets, it cannot."""

    region: str = ""
    outlets: tuple[Outlet, ...] = ()
    bytes_per_s: int = 0
    """What it can send, or 0 if that is not known."""


class Need(Data):
    """All that a site which fetches a version tells the planner. Each replaces the last."""

    total_bytes: int
    stripes: tuple[StripeState, ...]
    """As they enter the site, with sites for their sources. None lacks anything once it holds a copy."""
    offer: Offer = Offer()
    bytes_per_s: int = 0
    """What it can take in, or 0 if that is not known."""
    guest: bool = False

    @property
    def lacking_bytes(self) -> int:
        return sum(stripe.lacking_bytes for stripe in self.stripes)


class Feed(Data):
    """Where one site gets one stripe. The first three fields are those of a `Route`."""

    sources: tuple[Outlet, ...] = ()
    origin_after_s: float = 0.0
    last_resort: tuple[Outlet, ...] = ()
    relayed: bool = False
    """The site passes it on to others."""


class Visit(Data, tag="visit"):
    """The first thing that a machine of another site says to a gateway. None of it is believed yet."""

    site: str
    version: str
    machine: str = ""
    """That of the `Outlet`."""
    calling: bool = False
    """It comes to send."""
    origin_failed: bool = False
    """The gateway adds this, if it has lately been unable to read the version at the origin."""
    bytes_per_s: int = 0
    """The most that it wants to be sent, with the packets' headers. It is 0 for no limit."""


class Passage(Data):
    """A controller's answer to a `Visit`, from committed records alone."""

    refusal: str = ""
    authority: str = ""
    """It must have signed the visitor's certificate."""
    files: tuple[FileEntry, ...] = ()
    """All that the visitor may read."""
    source: Peer | None = None
    """The machine that sends them."""
    caller: str = ""
    """Or else the site that will call to send them. With neither, they come from the origin."""


class Flow(Data, array_like=True):
    """The bytes of weights that came from another site or the origin, and that went to it."""

    site: str
    received_bytes: int = 0
    sent_bytes: int = 0
