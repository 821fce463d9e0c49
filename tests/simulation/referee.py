"""The invariants, checked after each commit and each step of an agent."""

import asyncio
from collections.abc import Sequence

from tests.support.fake_agent import FakeAgent
from weightline.policy.state import CatalogState
from weightline.policy.telemetry import Progress
from weightline.records.catalog import Change
from weightline.records.reasons import Reason
from weightline.records.reports import Phase, Report
from weightline.records.starts import EndedStart, Start, State
from weightline.records.versions import Version

_ORDER = list(State)


class Referee:
    def __init__(self) -> None:
        self.state = CatalogState()
        self.ended: dict[str, Start] = {}
        self.agents: dict[str, FakeAgent] = {}
        self.harmed: set[str] = set()
        """Machines that suffered a fault which can end a server."""
        self._shown: dict[tuple[object, str], tuple[tuple, float, float]] = {}
        self._pins: set[tuple[str, int, str, int]] = set()
        self._placed_on: dict[str, str] = {}
        self._told_to_stop: set[str] = set()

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
        # Between two looks that are far apart, it may have moved and come back to the same mark.
        if reason or mark != last_mark or now - last_seen > 3:
            since = now
        self._shown[viewer, start.name] = mark, since, now
        assert now - since < 10, f"{start.name} showed no progress and no reason for 10 s"

    def committed(self, changes: Sequence[Change]) -> None:
        for change in changes:
            old, new = self.state.apply(change)
            if isinstance(new, Start):
                self._check_start(old, new)
            elif isinstance(change, EndedStart):
                self._check_end(change.start)
            elif isinstance(new, Version) and old:
                assert new.manifest == old.manifest, f"{new.name} changed its bytes"
        for machine, starts in self.state.starts_on.items():
            gpus = [gpu for start in starts.values() for gpu in start.gpus]
            assert len(gpus) == len(set(gpus)), f"a GPU of {machine} is booked twice"

    def check_servers(self, machine: str) -> None:
        for name, server in self.agents[machine].servers.items():
            assert self._placed_on.get(name) == machine, (
                f"{name} runs on {machine} without being placed there"
            )
            assert name in self._told_to_stop or not server.stopping, f"{name} was stopped with no record"
            assert name not in self.ended or self.ended[name].state is State.LOST, (
                f"{name} runs after its end"
            )

    def _check_start(self, old: Start | None, new: Start) -> None:
        assert new.name not in self.ended, f"{new.name} came back from its end"
        assert not old or _ORDER.index(new.state) >= _ORDER.index(old.state), f"{new.name} went backwards"
        if new.state is State.QUEUED:
            return
        assert self._placed_on.setdefault(new.name, new.machine) == new.machine, (
            f"{new.name} moved once placed"
        )
        pin = new.name, new.attempt, new.machine, new.incarnation
        assert pin in self._pins, f"{new.name} was placed without a pin"
        if new.state is State.RUNNING:
            assert new.name in self.agents[new.machine].launches, (
                f"{new.name} is running but was never launched"
            )
        if new.state is State.STOPPING:
            self._told_to_stop.add(new.name)

    def _check_end(self, start: Start) -> None:
        assert start.name not in self.ended, f"{start.name} ended twice"
        assert start.reason or start.state is State.STOPPED, f"{start.name} is {start.state} with no reason"
        if start.state is State.FAILED and start.placed_at:
            assert start.machine in self.harmed, f"{start.name} failed with no cause: {start.reason}"
        self.ended[start.name] = start
        if start.state is State.LOST:
            self._told_to_stop.add(start.name)
        if start.machine:
            self.check_servers(start.machine)
