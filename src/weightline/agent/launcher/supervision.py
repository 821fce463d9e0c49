"""Looks after one launched server: its readiness, its health, and its end."""

import asyncio
import logging
import time
from collections.abc import Callable
from contextlib import suppress
from functools import lru_cache, partial
from io import FileIO
from pathlib import Path

from msgspec import json
from msgspec.structs import replace

from weightline.agent.launcher import processes
from weightline.agent.launcher.daemons import RuntimeOf, clean_up
from weightline.agent.launcher.exit_reasons import (
    KEEPER_KILLED,
    TOLD_TO_STOP,
    describe_exit,
    exit_reason,
    write_back_failed,
)
from weightline.agent.launcher.hooks import ON_LOAD
from weightline.agent.launcher.hub_cache import Entries
from weightline.agent.launcher.keeper_handle import Keeper
from weightline.agent.launcher.keeper_record import MODELS, Notes, Stage
from weightline.agent.launcher.launch_specs import Launched
from weightline.agent.launcher.ports import ServerNetwork
from weightline.agent.launcher.probes import PROBE_TIMEOUT_S, Failure, Probe
from weightline.agent.launcher.server_loads import FIRST_LOAD, ServerLoads
from weightline.agent.launcher.server_logs import ServerLogs
from weightline.agent.launcher.standstill import Standstill
from weightline.agent.launcher.view import STAGE
from weightline.common.threads import in_thread
from weightline.policy.agent import events, layout
from weightline.policy.agent.actions import MoveLoad, NoteWishes
from weightline.records.attachments import Attachment
from weightline.records.deployments import Wish
from weightline.records.loads import MAIN, LoadKey, Wanted
from weightline.records.manifests import Manifest
from weightline.records.reasons import Code, Reason
from weightline.records.starts import Role

log = logging.getLogger(__name__)

READY_POLL_S = 0.025
HEALTH_PERIOD_S = 2.0
EXPLAIN_AFTER_S = 5.0
"""A wait that is normal at first, such as a server's loading, gets a reason after this long."""
FIRST_PROBE_S = 0.5
_FEWEST_FAILURES = 3
_RESUME_EVERY_S = 5.0
_EXPLAIN_ENDING_AFTER_S = 1.0
_EXPLAIN_DEATH_AFTER_S = 0.2
"""For a deployment's replica, which stays among the endpoints until then. Most exits take less."""
STANDBY_EXIT_S = 10.0
"""So much longer may a killed standby take to go before it counts as stuck, and its GPUs cease to be free."""
_UNHEALTHY_BEFORE = Reason(Code.NOT_READY, "its health check failed before its agent restarted", "unhealthy")


