"""How one replica takes another release in place. All its members take each step in one commit.

1. *Staged.* Its machines fetch, pin and mount the release while it serves.
2. *Its turn.* It leaves the endpoints, and drains for its deployment's `drain_s`.
3. *Loading.* Its agents run `on_load`. From here on nothing is taken back.
4. Once every server has the release, one commit changes its version and returns it to the endpoints.

`deployments/reloading.py` says which replicas take these steps, and when.
"""

import math
from collections.abc import Callable

from msgspec.structs import replace

from weightline.policy.scheduler.cache import SchedulerCache
from weightline.policy.scheduler.health import Health
from weightline.policy.scheduler.retention import note_use
from weightline.policy.scheduler.starts import Starts
from weightline.policy.telemetry import holding_of
from weightline.records.loads import MAIN, Goal, Load, Step, Wanted
from weightline.records.reasons import Code, Reason
from weightline.records.reports import Holding, Phase
from weightline.records.starts import Reloaded, Start, StartSpec

GIVE_UP_AFTER_S = 10.0
"""A replica whose reload cannot go on for so long tries again, or is replaced if its machine is the cause."""
RESTAGE_S = 10.0
"""A replica whose release is superseded during its turn keeps that for so long, while it fetches the next."""
_OF_THE_MACHINE = (Code.NO_DISK_SPACE, Code.MODEL_TOO_LARGE, Code.DISK_ERROR, Code.BAD_REQUEST)
"""The last is for a server that was launched before its runtime had the hook."""


