"""The invariants that join the catalog with what the agents do, checked after each commit and agent step."""

import asyncio
from collections import Counter
from collections.abc import Callable, Collection, Iterator
from contextlib import contextmanager
from math import inf

from tests.support.agent.fake_agent import FakeAgent
from tests.support.policy.commit_checker import CommitChecker
from weightline.policy.telemetry import Progress
from weightline.records.reasons import Code, Reason
from weightline.records.reports import Phase, Report
from weightline.records.starts import Start, State, member_id
from weightline.records.versions import Version

AFTERMATH_S = 5.0
"""How long a fault may still show once it is over."""


class Referee(CommitChecker):
    def __init__(self) -> None:
        super().__init__()
        self.agents: dict[str, FakeAgent] = {}
        self.harmed: set[str] = set()
        """The starts and servers that a fault has struck, and that may therefore fail."""
        self.rotten: set[str] = set()
        """The machines on which a file has been damaged."""
        self._harming: Counter[str] = Counter()
        self._disturbed_until: dict[str, float] = {}
        """When the latest fault of each machine or controller ended."""
        self.out_of_time: dict[str, float] = {}
        """From when each machine with a deadline may stop its servers unasked."""
        self.on_step: Callable[[Start], None] = lambda _: None
        """A replica of several machines has reached another state."""
        self._shown: dict[tuple[object, str], tuple[tuple, float, float]] = {}
        self._pins: set[tuple[str, int, str, int]] = set()
        self._told_to_stop: set[str] = set()
        self.distrusted: set[str] = set()
        self._stopping: set[str] = set()
        self._cancelled: set[str] = set()
        """Stopped while queued, and waiting for a prestarted process to go. These are never launched."""
        self.adopted: dict[str, str] = {}
        """The latest start of each server that has had several."""

    @contextmanager
    def fault(self, node: str, harms: bool = False) -> Iterator[None]:
        """While it lasts. One that `harms` can end the servers that the machine has meanwhile."""
        self._disturbed_until[node] = inf
        self._harming[node] += harms
        if harms:
            self.harmed.update(self.state.starts_on.get(node, ()))
        yield
        self._harming[node] -= harms
        self._disturbed_until[node] = asyncio.get_running_loop().time()

    def _was_disturbed(self, machines: Collection[str]) -> bool:
        """Whether a fault has lately struck one of them, or a controller."""
        since = asyncio.get_running_loop().time() - AFTERMATH_S
        nodes = (node for node, until in self._disturbed_until.items() if until >= since)
        return any(node in machines or node not in self.agents for node in nodes)

    def reported(self, report: Report) -> None:
        for held in report.holdings:
            if held.phase is Phase.PINNED:
                self._pins.add((held.start_id, held.attempt, report.machine, report.incarnation))

    def shown(self, viewer: object, start: Start, progress: Progress | None, reason: Reason | None) -> None:
        if start.state is not State.QUEUED:
            return
        now = asyncio.get_running_loop().time()
        mark = start.machine, start.attempt, progress.phase, progress.done_bytes
        last_mark, since, last_seen = self._shown.get((viewer, start.name), (None, now, now))
        # These say only that something is wrong, which without a fault is no excuse.
        is_bare = reason and reason.code in (Code.STALLED, Code.MACHINE_SILENT) and reason.cause is None
        is_explained = self._was_disturbed(start.machines) if is_bare else reason
        # Between two looks that are far apart, it may have moved and come back to the same mark.
        if is_explained or mark != last_mark or now - last_seen > 3:
            since = now
        self._shown[viewer, start.name] = mark, since, now
        assert now - since < 10, f"{start.name} showed no progress and no reason for 10 s: {reason}"

    def check_servers(self, machine: str) -> None:
        for launched_as, server in self.agents[machine].servers.items():
            name = self.adopted.get(launched_as, launched_as)
            assert self.placed_on.get(name) == machine, f"{name} runs on {machine} without being placed there"
            assert name not in self._cancelled, f"{name} was launched though it was stopped while queued"
            if member := server.start.member:
                peers = [self.placed_on.get(member_id(member.group, r)) for r in range(len(member.hosts))]
                assert peers == list(member.hosts) and len(peers) == server.start.spec.machines, (
                    f"{name} was launched before all were pinned"
                )
            if server.stopping and self.out_of_time.get(machine, inf) <= asyncio.get_running_loop().time():
                self._told_to_stop.add(name)
            if server.stopping and name not in self._told_to_stop and name not in self.distrusted:
                start = self.state.starts.get(name)
                owned = start is not None and not start.deployment and start.state is State.RUNNING
                is_kept = server.start.spec.keep_if_damaged or server.start.serves_an_outside_server(None)
                assert server.has_wrong_bytes and not (owned and is_kept), (
                    f"{name} was stopped with no record"
                )
                self.distrusted.add(name)
            assert name not in self.ended or self.ended[name].state is State.LOST, (
                f"{name} runs after its end"
            )

    def check_version(self, old: Version, new: Version) -> None:
        """Nothing is purged here, so no manifest may change at all."""
        assert new.manifest == old.manifest, f"{new.name} changed its bytes"

    def check_start(self, old: Start | None, new: Start) -> None:
        super().check_start(old, new)
        if self._harming[new.machine]:
            self.harmed.add(new.name)
        if new.group and not (old and old.state is new.state):
            self.on_step(new)
        if new.state is State.QUEUED or new.group:
            return
        pin = new.name, new.attempt, new.machine, new.incarnation
        if new.launched_as and not old:
            self._check_adoption(new)
        was_queued = old.state is State.QUEUED if old else not new.launched_as
        if was_queued and new.state is State.STOPPING and new.placed_at is None:
            self._cancelled.add(new.name)
        is_excused = new.launched_as or new.name in self._cancelled
        assert pin in self._pins or is_excused, f"{new.name} was placed without a pin"
        if new.state is State.RUNNING:
            assert new.server_id in self.agents[new.machine].launches, (
                f"{new.name} is running but was never launched"
            )
        if new.state is State.STOPPING:
            self._told_to_stop.add(new.name)
            self._stopping.add(new.name)

    def _check_adoption(self, start: Start) -> None:
        before = self.ended[self.adopted.get(start.server_id, start.server_id)]
        assert before.state is State.LOST and before.name not in self._stopping, f"{before.name} was to stop"
        for field in ("machine", "attempt", "gpus", "deployment"):
            assert getattr(before, field) == getattr(start, field), f"{start.name} has another {field}"
        assert start.server_id in self.agents[start.machine].launches, f"{start.name} adopted no server"
        self.adopted[start.server_id] = start.name

    def check_end(self, start: Start) -> None:
        super().check_end(start)
        if start.state is State.FAILED and start.placed_at:
            assert self.may_fail(start), f"{start.name} failed with no cause: {start.reason}"
        if start.state is State.LOST:
            self._told_to_stop.add(start.name)
        if start.machine:
            self.check_servers(start.machine)

    def may_fail(self, start: Start) -> bool:
        if start.group and start.reason.code is Code.MACHINE_SILENT:
            return not self._disturbed_until.keys().isdisjoint(start.machines)
        ids = {start.name, start.server_id}
        if start.group:
            ids = {member_id(id, rank) for id in ids for rank in range(len(start.machines))}
        is_damaged = start.reason.code is Code.DISK_ERROR and not self.rotten.isdisjoint(start.machines)
        return is_damaged or not self.harmed.isdisjoint(ids)
