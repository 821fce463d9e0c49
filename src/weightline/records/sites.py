"""The other clusters of a fleet, as one of them has them on record."""

from weightline.records.base import Data


class Site(Data, tag="site"):
    """A whole cluster, with its own catalog and authority. A lone cluster has no such record."""

    name: str
    region: str = ""
    own: bool = False
    """It is this catalog's cluster."""
    guest: bool = False
    """It has no credentials for the origin, and is never believed about records."""
    authority: str = ""
    """The certificate that vouches for its nodes, and for no others."""
    controllers: tuple[str, ...] = ()
    """Where they can be reached. It is empty for a site that only dials out."""
    removed: bool = False
