"""How long servers have lately taken to prestart, and from having their copies to being ready."""

from collections import defaultdict, deque
from statistics import median

from weightline.policy.planner import Planner
from weightline.policy.scheduler.cache import SchedulerCache
from weightline.policy.telemetry import holding_of
from weightline.records.loads import Ability
from weightline.records.starts import CopySource, Start, StartSpec

ASSUMED_S = 0.05
"""The commits and the launch, for a runtime of which no server has been timed."""
_SAMPLES = 9
_REMEMBERED_VERSIONS = 500


class Startups:
    def __init__(self, cache: SchedulerCache, planner: Planner) -> None:
        self._cache, self._planner = cache, planner
        self._prestarts: dict[str | None, deque[float]] = {}
        self._versions = cache.state.versions
        self._seconds: defaultdict[str | None, dict[str, tuple[int, deque[float]]]] = defaultdict(dict)
        """By runtime and version: its size, and the latest times."""
        cache.listen(Start, self._changed)

    def of(self, spec: StartSpec) -> tuple[float, bool]:
        """The seconds, and whether they are this version's and not those of the one nearest in size."""
        timed = self._seconds.get(spec.runtime)
        if not timed:
            return ASSUMED_S, False
        if own := timed.get(spec.version):
            return median(own[1]), True
        size = self._size(spec.version)
        return median(min(timed.values(), key=lambda each: abs(each[0] - size))[1]), False

    def _size(self, name: str) -> int:
        return self._versions[name].packed.bytes if name in self._versions else 0

    def _learn_prestart(self, start: Start) -> float | None:
        """Tells the planner, and returns this start's seconds. None if its agent has not said."""
        machine, runtime = self._cache.state.machines.get(start.machine or ""), start.spec.runtime
        if not (machine and machine.spec.can(Ability.PRESTART, runtime)):
            if self._prestarts.pop(runtime, None):
                del self._planner.prestart_s[runtime]
            return 0.0
        held = holding_of(self._cache.reports.get(machine.name), start)
        if not (held and held.prestart and held.prestart.took_s is not None):
            return None
        latest = self._prestarts.setdefault(runtime, deque(maxlen=_SAMPLES))
        latest.append(held.prestart.took_s)
        self._planner.prestart_s[runtime] = median(latest)
        return latest[-1]

    def _changed(self, old: Start | None, new: Start | None) -> None:
        # A start with no source was adopted.
        if not (new and new.running_at and new.source and new.machine) or (old and old.running_at):
            return
        if (prestart_s := self._learn_prestart(new)) is None:
            return
        timed, name = self._seconds[new.spec.runtime], new.spec.version
        if new.source is CopySource.DISK and name in timed:
            # It may have joined a read or waited behind one, so any other start says more.
            return
        began = (new.fetched_at or new.created_at) + self._planner.read_s(new)
        began = max(began, new.created_at + prestart_s)
        if new.source is not CopySource.MEMORY:
            began = max(began, new.placed_at or began)
        timed[name] = timed.pop(name) if name in timed else (self._size(name), deque(maxlen=_SAMPLES))
        timed[name][1].append(max(0.0, new.running_at - began))
        if len(timed) > _REMEMBERED_VERSIONS:
            del timed[next(iter(timed))]
