"""Placement, eviction order and warming, decided together. docs/placement.md gives the reasoning."""

from weightline.policy.planner.placement import Assignment
from weightline.policy.planner.planner import Planner
from weightline.policy.planner.settings import Feature, PlannerSettings

__all__ = ["Assignment", "Feature", "Planner", "PlannerSettings"]
