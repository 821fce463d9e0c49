"""What an operator can tell the planner. None of it is needed."""

from enum import StrEnum

from weightline.records.base import Data
from weightline.records.demand import WARMING_SHARE, WARMING_WRITES_PER_DAY


class Feature(StrEnum):
    """A part of the policy that can be turned off to measure its effect."""

    SECONDS = "seconds"
    """Move queued starts to where they would be ready sooner, and avoid slow links."""
    VALUE = "value"
    """Evict by value to the cluster. Off: each machine's least recently used copy."""
    RESERVE = "reserve"
    """Keep the machines with the most valuable disks idle, and warm those."""
    SPARES = "spares"
    AHEAD = "ahead"
    RELEASE = "release"
    STANDING = "standing"
    REREAD = "reread"


class PlannerSettings(Data):
    link_bytes_per_s: float | None = None
    origin_bytes_per_s: float | None = None
    warming_writes_per_day: float = WARMING_WRITES_PER_DAY
    """Drive writes a day, averaged over the fleet, for copies that no start turns out to need."""
    warming_share: float = WARMING_SHARE
    """The share of machines that may be fetching in the background, outside bursts."""
    without: frozenset[Feature] = frozenset()

    def levers(self) -> frozenset[Feature]:
        return frozenset(Feature) - self.without
