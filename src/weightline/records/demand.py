"""The history of demand, saved now and then so that it survives a change of scheduler."""

from weightline.records.base import Data

DEMAND_NAME = "demand"


class Demand(Data, tag="demand"):
    """Counts are of waves (a version's starts within one fetch time), and fade as later waves arrive."""

    name: str
    at: float
    waves: dict[str, float] = {}
    """By model."""
    shares: dict[str, float] = {}
    """Each version's part of its model's waves."""
    wave_sizes: tuple[float, ...] = ()
    """Entry `i` counts waves of at least 2**i starts and fewer than twice that."""
    releases: float = 0.0
    releases_started: float = 0.0
