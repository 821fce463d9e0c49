"""Placement, eviction order and warming, decided together. docs/placement.md gives the reasoning."""

from weightline.policy.planner.placement import Spot
from weightline.policy.planner.planner import Planner
from weightline.policy.planner.settings import Lever, PlannerSettings

__all__ = ["Lever", "Planner", "PlannerSettings", "Spot"]
