"""Placement and caching, decided together.

docs/concepts/placement.md gives the rules, and journal/warm-copies.md their reasons.

`index` knows what is where. `placement` chooses machines for starts, and `caching` decides what to fetch
and load ahead of them. `advice` tells the agents, and `Planner` is the face of all four.
"""

from weightline.policy.planner.placement.placer import Assignment
from weightline.policy.planner.planner import Planner
from weightline.policy.planner.settings import Feature, PlannerSettings

__all__ = ["Assignment", "Feature", "Planner", "PlannerSettings"]