class Supervisor:
    """Reports what becomes of one server, which this agent launched or adopted."""

    def __init__(
        self,
        keeper: Keeper,
        launched: Launched,
        root: Path,
        host: ServerNetwork,
        logs: ServerLogs,
        emit: Callable[[events.Event], None],
        hub_entries: Callable[[str], Entries],
    ) -> None:
        self._keeper = keeper
        self._launched = launched
        self._id = launched.start.name
        self._root = root
        self._logs = logs
        self._emit = emit
        self._host = host
        self.loads = ServerLoads(keeper, launched, root, emit, hub_entries)
        port = launched.port if launched.listens else None
        self._probe = Probe(host, port, launched.ready_http) if port else None
        self._unhealthy = keeper.notes.unhealthy
        self._standstill: Standstill | None = None
        if port and not (launched.ready_http or launched.clean_up):
            self._standstill = Standstill(port, keeper.session, launched.unhealthy_timeout_s, self._unhealthy)
        self._said_ready = asyncio.Event()
        self._ending = asyncio.Event()
        self._has_weights = asyncio.Event()
        self._has_ended = self._is_killed = False
        self.gives_way = False
        """It was killed as a standby, which says nothing against it."""
        self._freed: str | None = None
        self._held_for: object = None
        self._doubted: object = None
        self._has_ring = False
        self._trouble: Reason | None = _UNHEALTHY_BEFORE if self._unhealthy else None
        self._stop_reason = json.decode(noted, type=Reason) if (noted := keeper.notes.stop_reason) else None

    @property
    def trouble(self) -> Reason | None:
        """Why the server is not ready or healthy, if it is not.

        An adopted server that was unhealthy stays so until a probe succeeds.
        """
        return self._stop_reason or self._trouble

    @property
    def notes(self) -> Notes:
        return self._keeper.notes

    @property
    def awaits_launch(self) -> bool:
        return self._launched.prestarted_at is not None and not self._keeper.notes.launched

    @property
    def models_folder(self) -> str | None:
        """Where the agent can see the copies that are mounted for the server."""
        parent = self._keeper.notes.parent
        return f"/proc/{parent}/root{STAGE}{MODELS}" if parent else None

    async def first_probe(self) -> None:
        """An adopted server may have hung while no agent ran, so it counts as healthy only if it answers."""
        if self._keeper.notes.has_served and not self._trouble:
            failure: Failure | None = Failure("it has not answered since its agent restarted")
            with suppress(TimeoutError):
                async with asyncio.timeout(FIRST_PROBE_S):
                    failure = await self._check()
            self._trouble = failure and _unhealthy(failure)

    def note_unconfirmed(self, unconfirmed: bool) -> None:
        if self._launched.is_confined and not unconfirmed:
            with suppress(OSError):
                self._keeper.ask(unconfirmed=False)
                self._keeper.read()
        else:
            self._keeper.tell_next_agent(unconfirmed=unconfirmed)

    def note_wishes(self, order: NoteWishes) -> None:
        attached = {alias: each and json.encode(each) for alias, each in order.attached.items()}
        with suppress(OSError):  # The next agent then has an earlier revision, or none.
            self._keeper.add_notes(
                wish=json.encode(order.wish),
                attached=attached,
                is_draining=order.is_draining,
                role=json.encode(order.role),
            )
            self._keeper.read()
        self._keeper.sum_up()

    def with_wishes(self, adoption: events.Adoption) -> events.Adoption:
        notes = self._keeper.notes
        attached = tuple(json.decode(each, type=Attachment) for each in notes.attached.values())
        wish = json.decode(notes.wish, type=Wish | None)
        role = json.decode(notes.role, type=Role)
        return replace(adoption, wish=wish, attached=attached, is_draining=notes.is_draining, role=role)

    def pause(self, load: LoadKey | None) -> None:
        if self._launched.is_confined and not self._launched.clean_up:
            try:
                self._keeper.ask(pauses={load: True})
                self._keeper.read()
            except OSError:
                self._keeper.kill()

    def tie(self, load: LoadKey | None) -> tuple[FileIO, bytes] | None:
        try:
            return self._keeper.tie(load)
        except OSError:
            self.pause(load)
            return None

    def pause_if_untied(self) -> None:
        """For an adopted server. Without a tie, nothing shows that its pages are still locked."""
        notes = self._keeper.notes
        loaded = (key for key, request in notes.requests.items() if request["goal"] == Stage.LOADED)
        for load in (None, *loaded):
            if notes.is_unread(load) and load not in notes.ties:
                self.pause(load)

    def stop(self, reason: Reason | None = None) -> None:
        """A `reason` fails the start, even if this agent does not live to say so."""
        if reason:
            self._keeper.tell_next_agent(stop_reason=json.encode(reason))
        self._trouble = None
        self._ending.set()
        self._keeper.stop()

    def kill(self, is_standby: bool = False) -> None:
        if not self._has_ended:
            self.gives_way |= is_standby
            if not (self.awaits_launch or is_standby):
                log.warning("killing %s, which has no more time to exit", self._id)
            self._is_killed = True
            self._ending.set()
            self._keeper.kill()

    def abandon(self, reason: Reason) -> None:
        """Kills a prestarted process that cannot be launched."""
        self._stop_reason = reason
        self.kill()

    def launch(self, launched: Launched, manifest: Manifest, is_staged: bool, unconfirmed: bool) -> None:
        """Gives a prestarted process its weights."""
        self._launched = self.loads.launched = launched
        first = MoveLoad(self._id, Wanted(MAIN, launched.start.spec.copy, FIRST_LOAD), is_unwritten=is_staged)
        self.loads.move(first, manifest, launched=json.encode(launched), unconfirmed=unconfirmed)

    async def run(self, runtime_of: RuntimeOf) -> Reason:
        """Returns how the server ended, once nothing of it is left."""
        if self._launched.is_confined or self._keeper.notes.requests:
            self._keeper.ask()  # An earlier agent may have died between a note and its signal.
        if self._stop_reason:
            self._emit(events.ServerTrouble(self._id, self._stop_reason, fatal=True))
        async with asyncio.TaskGroup() as tasks:
            watching = tasks.create_task(self._watch())
            explaining = tasks.create_task(self._explain_ending(watching))
            timing = tasks.create_task(self.loads.watch(self._check_after_reload))
            resuming = tasks.create_task(self._keep_keeper_running())
            await self._keeper.follow(self._read_notes)
            self._ending.set()
            watching.cancel()
            timing.cancel()
            resuming.cancel()
            reason = self._exit_reason()
            if reason is KEEPER_KILLED:
                self._is_killed = True
                await processes.kill_strays(self._root, self._id, self._keeper.own_session())
            explaining.cancel()
        self._has_ended = True
        files, patience_s = self._logs.files(self._id), STANDBY_EXIT_S * self.gives_way
        await clean_up(self._launched, self._keeper.notes, runtime_of, files, self._report, patience_s)
        return (self.awaits_launch and self._stop_reason) or reason

    async def _keep_keeper_running(self) -> None:
        """A paused one would tell of no exit, run no hook and pass on no signal."""
        while True:
            await asyncio.sleep(_RESUME_EVERY_S)
            self._keeper.resume()

    def _read_notes(self) -> None:
        notes = self._keeper.notes
        if (notes.has_ring or not self._launched.notes_rings) and not self._has_ring:
            self._has_ring = True
            self._emit(events.RingMade(self._id))
        if notes.status is None and not (notes.killed or notes.stopped):
            self.loads.read_notes()
        held_for, before = notes.is_held and (notes.unconfirmed, *notes.unread), self._held_for
        self._held_for = held_for
        if held_for and held_for != before:
            self._emit(events.ReadsWaiting(self._id))
        if notes.freed and notes.freed != self._freed:
            self._freed = notes.freed
            self._emit(events.PrivateCopyFreed(self._id, notes.freed))
        if notes.doubted and notes.doubted != self._doubted:
            self._doubted = notes.doubted
            self._emit(events.CopyMissed(layout.version_in(notes.doubted[0])))
        if notes.view:
            _log_view(self._launched.start.spec.runtime, notes.view)
        if notes.serves:
            self._has_weights.set()
        if notes.ready:
            self._said_ready.set()
        if notes.status is not None or notes.killed:
            self._ending.set()

    def _report(self, reason: Reason | None) -> None:
        if reason != self._trouble:
            self._trouble = reason
            log.info("%s: %s", self._id, reason.message if reason else "its probe succeeds")
            self._emit(events.ServerTrouble(self._id, reason))

    def _report_health(self, failure: Failure | None) -> None:
        if self._unhealthy != (failure is not None):
            self._unhealthy = not self._unhealthy
            self._keeper.tell_next_agent(unhealthy=self._unhealthy)
        self._report(_unhealthy(failure) if failure else None)

    async def _watch(self) -> None:
        is_new = not self._keeper.notes.has_served
        if self.awaits_launch:
            await self._await_start_up()
        if is_new:
            if self._launched.prestarted_at is not None:
                await self._await_weights()
            await self._await_ready()
            log.info("%s is ready", self._id)
            self._keeper.tell_next_agent(has_served=True)
            self._report(None)
        else:
            self._report_health(await self._check())
        unchecked = is_new and self._probe is not None
        self._emit(events.ServerReady(self._id, unchecked))
        if (port := self._launched.port) and self._launched.hooks and not self._launched.listens:
            await self.loads.watch_for_late_port(partial(self._listens, Probe(self._host, port, None)))
        await self._check_health(unchecked)

    async def _listens(self, port: Probe) -> bool:
        with suppress(OSError):
            return not await port.check(self._keeper.session)
        return False

    async def _await_start_up(self) -> None:
        """It can take `on_load` once its port is open. For a command, its ready text also shows that."""
        launched = self._launched
        by_post = bool(launched.hooks and launched.hooks.hooks[ON_LOAD].http)
        port = Probe(self._host, launched.port, None) if launched.port else None
        by_output = not by_post and (launched.ready_on_stdout or launched.starts_up_on_stdout or not port)
        while True:
            took_s = time.monotonic() - (launched.prestarted_at or 0)
            if (by_output and self._keeper.notes.ready) or (port and await self._listens(port)):
                break
            if took_s >= launched.ready_timeout_s:
                message = f"the server had not started up within {launched.ready_timeout_s:g} s; see its logs"
                return self.abandon(Reason(Code.NOT_READY, message))
            await asyncio.sleep(min(READY_POLL_S, max(0.005, took_s / 20)))
        if (noted_s := self._keeper.notes.start_up_s) is None:
            self._keeper.tell_next_agent(start_up_s=took_s)
        return self._emit(events.Prestarted(self._id, round(noted_s or took_s, 3), launched.reading))

    async def _await_weights(self) -> None:
        loading = Reason(Code.NOT_READY, f"its {ON_LOAD} has not ended yet", "loading")
        patience_s = min(EXPLAIN_AFTER_S, self._launched.ready_timeout_s / 2)
        while not await _is_set(self._has_weights, patience_s):
            self._report(None if self.awaits_launch else loading)

    async def _check_after_reload(self) -> Failure | None:
        self._report_health(failure := await self._check())
        return failure

    async def _await_ready(self) -> None:
        launched = self._launched
        patience_s = min(EXPLAIN_AFTER_S, launched.ready_timeout_s / 2)
        began = time.monotonic()
        if launched.ready_on_stdout or not (self._probe or launched.starts_up_on_stdout):
            while not await _is_set(self._said_ready, patience_s):
                what = "printed its ready line" if launched.ready_on_stdout else "begun to run"
                self._report(Reason(Code.NOT_READY, f"the server has not {what} yet", "loading"))
        while failure := await self._ask():
            waited_s = time.monotonic() - began
            if waited_s >= patience_s:
                cause = "loading" if failure.absent else "probe_failed"
                self._report(Reason(Code.NOT_READY, failure.message, cause))
            await asyncio.sleep(min(READY_POLL_S, max(0.005, waited_s / 20)))

    async def _check(self) -> Failure | None:
        if (failure := await self._ask()) or not self._standstill:
            return failure
        return await in_thread("probe", self._standstill.check)

    async def _ask(self) -> Failure | None:
        launched = self._launched
        while self._probe:
            # What a daemon runs is no descendant.
            try:
                return await self._probe.check(None if launched.clean_up else self._keeper.session)
            except OSError as error:
                log.warning("cannot probe %s: %s", self._id, error)
                await asyncio.sleep(HEALTH_PERIOD_S)
        return None

    async def _check_health(self, unchecked: bool) -> None:
        failures, failing_s = 0, 0.0
        while self._probe:
            began = time.monotonic()
            await asyncio.sleep(HEALTH_PERIOD_S)
            self._report_health(failure := await self._check())
            if unchecked:
                unchecked = False
                self._emit(events.ServerChecked(self._id))
            if failure is None or self._keeper.notes.is_held or self.loads.is_reloading:
                failures, failing_s = 0, 0.0
                continue
            # A pause of the whole machine is not the server's failure.
            failing_s += min(time.monotonic() - began, HEALTH_PERIOD_S + PROBE_TIMEOUT_S) if failures else 0
            failures += 1
            patience_s = self._launched.ready_timeout_s if failure.may_be_waiting else 0.0
            if failures >= _FEWEST_FAILURES and failing_s >= max(
                self._launched.unhealthy_timeout_s, patience_s
            ):
                message = f"the server was stopped after {failing_s:.0f} s of failed health checks"
                reason = Reason(Code.NOT_READY, f"{message}: {failure.message}", "unhealthy")
                return self._emit(events.ServerTrouble(self._id, reason, fatal=True))
        return None

    async def _explain_ending(self, watching: asyncio.Task[None]) -> None:
        """Says why a server that is ending still holds its GPUs. Kills it if its keeper takes no notice."""
        await self._ending.wait()
        watching.cancel()
        began, unheeded_s = time.monotonic(), 0.0
        start, notes = self._launched.start, self._keeper.notes
        has_died = start.deployment and not (start.member or notes.stopped) and notes.status is not None
        wait_s = _EXPLAIN_DEATH_AFTER_S if has_died else _EXPLAIN_ENDING_AFTER_S
        while True:
            await asyncio.sleep(wait_s)
            wait_s = _EXPLAIN_ENDING_AFTER_S
            notes = self._keeper.notes
            is_killed = notes.killed or self._is_killed
            is_overdue = time.monotonic() - began > EXPLAIN_AFTER_S + (
                STANDBY_EXIT_S * self.gives_way if is_killed else self._launched.stop_grace_s
            )
            if not (is_killed or notes.stopped or notes.status is not None):
                unheeded_s += _EXPLAIN_ENDING_AFTER_S  # A pause of the whole machine does not count.
                began = time.monotonic()
                if unheeded_s > self._launched.stop_grace_s + _RESUME_EVERY_S:
                    self.kill()
            elif is_overdue:
                message = (
                    "a process of the server has outlived SIGKILL, so it is stuck in the kernel, as in a GPU "
                    "driver or on a dead mount; its GPUs stay booked until it ends or the machine restarts"
                )
                self._report(Reason(Code.STALLED, message, "unkillable"))
            elif notes.killed or notes.status is not None:
                ended = KEEPER_KILLED.message if notes.killed else describe_exit(notes.status or 0)
                message = f"{ended}; some of its processes have not ended yet"
                self._report(Reason(Code.SERVER_EXITED, message, "processes_remain"))

    def _exit_reason(self) -> Reason:
        notes = self._keeper.notes
        if notes.write_error:
            return write_back_failed(notes.write_error)
        if notes.killed or notes.status is None:
            return KEEPER_KILLED
        # If this agent asked for the stop, the state machine has a reason of its own.
        return (
            TOLD_TO_STOP
            if notes.stopped
            else exit_reason(notes.status, notes.output.decode(errors="replace"))
        )


@lru_cache(maxsize=256)
def _log_view(runtime: str | None, view: str) -> None:
    """Once for each runtime, and again if that changes."""
    log.info("servers of the runtime %s see %s", runtime or "that is the default", view)


async def _is_set(event: asyncio.Event, timeout_s: float) -> bool:
    with suppress(TimeoutError):
        async with asyncio.timeout(timeout_s):
            return await event.wait()
    return False


def _unhealthy(failure: Failure) -> Reason:
    return Reason(Code.NOT_READY, f"its health check fails: {failure.message}", "unhealthy")
