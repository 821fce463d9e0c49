"""A number of replicas to keep running."""

from weightline.records.base import Data
from weightline.records.reasons import Reason
from weightline.records.starts import StartSpec


class RollLimits(Data):
    max_surge: int | None = None
    """Replicas above the count during a roll. None is a quarter of the count, rounded up."""
    max_unavailable: int = 0
    drain_s: float = 5.0
    """How long a replica is `stopping` before it gets SIGTERM."""


class Deployment(Data, tag="deployment"):
    name: str
    spec: StartSpec
    replicas: int
    limits: RollLimits
    updated_at: float
    last_good: StartSpec | None = None
    """The spec that last ran at full count: what a halted roll goes back to."""
    failures: int = 0
    """Replicas of `spec` that failed since one last proved healthy."""
    retry_at: float = 0.0
    halted: bool = False
    reason: Reason | None = None
    restored: bool = False
    """It has not been set since the catalog lost writes, so its count and spec may be out of date."""