class Reloads:
    """What it remembers only delays a step, so a new leader does without it."""

    def __init__(self, cache: SchedulerCache, starts: Starts, health: Health) -> None:
        self._cache, self._state = cache, cache.state
        self._starts, self._health = starts, health
        self.on_news: Callable[[Start], None] = lambda _: None
        self._draining_since: dict[str, float] = {}
        """By replica. It is infinite until the turn is committed, since no router can know of it before."""
        self._drained: set[str] = set()
        self._restaged_s: dict[str, float] = {}
        self._stuck_since: dict[str, float] = {}
        self._hindrances: dict[str, Reason] = {}
        cache.listen_unless_plain(self._changed)

    # The steps

    def stage(self, replica: Start, spec: StartSpec) -> Start:
        terms = self._state.versions[spec.version].terms
        serial = max(int(self._cache.now * 1000), replica.reload.serial if replica.reload else 0)
        if replica.has_turn and self.is_staged(replica):
            self._restaged_s[replica.name] = self._cache.working_s
        return self._order(
            replica,
            lambda each: Wanted(
                MAIN, (spec.for_rank(each.rank, terms) if each.member else spec).copy, serial + 1, Goal.STAGED
            ),
            self.keeps_turn(replica),
        )

    def withdraw(self, replica: Start) -> Start:
        return self._order(replica, lambda _: None)

    def set_turn(self, replica: Start, has_turn: bool) -> Start:
        return self._order(replica, lambda each: each.reload, has_turn)

    def load(self, replica: Start) -> Start:
        return self._aim(replica, Goal.LOADED, awaits_head=True)

    def _aim(self, replica: Start, goal: Goal, awaits_head: bool = False) -> Start:
        has_turn = goal is Goal.LOADED

        def wanted(each: Start) -> Wanted | None:
            return each.reload and replace(each.reload, goal=goal, awaits_head=awaits_head and each.rank > 0)

        return self._order(replica, wanted, has_turn)

    def _order(
        self, replica: Start, wanted: Callable[[Start], Wanted | None], has_turn: bool = False
    ) -> Start:
        return self._health.rewrite(
            replica, lambda each: replace(each, reload=wanted(each), has_turn=has_turn)
        )

    # What the machines say

    def is_staged(self, replica: Start) -> bool:
        return all(load and load.step is Step.STAGED for load in self._loads(replica))

    def hindrance(self, replica: Start) -> Reason | None:
        return self._hindrances.get(replica.name)

    def review(self, start: Start) -> None:
        """Call it after a report on a start that has a `reload`, or whose server has another version."""
        replica = self._state.replica_of(self._state.starts[start.name])
        bookings = self._state.bookings(replica)
        holdings = {each.name: held for each in bookings if (held := self._holding(each))}
        is_stuck, loads = False, self._loads(replica)
        self._hindrances.pop(replica.name, None)
        if reason := next((load.reason for load in loads if load and load.reason), None):
            self._hindrances[replica.name] = reason
        if len(holdings) == (replica.spec.machines or 1):
            versions = {held.spec.version for held in holdings.values()}
            is_loading = any(held.is_reloading for held in holdings.values())
            is_ready = all(held.phase is Phase.READY for held in holdings.values()) and not is_loading
            is_done = all(load and load.step is Step.LOADED for load in loads)
            # After a restore, a server may have been reloaded by orders that the catalog has lost.
            recorded = {each.spec.version for each in (replica, *bookings)}
            is_ahead = not (recorded <= versions or replica.is_loading)
            if is_ready and len(versions) == 1 and (is_done or is_ahead):
                self._follow(replica, holdings)
            elif _has_returned(loads[0]) and any(x.reload and x.reload.awaits_head for x in bookings):
                self._aim(replica, Goal.LOADED)
            else:
                is_stuck = is_ready and (
                    any(map(_has_failed, filter(None, loads)))
                    or (len(versions) > 1 and not replica.is_loading)
                )
        if is_stuck and not (replica.reload and replica.reload.goal is Goal.GONE):
            self._stuck_since.setdefault(replica.name, self._cache.working_s)
        else:
            self._stuck_since.pop(replica.name, None)
        self.on_news(replica)

    def _follow(self, replica: Start, holdings: dict[str, Holding]) -> None:
        cache, first = self._cache, next(iter(holdings.values()))
        reloaded = Reloaded(cache.now, (cache.generation, cache.revision))

        def as_served(each: Start) -> Start:
            held = holdings.get(each.name, first)
            spec = replace(each.spec, version=held.spec.version, part=held.spec.part if each.member else None)
            return replace(
                each, spec=spec, model_dir=held.model_dir, reload=None, has_turn=False, reloaded=reloaded
            )

        note_use(cache, [replica.spec.version])
        self._health.rewrite(replica, as_served)

    def _holding(self, start: Start) -> Holding | None:
        machine = self._state.machines.get(start.machine or "")
        report = self._cache.report_of(machine) if machine else None
        if report and start.reloaded and (report.generation, report.revision) <= start.reloaded.position:
            return None
        return holding_of(report, start)

    def _loads(self, replica: Start) -> list[Load | None]:
        """How far each of its machines has come with what it was last told."""

        def of(start: Start) -> Load | None:
            held, key = self._holding(start), start.reload and start.reload.key
            return next((load for load in held.loads if load.key == key), None) if held else None

        return list(map(of, self._state.bookings(replica)))

    # Time

    def keeps_turn(self, replica: Start) -> bool:
        """Otherwise releases that come faster than a drain would reach nobody."""
        return self._cache.working_s < self._restaged_s.get(replica.name, -math.inf) + RESTAGE_S

    def has_drained(self, replica: Start) -> bool:
        return replica.name in self._drained

    def committed(self) -> None:
        for name, since_s in self._draining_since.items():
            self._draining_since[name] = min(since_s, self._cache.working_s)

    def end_drains(self) -> None:
        for name in [name for name in self._draining_since if self._left_s(name) <= 0]:
            del self._draining_since[name]
            self._drained.add(name)
            self.on_news(self._state.starts[name])

    @property
    def next_drain_ends_in_s(self) -> float:
        return min(map(self._left_s, self._draining_since), default=math.inf)

    def _left_s(self, name: str) -> float:
        deployment = self._state.deployments.get(self._state.starts[name].deployment or "")
        length_s = deployment.limits.drain_s if deployment else 0.0
        return length_s - max(0.0, self._cache.working_now_s - self._draining_since[name])

    def sweep(self) -> None:
        for name, since_s in list(self._stuck_since.items()):
            if self._cache.working_s - since_s >= GIVE_UP_AFTER_S:
                self._give_up(self._state.starts[name])
                self._stuck_since.pop(name, None)

    def _give_up(self, replica: Start) -> None:
        """One that may have begun to load never serves again. Any other does until it is replaced."""
        if replica.reload is None or replica.is_loading:
            self._starts.stop(replica)
        elif any(map(_is_of_the_machine, filter(None, self._loads(replica)))):
            self._aim(replica, Goal.GONE)
        else:
            self.withdraw(replica)

    def _changed(self, old: Start | None, new: Start | None) -> None:
        is_timed = old and (old.reload or self._stuck_since)
        if old and is_timed and not (new and (new.reload, new.has_turn) == (old.reload, old.has_turn)):
            if not (new and new.has_turn) or new.is_loading:
                self._draining_since.pop(old.name, None)
                self._drained.discard(old.name)
                self._restaged_s.pop(old.name, None)
            self._hindrances.pop(old.name, None)
            self._stuck_since.pop(old.name, None)
        if new and new.has_turn and not (new.member or new.is_loading or new.name in self._drained):
            self._draining_since.setdefault(new.name, math.inf)


def _has_returned(load: Load | None) -> bool:
    return load is not None and (load.step is Step.LOADED or _has_failed(load))


def _has_failed(load: Load) -> bool:
    return load.step is Step.GONE or _is_of_the_machine(load)


def _is_of_the_machine(load: Load) -> bool:
    return load.reason is not None and load.reason.code in _OF_THE_MACHINE
