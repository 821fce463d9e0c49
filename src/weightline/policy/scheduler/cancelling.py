"""Stopping or failing a start that is still queued."""

from msgspec.structs import replace

from weightline.policy.scheduler import roster
from weightline.policy.scheduler.cache import SchedulerCache
from weightline.records.levels import MIRRORS_LEVEL
from weightline.records.loads import Ability
from weightline.records.reasons import Reason
from weightline.records.starts import Start, State


def cancel(cache: SchedulerCache, start: Start, failure: Reason | None = None) -> Start:
    """It ends at once, unless its machine may have prestarted a process. Then it waits for that to go."""
    machine = cache.state.machines.get(start.machine or "")
    prestarts = machine and not machine.dead and machine.spec.can(Ability.PRESTART, start.spec.runtime)
    if not prestarts or start.owner or start.awaited_gpus or (failure and cache.format < MIRRORS_LEVEL):
        return cache.end(start, State.FAILED if failure else State.STOPPED, failure)
    if failure and start.member and not roster.group_of(cache.state.replica_of(start)).fate:
        roster.doom(cache, start, State.FAILED, failure)
    cache.write(stopping := replace(start, state=State.STOPPING, reason=failure, failure=failure))
    return stopping
