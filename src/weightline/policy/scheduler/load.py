"""How many starts are queued, and which machines have as many as one message of orders can carry."""

from msgspec import msgpack

from weightline.policy.planner import Planner
from weightline.policy.scheduler.cache import SchedulerCache
from weightline.records.limits import MAX_MACHINE_START_BYTES, MAX_QUEUED_STARTS
from weightline.records.reasons import Code, Reason
from weightline.records.starts import Start, State

_BYTES_BESIDE_SPEC = 500
_QUEUED = State.QUEUED


class Load:
    """Nothing else bounds starts that need no GPU."""

    def __init__(self, cache: SchedulerCache, planner: Planner) -> None:
        self.queued = 0
        self._planner = planner
        self._bytes: dict[str, int] = {}
        cache.listen(Start, self._changed)

    def refusal(self, more: int) -> Reason | None:
        if self.queued + more <= MAX_QUEUED_STARTS:
            return None
        return Reason(Code.OVERLOADED, f"the limit of {MAX_QUEUED_STARTS} queued starts is reached")

    def _changed(self, old: Start | None, new: Start | None) -> None:
        self.queued += bool(new and new.state is _QUEUED and not new.group)
        self.queued -= bool(old and old.state is _QUEUED and not old.group)
        if old and new and old.machine == new.machine and old.spec == new.spec:
            return
        for start, sign in (old, -1), (new, 1):
            if start and start.machine:
                self._add(start.machine, sign * (_BYTES_BESIDE_SPEC + len(msgpack.encode(start.spec))))

    def _add(self, machine: str, size: int) -> None:
        before = self._bytes.pop(machine, 0)
        if after := before + size:
            self._bytes[machine] = after
        if (before >= MAX_MACHINE_START_BYTES) != (after >= MAX_MACHINE_START_BYTES):
            self._planner.set_crowded(machine, after > before)
