"""What the HTTP API takes and gives about the fleet's sites."""

from typing import Annotated

from msgspec import Meta

from weightline.records.base import OpenEnum
from weightline.records.joining import DAY_S
from weightline.records.sites import MOST_ADDRESSES
from weightline.records.views import Body, Name, View


class SiteState(OpenEnum):
    REACHABLE = "reachable"
    UNREACHABLE = "unreachable"


class SiteView(View):
    """The figures of another site are the last that it sent, and 0 if it has sent none."""

    name: str
    region: str | None
    state: SiteState
    machines: int
    free_gpus: int
    received_bytes: int
    sent_bytes: int
    own: bool
    guest: bool
    ready_machines: int
    gpus: int
    fetches: int
    round_trip_s: float | None
    received_from: dict[str, int]
    sent_to: dict[str, int]
    """These two are in bytes, by the other site's name or `origin`."""
    addresses: tuple[str, ...]
    removed: bool
    """Only a site's own entry can be, since other removed sites are not listed."""
    in_step: bool
    """It can be reached, and has the same list of sites and authorities as this one."""


class OwnSiteBody(Body):
    """What is left out stays as it is."""

    name: Name | None = None
    region: Annotated[str, Meta(max_length=256)] | None = None
    addresses: Annotated[tuple[Name, ...], Meta(max_length=MOST_ADDRESSES)] | None = None
    """Each HOST:PORT at which other sites reach its controllers. An empty list means their own addresses."""
    dial_out: bool = False
    """No other site is to dial it."""


class JoinBody(OwnSiteBody, kw_only=True):
    token: Annotated[str, Meta(max_length=20_000)]
    """The invitation."""


class InvitationBody(Body):
    name: Name | None = None
    """The name that the new site must take."""
    region: Name | None = None
    guest: bool = False
    """A guest gets no access to the origin, no say in records, and only the versions that admit it."""
    valid_s: Annotated[float, Meta(ge=1, le=365 * DAY_S)] = DAY_S
