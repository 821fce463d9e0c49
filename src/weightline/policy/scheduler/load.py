"""How many starts are queued, and which machines have as many as one message of orders can carry."""

from collections import Counter

from msgspec import msgpack

from weightline.policy.planner import Planner
from weightline.policy.scheduler.cache import SchedulerCache
from weightline.records.limits import MAX_MACHINE_START_BYTES, MAX_QUEUED_STARTS
from weightline.records.reasons import Code, Reason
from weightline.records.starts import Start, State

_BYTES_BESIDE_SPEC = 500


class Load:
    """Nothing else bounds starts that need no GPU."""

    def __init__(self, cache: SchedulerCache, planner: Planner) -> None:
        self.queued = 0
        self._planner = planner
        self._bytes: Counter[str] = Counter()
        cache.listen(Start, self._changed)

    def refusal(self, more: int) -> Reason | None:
        if self.queued + more <= MAX_QUEUED_STARTS:
            return None
        return Reason(Code.OVERLOADED, f"the limit of {MAX_QUEUED_STARTS} queued starts is reached")

    def _changed(self, old: Start | None, new: Start | None) -> None:
        stays = old and new and old.machine == new.machine and old.spec == new.spec
        for start, sign in (old, -1), (new, 1):
            if start and start.state is State.QUEUED and not start.group:
                self.queued += sign
            if start and start.machine and not stays:
                self._add(start.machine, sign * (_BYTES_BESIDE_SPEC + len(msgpack.encode(start.spec))))

    def _add(self, machine: str, size: int) -> None:
        was_crowded = self._bytes[machine] >= MAX_MACHINE_START_BYTES
        self._bytes[machine] += size
        if was_crowded != (self._bytes[machine] >= MAX_MACHINE_START_BYTES):
            self._planner.set_crowded(machine, not was_crowded)
        if not self._bytes[machine]:
            del self._bytes[machine]
