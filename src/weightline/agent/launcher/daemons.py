"""Ends what a daemon runs for a server whose own processes have gone."""

import asyncio
import os
import subprocess
import time
from collections.abc import Callable
from contextlib import suppress

from msgspec.structs import replace

from weightline.agent.launcher.keeper_record import Notes
from weightline.agent.launcher.launch_records import DAEMON
from weightline.agent.launcher.launch_specs import INHERITED, CleanUp, Launched, clean_up_of
from weightline.agent.launcher.placeholders import PLACEHOLDER, fill
from weightline.agent.launcher.runtimes import Runtime
from weightline.common.threads import in_thread
from weightline.records.reasons import Code, Reason
from weightline.records.starts import Start

_EXPLAIN_AFTER_S = 1.0
_LONGEST_PAUSE_S = _DISK_WAIT_S = 5.0
_COMMAND_TIMEOUT_S = 60.0

RuntimeOf = Callable[[Start], Runtime | None]
"""As the runtimes file has it now."""


async def clean_up(
    launched: Launched,
    notes: Notes,
    runtime_of: RuntimeOf,
    files: str,
    report: Callable[[Reason], None],
    patience_s: float = 0.0,
) -> None:
    """Returns once no daemon runs anything for the start that has these files."""
    if not launched.clean_up:
        return
    silent_until = time.monotonic() + patience_s
    delay_s, slow = 0.1, daemon_not_stopped("its client has ended, and the daemon has yet to answer")
    explaining = asyncio.get_running_loop().call_later(patience_s + _EXPLAIN_AFTER_S, report, slow)
    try:
        while not notes.never_ran:
            problem, is_listed = await in_thread("clean-up", _stop_and_check, launched.clean_up)
            if problem and (
                corrected := _corrected(launched, runtime_of(launched.start), notes.has_served or is_listed)
            ):
                problem, _ = await in_thread("clean-up", _stop_and_check, corrected)
            if not problem:
                break
            if time.monotonic() >= silent_until:
                explaining.cancel()
                report(daemon_not_stopped(problem))
            await asyncio.sleep(delay_s)
            delay_s = min(2 * delay_s, _LONGEST_PAUSE_S)
    finally:
        explaining.cancel()
    # If the note stays, the next agent only asks the daemon once more.
    with suppress(OSError):
        async with asyncio.timeout(_DISK_WAIT_S):
            await in_thread("logs", os.unlink, files + DAEMON)


def daemon_not_stopped(problem: str) -> Reason:
    message = f"what a daemon runs for it may still be running, so its GPUs stay booked: {problem}"
    return Reason(Code.STALLED, message, "daemon_not_stopped")


def _corrected(launched: Launched, runtime: Runtime | None, has_run: bool) -> CleanUp | None:
    """The runtime's present commands, if they differ from those of the launch.

    One that launches otherwise by now may ask another daemon, which cannot speak for a container that ran.
    """
    if not (runtime and runtime.daemon and (before := launched.clean_up)):
        return None
    if has_run and runtime.digest != launched.runtime_digest:
        return None
    defaults = {key: str(value) for key, value in runtime.params.items()}
    values = defaults | {"start_id": launched.start.replica_id} | before.values
    words = *runtime.daemon.stop, *(runtime.daemon.check or ())
    if {name for word in words for name in PLACEHOLDER.findall(str(word))} & runtime.placeholders - {*values}:
        return None
    environment = before.environment
    if runtime.digest != launched.runtime_digest:
        environment = {key: value for key, value in environment.items() if key.startswith("WEIGHTLINE_")}
        environment |= {key: os.environ[key] for key in INHERITED if key in os.environ}
        environment |= {key: fill(value, values) for key, value in runtime.env.items()}
    now = clean_up_of(runtime.daemon, environment, values)
    return None if replace(now, values=before.values) == before else now


def _stop_and_check(commands: CleanUp) -> tuple[str | None, bool]:
    """Returns the problem, or None once nothing is left, and whether the daemon has listed something."""
    stopped = _run(commands.stop, commands.environment, must_be_silent=False)
    return _run(commands.check, commands.environment, must_be_silent=True) if commands.check else stopped


def _run(command: list[str], environment: dict[str, str], must_be_silent: bool) -> tuple[str | None, bool]:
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
        return f"{command[0]} failed: {error}", False
    if done.returncode or (must_be_silent and done.stdout.strip()):
        said = " ".join((done.stdout + done.stderr).decode(errors="replace").split())[-300:]
        ending = f" and said {said!r}" if said else ""
        return f"{command[0]} exited with status {done.returncode}{ending}", not done.returncode
    return None, False
