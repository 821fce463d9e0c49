"""A scripted fleet of upgraded agents, for groups and priorities."""

from collections import Counter
from typing import Any

from msgspec.structs import replace

from tests.support.policy.scheduling import TICK_S, Fleet, holding
from weightline.records import commands
from weightline.records.deployments import RollLimits
from weightline.records.reasons import Code, Reason
from weightline.records.reports import CopyWork, Holding, Meeting, Phase, Report
from weightline.records.starts import UNKILLABLE, Start, StartSpec, State


class QueueFleet(Fleet):
    """Machine `i` is in rack `i % racks`. A fetch takes `fetch_s`, and servers in `unkillable` never go."""

    def __init__(self, machines: int, gpus: int = 1, racks: int = 1, **options: Any) -> None:
        self.fetch_s = 0.0
        self.unkillable: set[str] = set()
        self.slow_to_end: set[str] = set()
        self._fetched_s: Counter[tuple[str, str]] = Counter()
        super().__init__(0, gpus, **options)
        self.upgrade_agents()
        for index in range(machines):
            self.spec = replace(self.spec, rack=f"r{index % racks}")
            self.join(f"m{index}")
        self.publish("a:1", "b:1", "c:1")

    def ask(self, version: str, replicas: int = 1, **fields: Any) -> tuple[Start, ...]:
        outcome = self.submit(commands.CreateStarts("key", StartSpec(version, **fields), replicas))
        assert outcome.refusal is None
        return outcome.starts

    def deploy(self, name: str, spec: StartSpec, replicas: int, **limits: Any) -> None:
        assert self.submit(commands.SetDeployment(name, spec, replicas, RollLimits(**limits))).refusal is None

    def stop(self, *starts: Start) -> None:
        self.submit(commands.StopStarts(tuple(start.name for start in starts)))

    def machines_of(self, start: Start) -> list[str | None]:
        """By rank."""
        return [member.machine for member in self.catalog.fellows(self.latest(start))]

    def racks_of(self, start: Start) -> set[str]:
        return {self.catalog.machines[name].spec.rack for name in self.machines_of(start)}

    def serving(self, deployment: str) -> list[Start]:
        starts = self.catalog.starts_of_deployment[deployment].values()
        return [start for start in starts if start.state is State.RUNNING and start.reason is None]

    def report(self, name: str, *holdings: Holding, incarnation: int | None = None) -> None:
        work = []
        for version in dict.fromkeys(held.spec.version for held in holdings if held.phase is Phase.FETCHING):
            size, is_stuck = self.catalog.versions[version].manifest.bytes, name in self.stuck
            done = int(size * self._fetched_s[name, version] / self.fetch_s)
            work.append(CopyWork(version, Phase.FETCHING, done, size, 0 if is_stuck else size / self.fetch_s))
            self._fetched_s[name, version] += 0 if is_stuck else TICK_S
        incarnation = incarnation or self.catalog.machines[name].incarnation
        report = Report(name, incarnation, next(self._sequence), 1, self.revision, holdings, tuple(work))
        self.scheduler.hear(report, self.now)

    def _holding(self, start: Start) -> Holding:
        is_cold = start.spec.version not in self._copies.get(start.machine, ())
        if (
            start.state is State.QUEUED
            and is_cold
            and self._fetched_s[start.machine, start.spec.version] < self.fetch_s
        ):
            return holding(start, Phase.FETCHING)
        held = super()._holding(start)
        if held.phase is Phase.EXITED and start.name in self.unkillable:
            return holding(start, Phase.STOPPING, Reason(Code.STALLED, "it survives SIGKILL", UNKILLABLE))
        if held.phase is Phase.EXITED and start.name in self.slow_to_end:
            return holding(start, Phase.STOPPING)
        return replace(held, meeting=Meeting(start.machine, 1)) if start.member else held
