"""Which sites a site may rely on when it gives up a last copy."""

from collections.abc import Iterable
from hashlib import blake2b

from weightline.records.names import version_of
from weightline.records.sites import Site

SENIORS_ASKED = 5


def seniors(asker: Site, copy: str, trusted: Iterable[str]) -> list[str]:
    """Those on whose custodians it may rely, the most senior first.

    The order depends only on names, so no sites can rely on each other in a circle.
    """
    version = version_of(copy)
    above = [name for name in trusted if asker.guest or _rank(name, version) > _rank(asker.name, version)]
    return sorted(above, key=lambda name: _rank(name, version), reverse=True)


def _rank(site: str, subject: str) -> bytes:
    return blake2b(f"{site} {subject}".encode()).digest()
