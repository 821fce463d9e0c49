"""Whether the machine's disk is slow, and what to tell those who wait for it."""

from math import inf

from weightline.policy.agent.events import Tick
from weightline.records.reasons import Code, Reason

SLOW_OPERATION_S = 2.0
"""A small operation that takes this long marks the disk as slow.

A healthy disk makes a folder, or syncs a few megabytes, in a small fraction of this.
"""
STAY_SLOW_S = 30.0
"""A disk counts as slow for this long after a slow operation.

The scheduler leaves such a disk idle, so a lack of further slow operations does not show that it has
recovered.
"""
EXPLAIN_AFTER_S = 3.0


class DiskHealth:
    """Judges the disk by how long its small operations take."""

    def __init__(self) -> None:
        self.now = -inf
        self._slow_at = -inf
        self._shortage: str | None = None
        self._is_idle = False

    @property
    def slow(self) -> bool:
        return self.now < self._slow_at + STAY_SLOW_S

    def hear(self, tick: Tick, now: float) -> None:
        self.now, self._shortage, self._is_idle = now, tick.shortage, tick.disk_is_idle
        if tick.disk_delay_s >= SLOW_OPERATION_S:
            self._slow_at = now

    def reason(self, doing: str, advanced_at: float) -> Reason | None:
        """Why disk work that last advanced at that time stands still, once that is worth saying."""
        if self.now < advanced_at + EXPLAIN_AFTER_S:
            return None
        if self._shortage:
            return Reason(Code.STALLED, f"its machine is waiting to {doing}: {self._shortage}", "shortage")
        if self._is_idle:
            message = f"its machine's agent is short of processor time, and has yet to {doing}"
            return Reason(Code.STALLED, message, "busy_agent")
        return Reason(Code.STALLED, f"its machine's disk is slow to {doing}", "slow_disk")
