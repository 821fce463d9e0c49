"""What an operator can tell the scheduler."""

from dataclasses import dataclass, field

from weightline.policy.planner import PlannerSettings


@dataclass(frozen=True)
class SchedulerSettings:
    dead_after_s: float = 300.0
    stall_timeout_s: float = 300.0
    rack_bytes_per_s: int | None = None
    planner: PlannerSettings = field(default_factory=PlannerSettings)
