"""What a site is told when another asks the origin, or its own custodians, for it."""

from weightline.records.base import Data

FRESH_S = 5.0
"""A look or a read ends only once every file has been seen within this time, however long it took."""
SLOW_HASH_S = 0.5
"""Once the origin has hashed for so long while a start waits, other sites are asked as well."""


class Turn(Data):
    """With no field set, it says nothing of the files."""

    wait: bool = False
    progress: int = 0
    """How far the work has got, for one that is to wait."""
    counts_s: float | None = None
    """It is 0 if the files are safe. Only a site of 0.8.0 gives more, which is ignored."""
    lost: tuple[str, ...] = ()
    """The SHA-256s that the origin lacks."""
    age_s: float = 0.0
    """Every file has been seen within this time."""
