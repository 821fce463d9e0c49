"""What sites tell each other so that one read of the origin counts for all."""

import math

from weightline.records.base import Data

FRESH_S = 5.0
"""A look or a read ends only once every file has been seen within this time, however long it took."""


class Attempt(Data):
    """Somebody needs to know that the origin has some files. It asks for a turn, or says how that went."""

    files: str
    """A hash of their SHA-256s."""
    waited_s: float = 0.0
    """Since it first asked: a read that has ended meanwhile counts for it. Or how long its read took."""
    patience_s: float = math.inf
    """It would rather read too than wait for a turn that has lasted so long. Only one waiter gets to."""
    progress: int = 0
    counts_s: float | None = None
    """It has read them right, which counts for so long."""
    failed: bool = False
    """It has found damage or given up, so no earlier read counts any more."""


class Turn(Data):
    """With no field set, the asker is to read the files itself."""

    wait: bool = False
    progress: int = 0
    """How far the reader has got, for one that is to wait."""
    counts_s: float | None = None
    """Another's read counts for it, and for so much longer."""
    lost: tuple[str, ...] = ()
    """For a guest: the SHA-256s that the origin lacks."""
    age_s: float = 0.0
    """For one that takes another site's word: every file has been seen within this time."""
