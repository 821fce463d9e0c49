"""The history of demand, saved now and then so that it survives a change of scheduler.

Counts are of waves (a version's starts within one fetch time), and fade as later waves arrive.
"""

from weightline.records.base import Data

DEMAND_NAME = "demand"
WARMING_WRITES_PER_DAY = 0.05
WARMING_SHARE = 0.25
"""The default budgets for acting on that history."""


class Demand(Data, tag="demand"):
    name: str
    at: float
    waves: dict[str, float] = {}
    """By model, as are `large_waves`."""
    large_waves: dict[str, float] = {}
    shares: dict[str, float] = {}
    """Each version's part of its model's waves."""
    wave_sizes: tuple[float, ...] = ()
    """Counts by size, in classes that grow by half a doubling."""
    launch_sizes: tuple[float, ...] = ()
    """Likewise, for the largest early wave of each recent release."""
    burst_sizes: tuple[float, ...] = ()
    """Likewise, for whole bursts."""
    typical_bytes: float = 0.0
    releases: float = 0.0
    """Recent releases, started or not."""
