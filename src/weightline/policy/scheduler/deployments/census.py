"""A deployment's live replicas, sorted by the part that each plays in it."""

from collections import Counter
from enum import IntEnum

from weightline.policy.scheduler.cache import SchedulerCache
from weightline.policy.scheduler.health import Health
from weightline.policy.scheduler.liveness import Liveness
from weightline.records.deployments import Deployment
from weightline.records.machines import Duty, Machine
from weightline.records.reasons import Code, Reason
from weightline.records.starts import PIN_RUNTIME, UNKILLABLE, Start, State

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


def is_out_of_reach(deployment: Deployment, start: Start, trouble: Reason | None) -> bool:
    """Whether nobody can wait for this replica, since its machine is silent or its processes will not end.

    Any other trouble passes or ends the server, so a replica that has one still counts against every limit.
    """
    lasting = trouble is not None and (trouble.code is Code.MACHINE_SILENT or trouble.cause == UNKILLABLE)
    return lasting or start.name in deployment.stuck


def serves_an_outside_server(start: Start, machine: Machine) -> bool:
    """We cannot stop such a server, so only the start's owner knows when its copy may be evicted."""
    return start.owner is not None or (start.spec.runtime or machine.spec.default_runtime) == PIN_RUNTIME


class Census:
    """Each live replica is in exactly one of `current`, `old`, `absent`, `stranded` and `stopping`."""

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
        """To be replaced, because of its release or because it is evicted."""
        self.absent: list[Start] = []
        """It no longer counts, since it is stuck or its machine has long been silent."""
        self.stranded: list[Start] = []
        """Queued with no machine, or on one that has long been silent, because there is no other room."""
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
            elif start.machine is None or liveness.silent_for(start.machine, REPLACE_AFTER_S):
                (self.stranded if start.state is State.QUEUED else self.absent).append(start)
            elif start.name in deployment.stuck:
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
        """Whether a trial or drain must replace it. In a drain, a queued start moves away and a pin stays."""
        if self.is_doubted(start):
            return True
        machine = self._cache.state.machines.get(start.machine or "")
        if machine is None or machine.duty is not Duty.DRAINING or start.state is State.QUEUED:
            return False
        return not serves_an_outside_server(start, machine)

    def is_doubted(self, start: Start) -> bool:
        """Whether it is of a release that may end at any time, and that a trial has yet to judge."""
        deployment = self._deployment
        return deployment.is_taken_over and start.spec == deployment.target and not self.is_spared(start)

    def is_awaited(self, start: Start) -> bool:
        """Whether its machine is not silent, but has yet to report to this scheduler."""
        silent = self._liveness.is_silent(start.machine or "")
        return self.condition(start) is Condition.UNREACHABLE and not silent

    def starting(self, starts: list[Start]) -> list[Start]:
        return [start for start in starts if self.condition(start) in (Condition.LOADING, Condition.QUEUED)]

    @property
    def proven(self) -> int:
        return sum(self.condition(start) is Condition.PROVEN for start in self.current)

    @property
    def serving_old(self) -> list[Start]:
        """Not the replica of a trial, which runs where servers may not last, and must not be stopped."""
        tried = self._deployment.trial and self._deployment.trial.replica
        return [s for s in self.old if self.condition(s) <= Condition.SERVING and s.name != tried]

    @property
    def staying_old(self) -> list[Start]:
        """The old replicas that can serve for as long as the target release cannot."""
        return [start for start in self.old if not self.is_evicted(start)]

    @property
    def target_serves(self) -> bool:
        """By the catalog's last word, where a machine has yet to report."""
        return any(
            start.state is State.RUNNING and start.reason is None and start.name not in self._health.troubles
            for start in self.current
        )

    @property
    def available(self) -> int:
        """How many replicas the deployment can rely on."""
        return self.proven + len(self.serving_old)

    @property
    def leaving(self) -> list[Start]:
        """The stopping replicas whose GPUs will soon be free."""
        return [
            start
            for start in self.stopping
            if not self._liveness.is_silent(start.machine or "")
            and not is_out_of_reach(self._deployment, start, self._health.troubles.get(start.name))
        ]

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
        proven = self.age_s(start) >= PROVEN_AFTER_S and start.name not in self._health.unchecked
        return Condition.PROVEN if proven else Condition.SERVING
