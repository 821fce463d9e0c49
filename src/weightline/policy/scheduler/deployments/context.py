"""The parts of the scheduler that every rollout uses."""

from dataclasses import dataclass

from weightline.policy.planner import Planner
from weightline.policy.scheduler.attachments import Attachments
from weightline.policy.scheduler.cache import SchedulerCache
from weightline.policy.scheduler.deadlines import Deadlines
from weightline.policy.scheduler.deployments.spares import Spares
from weightline.policy.scheduler.drains import Drains
from weightline.policy.scheduler.health import Health
from weightline.policy.scheduler.liveness import Liveness
from weightline.policy.scheduler.reloads import Reloads
from weightline.policy.scheduler.starts import Starts


@dataclass(frozen=True)
class Context:
    cache: SchedulerCache
    planner: Planner
    starts: Starts
    drains: Drains
    liveness: Liveness
    health: Health
    deadlines: Deadlines
    reloads: Reloads
    attachments: Attachments
    spares: Spares
