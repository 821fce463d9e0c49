"""Looks after one launched server: its readiness, its health, and its end."""

import asyncio
import logging
import os
import subprocess
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

from msgspec import json

from weightline.agent.launcher import processes
from weightline.agent.launcher.exit_reasons import (
    KEEPER_KILLED,
    TOLD_TO_STOP,
    describe_exit,
    exit_reason,
    write_back_failed,
)
from weightline.agent.launcher.keeper_handle import Keeper
from weightline.agent.launcher.launch_records import DAEMON
from weightline.agent.launcher.launch_specs import CleanUp, Launched
from weightline.agent.launcher.ports import ServerNetwork
from weightline.agent.launcher.probes import PROBE_TIMEOUT_S, Failure, Probe
from weightline.agent.launcher.server_logs import ServerLogs
from weightline.common.threads import in_thread
from weightline.policy.agent import events
from weightline.records.reasons import Code, Reason, WeightlineError

log = logging.getLogger(__name__)

READY_POLL_S = 0.025
HEALTH_PERIOD_S = 2.0
EXPLAIN_AFTER_S = 5.0
"""A wait that is normal at first, such as a server's loading, gets a reason after this long."""
FIRST_PROBE_S = 0.5
_FEWEST_FAILURES = 3
_DISK_WAIT_S = 5.0
_COMMAND_TIMEOUT_S = 60.0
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
    ) -> None:
        self._keeper = keeper
        self._launched = launched
        self._id = launched.start.name
        self._root = root
        self._logs = logs
        self._emit = emit
        port = launched.port if launched.listens else None
        self._probe = Probe(host, port, launched.ready_http) if port else None
        self._has_listened = self._unhealthy = keeper.notes.unhealthy
        self._said_ready = asyncio.Event()
        self._ending = asyncio.Event()
        self._news = asyncio.Event()
        self._has_ended = self._said_reads_wait = False
        self._trouble: Reason | None = _UNHEALTHY_BEFORE if self._unhealthy else None
        self._stop_reason = json.decode(noted, type=Reason) if (noted := keeper.notes.stop_reason) else None

    @property
    def trouble(self) -> Reason | None:
        """Why the server is not ready or healthy, if it is not.

        An adopted server that was unhealthy stays so until a probe succeeds.
        """
        return self._stop_reason or self._trouble

    @property
    def _is_held(self) -> bool:
        return bool(self._keeper.notes.reads_wait) and self._keeper.notes.unconfirmed is not False

    async def first_probe(self) -> None:
        """An adopted server may have hung while no agent ran, so it counts as healthy only if it answers."""
        if self._keeper.notes.has_served and not self._trouble:
            failure: Failure | None = Failure("it has not answered since its agent restarted")
            with suppress(TimeoutError):
                async with asyncio.timeout(FIRST_PROBE_S):
                    failure = await self._check()
            self._trouble = failure and _unhealthy(failure)

    def note_unconfirmed(self, unconfirmed: bool) -> None:
        if self._launched.holds_reads and not unconfirmed:
            with suppress(OSError):
                self._keeper.ask(unconfirmed=False)
                self._keeper.read()
        else:
            self._keeper.tell_next_agent(unconfirmed=unconfirmed)

    def stop(self, reason: Reason | None = None) -> None:
        """A `reason` fails the start, even if this agent does not live to say so."""
        if reason:
            self._keeper.tell_next_agent(stop_reason=json.encode(reason))
        self._trouble = None
        self._ending.set()
        self._keeper.stop()

    def kill(self) -> None:
        if not self._has_ended:
            log.warning("killing %s, which has no more time to exit", self._id)
            self._keeper.kill()

    async def set_mounted(self, name: str, folder: str, wanted: bool) -> None:
        """Returns once the server has this copy, or no process of it has. Raises WeightlineError."""
        if not self._launched.follows_notes or self._launched.clean_up:
            message = "its server was launched in a way that lets it take no further copy; replace it"
            raise WeightlineError(Code.BAD_REQUEST, message, "cannot_attach")
        if not self._has_ended:
            self._keeper.read()
            serial = self._keeper.notes.requests.get(name, (0,))[0] + 1
            self._keeper.ask(requests={name: (serial, folder, wanted)})
        while not self._has_ended:
            answered, failure = self._keeper.notes.answers.get(name, (0, None))
            if answered >= serial:
                if answered > serial and self._keeper.notes.requests[name][2] != wanted:
                    failure = "a later request has undone it"
                if failure:
                    verb = "mount" if wanted else "unmount"
                    raise WeightlineError(
                        Code.DISK_ERROR, f"cannot {verb} {folder} for the server: {failure}"
                    )
                return
            self._news.clear()
            await self._news.wait()
        if wanted:
            raise WeightlineError(Code.SERVER_EXITED, "its server has ended")

    async def run(self) -> Reason:
        """Returns how the server ended, once nothing of it is left."""
        if self._launched.follows_notes and (
            self._keeper.notes.requests or self._keeper.notes.unconfirmed is False
        ):
            self._keeper.ask()  # An earlier agent may have died between a note and its signal.
        if self._stop_reason:
            self._emit(events.ServerTrouble(self._id, self._stop_reason, fatal=True))
        async with asyncio.TaskGroup() as tasks:
            watching = tasks.create_task(self._watch())
            explaining = tasks.create_task(self._explain_ending(watching))
            await self._keeper.follow(self._read_notes)
            self._ending.set()
            watching.cancel()
            reason = self._exit_reason()
            if reason is KEEPER_KILLED:
                await processes.kill_strays(self._root, self._id, self._keeper.own_session())
            explaining.cancel()
        self._has_ended = True
        self._news.set()
        if self._launched.clean_up:
            await clean_up(self._launched.clean_up, self._logs.files(self._id), self._report)
        return reason

    def _read_notes(self) -> None:
        notes = self._keeper.notes
        self._news.set()
        if self._is_held and not self._said_reads_wait:
            self._said_reads_wait = True
            self._emit(events.ReadsWaiting(self._id))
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
        if is_new:
            await self._await_ready()
            log.info("%s is ready", self._id)
            self._keeper.tell_next_agent(has_served=True)
            self._report(None)
        else:
            self._report_health(await self._check())
        unchecked = is_new and self._probe is not None
        self._emit(events.ServerReady(self._id, unchecked))
        await self._check_health(unchecked)

    async def _await_ready(self) -> None:
        launched = self._launched
        patience_s = min(EXPLAIN_AFTER_S, launched.ready_timeout_s / 2)
        began = time.monotonic()
        if launched.ready_on_stdout or not self._probe:
            while not await self._has_said_ready(patience_s):
                what = "printed its ready line" if launched.ready_on_stdout else "begun to run"
                self._report(Reason(Code.NOT_READY, f"the server has not {what} yet", "loading"))
        while failure := await self._check():
            waited_s = time.monotonic() - began
            if waited_s >= patience_s:
                cause = "loading" if failure.absent else "probe_failed"
                self._report(Reason(Code.NOT_READY, failure.message, cause))
            await asyncio.sleep(min(READY_POLL_S, max(0.005, waited_s / 20)))

    async def _has_said_ready(self, timeout_s: float) -> bool:
        with suppress(TimeoutError):
            async with asyncio.timeout(timeout_s):
                return await self._said_ready.wait()
        return False

    async def _check(self) -> Failure | None:
        launched = self._launched
        while self._probe:
            # What a daemon runs is no descendant.
            try:
                failure = await self._probe.check(None if launched.clean_up else self._keeper.session)
            except OSError as error:
                log.warning("cannot probe %s: %s", self._id, error)
                await asyncio.sleep(HEALTH_PERIOD_S)
                continue
            absent = failure is not None and failure.absent
            self._has_listened |= failure is None
            # A runtime that is ready by its output makes no promise about when it listens.
            return None if absent and launched.ready_on_stdout and not self._has_listened else failure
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
            if failure is None or self._is_held:
                failures, failing_s = 0, 0.0
                continue
            # A pause of the whole machine is not the server's failure.
            failing_s += min(time.monotonic() - began, HEALTH_PERIOD_S + PROBE_TIMEOUT_S) if failures else 0
            failures += 1
            if failures >= _FEWEST_FAILURES and failing_s >= self._launched.unhealthy_timeout_s:
                message = f"the server was stopped after {failing_s:.0f} s of failed health checks"
                reason = Reason(Code.NOT_READY, f"{message}: {failure.message}", "unhealthy")
                return self._emit(events.ServerTrouble(self._id, reason, fatal=True))
        return None

    async def _explain_ending(self, watching: asyncio.Task[None]) -> None:
        """Says why a server that is ending still holds its GPUs."""
        await self._ending.wait()
        watching.cancel()
        began = time.monotonic()
        while True:
            await asyncio.sleep(1)
            notes = self._keeper.notes
            killed_after_s = 0 if notes.killed else self._launched.stop_grace_s
            if time.monotonic() - began > killed_after_s + EXPLAIN_AFTER_S:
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


