"""Plays each version's starts as a deployment with standbys.

Placement, giving way, activation's rules and the shares are the real code. A deployment's own loop is not,
since each of its passes looks at all its replicas, and a simulated day would take hours.
"""

from collections.abc import Callable, Mapping

from msgspec.structs import replace

from weightline.lab.simulator.clock import VirtualClock
from weightline.policy.planner.placement.sharing import PERIOD_S, Claim
from weightline.policy.planner.placement.standing_by import AWAITS_COPY
from weightline.policy.scheduler import Scheduler
from weightline.policy.scheduler.deployments.standbys import LOOK_AGAIN_S
from weightline.records.names import model_of
from weightline.records.reasons import Reason
from weightline.records.starts import Start, StartSpec, State

_FURTHEST_FIRST = (State.RUNNING, State.PLACED, State.QUEUED)


class StandbyScheduler(Scheduler):
    def launch_standbys(self, spec: StartSpec, count: int, now: float) -> tuple[list[Start], Reason | None]:
        self._cache.now = now
        return self._starts.admit(self._starts.resolve(spec), count, standby=True)

    def set_standby(self, replica: Start, standby: bool, now: float) -> Start:
        self._cache.now = now
        for each in {each.name: each for each in (*self.state.bookings(replica), replica)}.values():
            self._cache.write(replace(each, standby=standby, reason=None))
        return self.state.starts[replica.name]


class SimulatedStandbys:
    """A version has standbys from its first request on. `fixed` has a rival's counts, by model."""

    def __init__(
        self,
        scheduler: StandbyScheduler,
        clock: VirtualClock,
        limit: int,
        fixed: Mapping[str, int] | None,
        on_launch: Callable[[Start], None],
        stop: Callable[[str], object],
    ) -> None:
        self._scheduler, self._state, self._clock = scheduler, scheduler.state, clock
        self._limit, self._fixed, self._on_launch, self._stop = limit, fixed, on_launch, stop
        self._specs: dict[str, StartSpec] = {}
        self._names: dict[str, list[str]] = {}
        self._due: dict[str, None] = {}
        self._looks_at: dict[str, float] = {}
        if limit:
            self._look_at_all()

    @property
    def gpus(self) -> int:
        return sum(each.spec.replica_gpus for version in self._specs for each in self._live(version))

    def activate(self, spec: StartSpec, count: int) -> list[Start]:
        if not self._limit or spec.version not in self._state.versions:
            return []
        self._due[spec.version] = None
        if self._specs.setdefault(spec.version, spec) != spec:
            return []
        activated: list[Start] = []
        for start in self._best_first(spec.version):
            if len(activated) < count and self._scheduler.planner.could_activate(start):
                activated.append(self._scheduler.set_standby(start, False, self._clock.now))
        return activated

    def take(self, replica: Start) -> Start | None:
        """Keeps a replica whose hold has ended, unless its version has enough that are ready."""
        if (version := replica.spec.version) not in self._specs or not replica.is_serving:
            return None
        limit = self._limit if self._fixed is None else self._allowed(version)
        if sum(each.state is State.RUNNING for each in self._live(version)) >= limit:
            return None
        self._names[version].append(replica.name)
        self._due[version] = None
        return self._scheduler.set_standby(replica, True, self._clock.now)

    def look_at(self, version: str) -> None:
        self._due[version] = None

    def tend(self) -> None:
        while self._due:
            version = self._due.popitem()[0]
            live, allowed = self._best_first(version), self._allowed(version)
            for start in live[allowed:]:
                self._stop(start.name)
            if (lack := allowed - len(live)) > 0:
                launched, why = self._scheduler.launch_standbys(self._specs[version], lack, self._clock.now)
                for start in launched:
                    self._names[version].append(start.name)
                    self._on_launch(start)
                if why is AWAITS_COPY and self._looks_at.get(version, 0.0) <= self._clock.now:
                    self._looks_at[version] = self._clock.now + LOOK_AGAIN_S
                    self._clock.at(self._looks_at[version], self.look_at, version)

    def _look_at_all(self) -> None:
        """A real deployment that lacks idle GPUs looks for them more often."""
        self._due |= {v: None for v in self._specs if len(self._names.get(v, ())) != self._allowed(v)}
        self._clock.after(PERIOD_S, self._look_at_all)

    def _live(self, version: str) -> list[Start]:
        starts = filter(None, map(self._state.starts.get, self._names.get(version, ())))
        live = [each for each in starts if each.standby and each.state is not State.STOPPING]
        self._names[version] = [each.name for each in live]
        return live

    def _best_first(self, version: str) -> list[Start]:
        looseness = self._scheduler.planner.looseness
        return sorted(self._live(version), key=lambda s: (_FURTHEST_FIRST.index(s.state), looseness(s)))

    def _allowed(self, version: str) -> int:
        if self._fixed is not None:
            return self._fixed.get(model_of(version), 0)
        share = self._scheduler.planner.standby_share
        return share(self._claim(version), lambda: map(self._claim, self._specs), self._clock.now)

    def _claim(self, version: str) -> Claim:
        return Claim(version, self._specs[version], self._limit, self._live(version))
