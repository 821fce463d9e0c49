"""The history of demand, saved now and then so that it survives a change of scheduler."""

from weightline.records.base import Data

DEMAND_NAME = "demand"
WARMING_WRITES_PER_DAY = 0.05
WARMING_SHARE = 0.25
"""The default budgets for acting on that history."""


class Demand(Data, tag="demand"):
    name: str
    at: float
    waves: dict[str, float] = {}
    """By model: its starts, with a decay of a day. Release 0.3.0 counted waves of starts, which will do."""
    shares: dict[str, float] = {}
    """Each version's part of its model's count."""