async def clean_up(commands: CleanUp, files: str, report: Callable[[Reason], None]) -> None:
    """Returns once a daemon runs nothing for the start that has these files."""
    delay_s = 0.1
    while problem := await in_thread("clean-up", _stop_and_check, commands):
        report(daemon_not_stopped(problem))
        await asyncio.sleep(delay_s)
        delay_s = min(2 * delay_s, EXPLAIN_AFTER_S)
    # If the note stays, the next agent only asks the daemon once more.
    with suppress(OSError):
        async with asyncio.timeout(_DISK_WAIT_S):
            await in_thread("logs", os.unlink, files + DAEMON)


def daemon_not_stopped(problem: str) -> Reason:
    message = f"what a daemon runs for it may still be running, so its GPUs stay booked: {problem}"
    return Reason(Code.STALLED, message, "daemon_not_stopped")


def _unhealthy(failure: Failure) -> Reason:
    return Reason(Code.NOT_READY, f"its health check fails: {failure.message}", "unhealthy")


def _stop_and_check(commands: CleanUp) -> str | None:
    """Runs a daemon's stop and check commands. Returns the problem, or None once nothing is left."""
    problem = _run(commands.stop, commands.environment, must_be_silent=False)
    return _run(commands.check, commands.environment, must_be_silent=True) if commands.check else problem


def _run(command: list[str], environment: dict[str, str], must_be_silent: bool) -> str | None:
    try:
        done = subprocess.run(
            command,
            env=environment,
            cwd="/",
            stdin=subprocess.DEVNULL,
            capture_output=True,
            timeout=_COMMAND_TIMEOUT_S,
        )
    except (OSError, ValueError, subprocess.TimeoutExpired) as error:
        return f"{command[0]} failed: {error}"
    if done.returncode or (must_be_silent and done.stdout.strip()):
        said = " ".join((done.stdout + done.stderr).decode(errors="replace").split())[-300:]
        return f"{command[0]} exited with status {done.returncode}" + (f" and said {said!r}" if said else "")
    return None
