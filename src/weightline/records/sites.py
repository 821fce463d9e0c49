"""The clusters of a fleet, as one of them has them on record."""

from weightline.records.base import Data
from weightline.records.names import check_name
from weightline.records.reasons import Code, WeightlineError

ALL = "all"
ORIGIN = "origin"
"""Stands for the origin wherever sites are named. It lies outside every site."""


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


class Invitation(Data, tag="invitation"):
    """The right of one cluster to join. Its secret is only in the token."""

    name: str
    authority: str
    """In PEM, a certificate for the key that the secret gives."""
    expires_at: float
    site: str = ""
    region: str = ""
    """These two bind the joining site, where they are set. A guest has no say in either."""
    guest: bool = False
    used_by: str = ""
    """The id of the cluster that has taken it up."""


def check_site_name(kind: str, name: str) -> None:
    """`kind` is site or region, which share one set of names."""
    check_name(kind, name)
    if name.lower() in (ALL, ORIGIN):
        raise WeightlineError(Code.BAD_REQUEST, f"a {kind} cannot be called `{name}`; choose another name")
