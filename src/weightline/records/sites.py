"""The clusters of a fleet, as one of them has them on record."""

import re

from weightline.records.base import Data
from weightline.records.names import check_name
from weightline.records.reasons import Code, Reason, WeightlineError

ALL = "all"
ORIGIN = "origin"
"""Stands for the origin wherever sites are named. It lies outside every site."""
NO_ORIGIN = "https://no-origin.invalid"
"""The origin in the configuration of a cluster that was made to be a guest."""
MOST_ADDRESSES = 16
UNNAMED = Reason(
    Code.CONFLICT,
    "this cluster has no name; give it one with `weightline site set --name NAME`",
    "unnamed_site",
)
_ADDRESS = re.compile(r"(?:\[[0-9a-f:.]{2,45}\]|(?:[a-z0-9_-]{1,63}\.){0,20}[a-z0-9_-]{1,63}):([0-9]{1,5})")


class Site(Data, tag="site"):
    """A whole cluster, with its own catalog and authority. A cluster with no name has no such record."""

    name: str
    region: str = ""
    own: bool = False
    """It is this catalog's cluster."""
    guest: bool = False
    """It has no credentials for the origin, and is never believed about records."""
    authority: str = ""
    """In PEM, the certificate that vouches for its nodes and for no others. A rotation adds a second."""
    controllers: tuple[str, ...] = ()
    """Where other sites dial it. It is empty for a site that only dials out."""
    removed: bool = False
    fleet: str = ""
    """The same for all sites that have joined each other."""
    tenure: int = 0
    """How many sites of this name were removed before it joined."""
    serial: int = 0
    """It counts the site's own changes to `authority` and `controllers`."""
    stated: bool = False
    """An operator gave `controllers`. Otherwise they follow the catalog's members."""
    since: float = 0.0
    """When it last joined, or was named by a call. It only grows."""


class Invitation(Data, tag="invitation"):
    """The right of one cluster to join. Its secret is only in the token."""

    name: str
    authority: str
    """In PEM, a certificate for the key that the secret gives."""
    expires_at: float
    site: str = ""
    region: str = ""
    """These two bind the joining site, where they are set. A guest that is named has no say in either."""
    guest: bool = False
    used_by: str = ""
    """The site that has taken it up."""


Bench = tuple[str, ...]
"""The seats of a fleet's trusted sites, the senior first. No two tenures of a site have the same seat."""


class Standing(Data, tag="standing"):
    """What this site's word on names is worth. It is void under another seat or generation."""

    name: str
    """The site's seat."""
    generation: int
    benches: tuple[Bench, ...]
    """It has every name that was saved before the first, and has told other sites that it knows the rest."""


def is_address(text: str) -> bool:
    return bool((found := _ADDRESS.fullmatch(text)) and 0 < int(found[1]) < 65_536)


def check_site_name(kind: str, name: str) -> None:
    """`kind` is site or region, which share one set of names."""
    check_name(kind, name)
    if name.lower() in (ALL, ORIGIN):
        raise WeightlineError(Code.BAD_REQUEST, f"a {kind} cannot be called `{name}`; choose another name")
