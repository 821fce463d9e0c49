"""Plays a workload's `attach` events in one simulated site, and each agent's part in them and in reloads."""

from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass
from itertools import count

from msgspec.structs import replace

from weightline.lab.simulator.clock import VirtualClock
from weightline.lab.simulator.machine import SimulatedMachine
from weightline.lab.workloads.model import AttachEvent
from weightline.lab.workloads.summary import Sample
from weightline.records.attachments import Attachment, Binding, Stage, Target
from weightline.records.catalog import Change, Deletion
from weightline.records.commands import Attach, Command, Detach, Outcome
from weightline.records.loads import MAIN, Goal, Load, Step, Wanted
from weightline.records.reasons import Reason

HOOK_S = 0.04
"""Commits, messages and the hook's process, as `bench` measures them."""


@dataclass(eq=False)
class _Load:
    machine: SimulatedMachine
    attachment: str
    shown: Load
    goal: Goal
    read_at: float = 0.0


@dataclass
class _Request:
    event: AttachEvent
    detach: Detach
    fetched_at: float | None = None


class Attaching:
    def __init__(
        self,
        clock: VirtualClock,
        machines: dict[str, SimulatedMachine],
        submit: Callable[[Command], Outcome],
        on_news: Callable[[SimulatedMachine], None],
        on_end: Callable[[AttachEvent, Sample | None], None],
    ) -> None:
        """`on_end` gets no sample if the replica has gone first."""
        self._clock, self._machines = clock, machines
        self._submit, self._on_news, self._on_end = submit, on_news, on_end
        self._numbers = count()
        self._requests: dict[str, _Request] = {}
        self._loads: dict[str, dict[str, _Load]] = {}
        """By server and binding."""

    def request(self, event: AttachEvent, replica: str) -> bool:
        target, alias = Target(replica, is_start=True), f"a{next(self._numbers)}"
        if self._submit(Attach(target, alias, event.version)).refusal:
            return False
        self._requests[target.attachment(alias)] = _Request(event, Detach(target, alias))
        return True

    def loads_of(self, server: str) -> tuple[Load, ...]:
        return tuple([load.shown for load in self._loads[server].values()]) if server in self._loads else ()

    def obey(self, change: Change) -> None:
        if isinstance(change, Binding):
            for rank, server in enumerate(change.servers):
                machine = self._machines[change.machines[rank]]
                self._order(server, change.name, change.order(rank), machine, change.attachment)
            if change.attachment in self._requests and (change.stage is Stage.ATTACHED or change.has_failed):
                self._answer(self._requests.pop(change.attachment), not change.has_failed)
        elif isinstance(change, Deletion) and change.kind is Binding:
            for loads in self._loads.values():
                loads.pop(change.name, None)
        elif isinstance(change, Deletion) and change.kind is Attachment and change.name in self._requests:
            self._on_end(self._requests.pop(change.name).event, None)

    def copies_changed(self, server: str, failures: dict[str, Reason]) -> None:
        for load in self._loads.get(server, {}).values():
            if load.shown.step is Step.WAITING and load.shown.version in failures:
                self._release(load, failures[load.shown.version])
            elif load.shown.step is Step.WAITING:
                self._advance(load, is_warm=False)
                if request := self._requests.get(load.attachment):
                    request.fetched_at = self._clock.now

    def server_ended(self, server: str) -> None:
        for load in self._loads.pop(server, {}).values():
            self._release(load)

    def reload(self, server: str, wanted: Wanted | None, machine: SimulatedMachine) -> None:
        loads = self._loads.get(server, {})
        if MAIN in loads and not (wanted and wanted.key == loads[MAIN].shown.key):
            self._release(loads.pop(MAIN))
        if wanted:
            self._order(server, MAIN, wanted, machine)

    def reloaded(self, server: str) -> str | None:
        """The copy that it has just taken in place of its start's."""
        load = self._loads[server].get(MAIN) if server in self._loads else None
        return load.shown.version if load and load.shown.step is Step.LOADED else None

    def _order(
        self, server: str, key: str, wanted: Wanted, machine: SimulatedMachine, attachment: str = ""
    ) -> None:
        loads = self._loads.setdefault(server, {})
        if key not in loads:
            machine.awaited[wanted.version] += 1
            loads[key] = _Load(machine, attachment, Load(*wanted.key, Step.WAITING), wanted.goal)
        loads[key].goal = wanted.goal
        self._advance(loads[key], is_warm=True)
        self._on_news(machine)

    def _advance(self, load: _Load, is_warm: bool) -> None:
        machine, version = load.machine, load.shown.version
        if load.goal is Goal.GONE:
            self._release(load)
        if load.shown.step is Step.WAITING and machine.is_online and machine.store.listed(version):
            machine.awaited -= Counter((version,))
            load.read_at = machine.pin(version, is_warm)
            self._show(load, Step.STAGED)
        if load.shown.step is Step.STAGED and load.goal is Goal.LOADED:
            self._show(load, Step.LOADING)
            self._clock.at(max(self._clock.now, load.read_at) + HOOK_S, self._show, load, Step.LOADED)

    def _release(self, load: _Load, reason: Reason | None = None) -> None:
        if load.shown.step is Step.WAITING:
            load.machine.awaited -= Counter((load.shown.version,))
        elif load.shown.step is not Step.GONE:
            load.machine.unpin(load.shown.version)
        self._show(load, Step.GONE, reason)

    def _show(self, load: _Load, step: Step, reason: Reason | None = None) -> None:
        if load.shown.step is not Step.GONE:
            load.shown = replace(load.shown, step=step, reason=reason)
            self._on_news(load.machine)

    def _answer(self, request: _Request, is_loaded: bool) -> None:
        event, now = request.event, self._clock.now
        fetch_wait_s = (request.fetched_at or event.at_s) - event.at_s
        wait_s = now - event.at_s if is_loaded else None
        self._on_end(
            event,
            Sample(event.version, event.at_s, wait_s, fetch_wait_s, fetch_wait_s > 0, label=event.label),
        )
        self._clock.at(now + event.hold_s * is_loaded, self._detach, request)

    def _detach(self, request: _Request) -> None:
        self._submit(request.detach)
