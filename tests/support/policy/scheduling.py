"""The scheduler with scripted agents: no sockets, no sleeps."""

import hashlib
import itertools
from collections.abc import Callable
from random import Random
from typing import Any

from msgspec.structs import replace

from tests.support.policy.commit_checker import CommitChecker
from weightline.policy.scheduler import Scheduler, SchedulerSettings
from weightline.records import commands
from weightline.records.catalog import Change
from weightline.records.deployments import RollLimits
from weightline.records.guidance import Guidance
from weightline.records.levels import LEVEL
from weightline.records.machines import Inventory, MachineSpec
from weightline.records.manifests import MANIFEST_FORMAT, FileEntry, Manifest
from weightline.records.reasons import Code, Reason
from weightline.records.reports import CopyWork, Holding, Meeting, Phase, Presence, Report
from weightline.records.starts import Start, StartSpec, State

TICK_S = 0.25


def manifest(version: str, content: str | None = None, size: int = 1_000_000) -> Manifest:
    digest = hashlib.sha256((content or version).encode()).hexdigest()
    return Manifest(MANIFEST_FORMAT, version, (FileEntry("weights", size, digest, 65_536, digest),))


class Fleet:
    """Agents obey at the next tick, unless they are in `stuck` or `silent`, or `breaks` fails the server.

    A placed server stays starting while `loads` says so, and one in `unhealthy` fails its probe.
    """

    def __init__(
        self, machines: int, gpus: int = 1, *, racks: int = 1, disk_bytes: int = 10**9, **settings: Any
    ) -> None:
        self.settings = SchedulerSettings(**settings)
        self.origin_is_away = False
        self.scheduler = Scheduler(self.settings, Random(1), origin_is_away=lambda _: self.origin_is_away)
        self._checker = CommitChecker()
        self.catalog, self.ended = self._checker.state, self._checker.ended
        self.now = 1_000_000.0
        self.generation = self.revision = 1
        self.epoch = 1
        self.stuck: set[str] = set()
        self.silent: set[str] = set()
        self.breaks: Callable[[Start], bool] = lambda _: False
        self.loads: Callable[[Start], bool] = lambda _: False
        self.work: Callable[[str], tuple[CopyWork, ...]] = lambda _: ()
        self.unhealthy: set[str] = set()
        self.guidance: dict[str, Guidance] = {}
        self.elapsed_s = 0.0
        """True time, which a test leaves alone when it sets `now`."""
        self.launched_s: dict[str, float] = {}
        self.spec = MachineSpec(
            "r0", gpus, disk_bytes, disk_bytes, "127.0.0.1:1", {"checksum": ()}, "checksum"
        )
        self._launched_under: dict[str, str | None] = {}
        self._sequence = itertools.count(1)
        self._copies: dict[str, dict[str, None]] = {}
        self.scheduler.committed(self.generation, self.revision, self.now)
        self.scheduler.lead(self.epoch, self.now)
        for index in range(machines):
            self.spec = replace(self.spec, rack=f"r{index % racks}")
            self.join(f"m{index}")

    def join(self, name: str, process_id: str = "first") -> None:
        self.scheduler.set_presence(name, Presence.UNKNOWN, self.now)
        assert (
            self.submit(commands.RegisterAgent(name, f"key-{name}", process_id, 0, 0, self.spec)).refusal
            is None
        )
        self.scheduler.set_presence(name, Presence.HEARD, self.now)
        self.report(name)

    def upgrade_agents(self) -> None:
        """Machines that join from now on have this release's level."""
        self.spec = replace(self.spec, level=LEVEL)

    def submit(self, command: commands.Command) -> commands.Outcome:
        outcome = self.scheduler.submit(command, self.now)
        self.commit()
        return outcome

    def publish(self, *versions: str) -> None:
        for version in versions:
            self.submit(commands.SaveVersion(manifest(version), gpus=1, warm=0))

    def start(self, version: str, replicas: int = 1) -> tuple[Start, ...]:
        return self.submit(commands.CreateStarts("key", StartSpec(version), replicas)).starts

    def scale(self, release: str | StartSpec, replicas: int, **limits: Any) -> None:
        spec = StartSpec(release) if isinstance(release, str) else release
        assert (
            self.submit(commands.SetDeployment("chat", spec, replicas, RollLimits(**limits))).refusal is None
        )

    def fail_over(self, rebuilt: bool = False) -> None:
        """A new scheduler takes the lead: in a new process, or `rebuilt` as after a jump of the clocks."""
        earlier = self.scheduler
        self.epoch += 1
        self.scheduler = Scheduler(
            self.settings, Random(self.epoch), origin_is_away=lambda _: self.origin_is_away
        )
        self.scheduler.committed(self.generation, self.revision, self.now)
        self.scheduler.follow(self.catalog, self.now)
        if rebuilt:
            self.scheduler.continue_from(earlier)
        for name in self.catalog.machines:
            self.scheduler.set_presence(
                name, Presence.SILENT if name in self.silent else Presence.HEARD, self.now
            )
        self.scheduler.lead(self.epoch, self.now)

    def age_s(self, start: Start) -> float:
        return self.elapsed_s - self.launched_s.get(start.name, self.elapsed_s)

    def latest(self, start: Start) -> Start:
        return self.catalog.starts.get(start.name) or self.ended[start.name]

    def running(self, version: str | None = None) -> list[Start]:
        starts = self.catalog.starts.values()
        return [s for s in starts if s.state is State.RUNNING and version in (None, s.spec.version)]

    def silence(self, *names: str) -> None:
        for name in names:
            self.silent.add(name)
            self.scheduler.set_presence(name, Presence.SILENT, self.now)

    def restore(self, name: str) -> None:
        self.silent.remove(name)
        self.scheduler.set_presence(name, Presence.HEARD, self.now)

    def reboot(self, name: str, wiped: bool = False) -> None:
        """A silent machine comes back without its servers."""
        self.silent.remove(name)
        self.join(name, f"process {next(self._sequence)}")
        if wiped:
            self._copies[name] = {}
            self._list_copies(name)
        gone = Reason(Code.MACHINE_RESTARTED, "it is not running")
        self.report(name, *(holding(s, Phase.EXITED, gone) for s in self.catalog.starts_on[name].values()))
        self.commit()

    def fetches(self) -> set[tuple[str, str]]:
        return {(name, version) for name, each in self.guidance.items() for version in each.wants.fetch}

    def report(self, name: str, *holdings: Holding, incarnation: int | None = None) -> None:
        incarnation = incarnation or self.catalog.machines[name].incarnation
        report = Report(name, incarnation, next(self._sequence), self.generation, self.revision, holdings)
        self.scheduler.hear(replace(report, work=self.work(name)), self.now)

    def commit(self) -> list[Change]:
        changes = (step := self.scheduler.step(self.now)).changes
        self.guidance |= step.guidance
        self._checker.committed(changes)
        self.revision += 1
        self.scheduler.committed(self.generation, self.revision, self.now)
        return changes

    def run(self, seconds: float, each_tick: Callable[[], None] = lambda: None) -> None:
        for _ in range(round(seconds / TICK_S)):
            self.now += TICK_S
            self.elapsed_s += TICK_S
            for name in self.catalog.machines:
                if name not in self.silent:
                    self._obey(name)
            self.commit()
            each_tick()

    def _obey(self, name: str) -> None:
        holdings = [self._holding(start) for start in self.catalog.starts_on[name].values()]
        copies = self._copies.setdefault(name, {})
        if new := [held.spec.version for held in holdings if held.phase is Phase.PINNED]:
            copies |= dict.fromkeys(new)
            pinned = {held.spec.version for held in holdings}
            for idle in [version for version in copies if version not in pinned]:
                if sum(self.catalog.versions[each].manifest.bytes for each in copies) > self.spec.disk_bytes:
                    del copies[idle]
            self._list_copies(name)
        self.report(name, *holdings, *self._reprieved(name))

    def _list_copies(self, name: str) -> None:
        incarnation, copies = self.catalog.machines[name].incarnation, tuple(self._copies[name])
        self.scheduler.hear(Inventory(name, incarnation, next(self._sequence), copies, "/"), self.now)

    def _reprieved(self, machine: str) -> list[Holding]:
        """The lost servers that it has yet to be told to stop."""
        lost = [self.ended[name] for name in self.catalog.machines[machine].reprieves]
        return [
            replace(self._holding(start), deployment=start.deployment, deployment_id=start.deployment_id)
            for start in lost
        ]

    def _holding(self, start: Start) -> Holding:
        if start.state is State.QUEUED:
            return holding(start, Phase.WAITING if start.machine in self.stuck else Phase.PINNED)
        self.launched_s.setdefault(start.name, self.elapsed_s)
        if self.breaks(start):
            return holding(start, Phase.EXITED, Reason(Code.SERVER_EXITED, "exit status 1"))
        if start.state is State.STOPPING and start.stop_at is None:
            return holding(start, Phase.EXITED)
        if start.state is State.PLACED and self.loads(start):
            return holding(start, Phase.STARTING)
        probe = (
            Reason(Code.NOT_READY, "its probe got 503", "unhealthy") if start.name in self.unhealthy else None
        )
        digests = self.catalog.machines[start.machine].spec.runtime_digests
        digest = self._launched_under.setdefault(start.name, digests.get("checksum"))
        return replace(holding(start, Phase.READY, probe), runtime_digest=digest)


def holding(start: Start, phase: Phase, reason: Reason | None = None) -> Holding:
    held = Holding(start.name, start.attempt, start.spec, start.gpus, phase, reason=reason)
    return (
        replace(held, member=start.member, meeting=Meeting(start.machine, 15_000)) if start.member else held
    )
