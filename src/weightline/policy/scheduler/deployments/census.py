"""A deployment's live replicas, sorted by the part that each plays in it."""

from collections import Counter
from enum import IntEnum

from weightline.policy.scheduler.cache import SchedulerCache
from weightline.policy.scheduler.health import Health
from weightline.policy.scheduler.liveness import Liveness
from weightline.records.deployments import Deployment
from weightline.records.machines import Duty
from weightline.records.starts import Start, State

REPLACE_AFTER_S = 15.0
PROVEN_AFTER_S = 3.0
"""A new replica must stay up this long before an old one is stopped on the strength of it."""


class Condition(IntEnum):
    """How a replica is doing. The lower ones are kept when there are too many."""

    PROVEN = 0
    SERVING = 1
    UNREACHABLE = 2
    """Its machine does not answer. It may well be serving, but nothing may rely on that."""
    LOADING = 3
    QUEUED = 4
    UNHEALTHY = 5


class Census:
    """Each live replica is in exactly one of `current`, `old`, `absent` and `stopping`."""

    def __init__(
        self,
        deployment: Deployment,
        running_since: dict[str, float],
        cache: SchedulerCache,
        liveness: Liveness,
        health: Health,
    ) -> None:
        self.current: list[Start] = []
        """Of the target release, on a machine where it can stay."""
        self.old: list[Start] = []
        """To be replaced, because of its release or because its machine is being drained."""
        self.absent: list[Start] = []
        """Its machine has been silent for so long that it no longer counts."""
        self.stopping: list[Start] = []
        self.running_since: dict[str, float] = {}
        """On the cache's `working_s`, and no earlier than this scheduler's term."""
        self._deployment, self._cache, self._health = deployment, cache, health
        self._liveness = liveness
        self._conditions: dict[str, Condition] = {}
        for start in cache.state.starts_of_deployment[deployment.name].values():
            if start.state is State.RUNNING:
                self.running_since[start.name] = running_since.get(start.name, cache.working_s)
            self._conditions[start.name] = self._examine(start)
            if start.state is State.STOPPING:
                self.stopping.append(start)
            elif start.state is not State.QUEUED and liveness.silent_for(
                start.machine or "", REPLACE_AFTER_S
            ):
                self.absent.append(start)
            else:
                (self.current if self.is_wanted(start) else self.old).append(start)

    def condition(self, start: Start) -> Condition:
        return self._conditions.get(start.name, Condition.QUEUED)

    def age_s(self, start: Start) -> float:
        now_s = self._cache.working_s
        return now_s - self.running_since.get(start.name, now_s)

    def is_wanted(self, start: Start) -> bool:
        return (start.spec == self._deployment.target or self.is_spared(start)) and not self.is_evicted(start)

    def is_spared(self, start: Start) -> bool:
        """Whether the replica must be left running because the deployment's setting came from a backup.

        Such a setting may be out of date, so it must not scale down or roll back what serves today.
        """
        return self._deployment.restored and start.state is not State.QUEUED

    def is_evicted(self, start: Start) -> bool:
        """Whether its machine is being drained. A queued start moves away by itself."""
        machine = self._cache.state.machines.get(start.machine or "")
        return machine is not None and machine.duty is Duty.DRAINING and start.state is not State.QUEUED

    def is_awaited(self, start: Start) -> bool:
        """Whether its machine is not silent, but has yet to report to this scheduler."""
        silent = self._liveness.is_silent(start.machine or "")
        return self.condition(start) is Condition.UNREACHABLE and not silent

    @property
    def proven(self) -> int:
        return sum(self.condition(start) is Condition.PROVEN for start in self.current)

    @property
    def serving_old(self) -> list[Start]:
        return [start for start in self.old if self.condition(start) <= Condition.SERVING]

    @property
    def available(self) -> int:
        """How many replicas the deployment can rely on."""
        return self.proven + len(self.serving_old)

    @property
    def leaving(self) -> list[Start]:
        """The stopping replicas whose GPUs will soon be free."""
        stuck = (Condition.UNREACHABLE, Condition.UNHEALTHY)
        return [start for start in self.stopping if self.condition(start) not in stuck]

    def current_by_worth(self) -> list[Start]:
        """Those to keep come first: by condition, then so that they stay spread, then the oldest."""
        share = -(-self._deployment.replicas // 2)
        on_machine: Counter[str | None] = Counter()
        in_rack: Counter[str | None] = Counter()
        worth = {}
        for start in sorted(self.current, key=lambda start: (self.condition(start), start.name)):
            machine = self._cache.state.machines.get(start.machine or "")
            rack = machine.spec.rack if machine else None
            crowds = on_machine[start.machine] >= share, in_rack[rack] >= share
            on_machine[start.machine] += 1
            in_rack[rack] += 1
            # Of unreachable ones, only the catalog's last word is known.
            doubts = start.state is not State.RUNNING, start.reason is not None
            outdated = start.name in self._health.outdated
            worth[start.name] = self.condition(start), doubts, outdated, crowds, start.name
        return sorted(self.current, key=lambda start: worth[start.name])

    def _examine(self, start: Start) -> Condition:
        if start.state is State.QUEUED:
            return Condition.QUEUED
        machine = self._cache.state.machines.get(start.machine or "")
        if machine is None or self._liveness.is_silent(machine.name) or not self._cache.report_of(machine):
            return Condition.UNREACHABLE
        if start.state is State.PLACED:
            return Condition.LOADING
        if start.name in self._health.troubles:
            return Condition.UNHEALTHY
        return Condition.PROVEN if self.age_s(start) >= PROVEN_AFTER_S else Condition.SERVING
