"""Stopping a start that is still queued."""

from msgspec.structs import replace

from weightline.policy.scheduler.cache import SchedulerCache
from weightline.records.loads import Ability
from weightline.records.starts import Start, State


def cancel(cache: SchedulerCache, start: Start) -> Start:
    """It ends at once, unless its machine may have prestarted a process. Then it waits for that to go."""
    machine = cache.state.machines.get(start.machine or "")
    prestarts = machine and not machine.dead and machine.spec.can(Ability.PRESTART, start.spec.runtime)
    if not prestarts or start.owner or start.awaited_gpus:
        return cache.end(start, State.STOPPED, None)
    cache.write(stopping := replace(start, state=State.STOPPING, reason=None))
    return stopping
