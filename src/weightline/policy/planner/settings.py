"""What an operator can tell the planner. None of it is needed."""

from enum import StrEnum

from weightline.records.base import Data
from weightline.records.demand import WARMING_SHARE, WARMING_WRITES_PER_DAY


class Feature(StrEnum):
    """A part of the policy that can be turned off to measure its effect."""

    SECONDS = "seconds"
    """Place by seconds to ready, move queued starts, and avoid slow links."""
    VALUE = "value"
    """Give up the least valuable copy in memory, and keep starts off the GPUs beside valuable ones."""
    SPARES = "spares"
    AHEAD = "ahead"
    """Load and fetch for the rest of a burst."""
    STANDING = "standing"
    """Fetch in the background."""
    REREAD = "reread"
    """Load copies from disk into memory in the background."""
    DEMAND = "demand"
    """Share idle GPUs among standbys by demand. Equal shares wait longer (journal/standby-shares.md)."""


class PlannerSettings(Data):
    link_bytes_per_s: float | None = None
    origin_bytes_per_s: float | None = None
    warming_writes_per_day: float = WARMING_WRITES_PER_DAY
    """Drive writes a day, averaged over the fleet, for copies that no start turns out to need."""
    warming_share: float = WARMING_SHARE
    """The share of machines that may be fetching in the background, outside bursts."""
    without: frozenset[Feature] = frozenset()

    @property
    def standing_share(self) -> float:
        return 0.0 if Feature.STANDING in self.without else self.warming_share
