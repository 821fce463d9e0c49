"""The catalog's single writer: commands, reports and time go in, a batch of changes comes out."""

from weightline.policy.scheduler.scheduler import Scheduler, Step
from weightline.policy.scheduler.settings import SchedulerSettings

__all__ = ["Scheduler", "SchedulerSettings", "Step"]
