"""The history of demand, saved now and then so that it survives a change of scheduler."""

from weightline.records.base import Data


class Demand(Data, tag="demand"):
    name: str
    at: float
    starts_per_s: dict[str, float]
