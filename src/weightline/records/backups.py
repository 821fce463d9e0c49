"""The catalog's own list of its regular backups."""

from weightline.records.base import Data

Stamp = tuple[int, int, int, int]
"""A backup's generation, setbacks, revision and time."""


class OwnBackups(Data, tag="own_backups"):
    """The backups that this catalog has begun. Each is entered before any store gets it.

    So one that is not here may have writes which the catalog has lost, whatever its revision.
    """

    name: str = "backups"
    stamps: tuple[Stamp, ...] = ()
