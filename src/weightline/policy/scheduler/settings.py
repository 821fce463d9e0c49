"""What an operator can tell the scheduler."""

from collections.abc import Callable
from dataclasses import dataclass, field

from weightline.policy.planner import PlannerSettings
from weightline.policy.planner.placement.soonest import ChooserFactory, SoonestReady


@dataclass(frozen=True)
class SchedulerSettings:
    dead_after_s: float = 300.0
    stall_timeout_s: float = 300.0
    rack_bytes_per_s: int | None = None
    planner: PlannerSettings = field(default_factory=PlannerSettings)
    chooser: ChooserFactory = SoonestReady


Amendment = Callable[[SchedulerSettings], SchedulerSettings]
"""Lets a program that embeds a controller change what the configuration cannot."""
