"""Finding keepers and servers in /proc. The process table, not the disk, says what is running."""

import asyncio
import os
import signal
import time
from collections.abc import Iterator
from contextlib import suppress
from hashlib import sha256
from pathlib import Path
from typing import NamedTuple

from weightline.agent.launcher.keeper_record import DIR_VARIABLE, LaunchSpec, read_record
from weightline.agent.launcher.launch_records import DAEMON, announced
from weightline.agent.launcher.mount_table import place_of
from weightline.common.threads import in_thread
from weightline.net.pki.identity import Credentials
from weightline.policy.agent import layout
from weightline.records.reasons import Code, WeightlineError

START_VARIABLE = "WEIGHTLINE_START_ID"
GPUS_VARIABLE = "WEIGHTLINE_GPUS"
"""A server's GPUs as the machine calls them. One of 0.9.0 has those names in CUDA_VISIBLE_DEVICES."""
MEMBER_VARIABLE = "WEIGHTLINE_MEMBER_ID"
"""The id of a member, whose START_VARIABLE is its replica's, or of a prestarted process, which has none."""
RECORD_VARIABLE = "WEIGHTLINE_CHARTER_FD"
"""Tells a keeper the descriptor of its record."""
OWNER_VARIABLE = "WEIGHTLINE_AGENT_HOME"
"""The `owner_of` the agent that started a keeper. Keepers before release 0.6.0 lack it."""
_DYING_S = 2.0
"""A keeper that is being killed loses its environment before its lock."""


class Survivors(NamedTuple):
    """What earlier agents on a directory left running."""

    keepers: dict[int, tuple[int, str]]
    """By session: a process of each keeper, and the number of its memory file."""
    starts: dict[str, str]
    """Every start with a process that still has its environment, and its GPUs."""
    outdated: list[int]
    """The processes of keepers from before release 0.6.0."""


def owner_of(credentials: str) -> str:
    """A digest of an agent's key, which a clone shares, and where that lies, which it does not."""
    place = place_of(os.path.realpath(credentials)) or credentials
    try:
        key = Credentials(credentials).key.read_bytes()
    except OSError:
        key = os.fsencode(place)
    return f"{sha256(key).hexdigest()[:16]} {place}"


def survivors(root: Path, owner: str | None = None) -> Survivors:
    found = Survivors({}, {}, [])
    for pid in pids():
        if not (environment := _environment(pid, root)) or _is_neighbours(pid, root, owner):
            continue
        if start_id := _start_in(environment):
            found.starts[start_id] = environment.get(
                GPUS_VARIABLE, environment.get("CUDA_VISIBLE_DEVICES", "")
            )
        elif RECORD_VARIABLE in environment:
            if OWNER_VARIABLE not in environment:
                found.outdated.append(pid)
            with suppress(ProcessLookupError):
                if (session := os.getsid(pid)) == pid or session not in found.keepers:
                    found.keepers[session] = pid, environment[RECORD_VARIABLE]
    return found


def has_servers(root: Path) -> bool:
    """Whether any start still runs from this store. One of the `pin` runtime is only an entry in a book."""
    found = survivors(root)
    for pid, number in found.keepers.values():
        with suppress(OSError), open(f"/proc/{pid}/fd/{number}", "rb") as file:
            content, notes = read_record(file.fileno())
            if isinstance(content, LaunchSpec) or any(entry and entry[1] for entry in notes.pins.values()):
                return True
    daemons = (root / layout.LOGS).glob(f"*{DAEMON}")
    return bool(found.starts or announced(str(root), set()) or any(daemons))


def paused_by(pid: int) -> list[int]:
    """If this is a keeper, the processes that it holds still until their disk has been read."""
    number = _read_proc(pid, "environ").partition(f"{RECORD_VARIABLE}=".encode())[2].partition(b"\0")[0]
    with suppress(OSError, ValueError), open(f"/proc/{pid}/fd/{int(number)}", "rb") as file:
        if (notes := read_record(file.fileno())[1]).is_paused and notes.parent:
            return [*descendants(notes.parent)]
    return []


def refuse_outdated(root: Path, found: Survivors) -> None:
    if found.outdated:
        raise WeightlineError(
            Code.BAD_CONFIG,
            f"a server that a release before 0.6.0 launched still runs from {root}, under process "
            f"{found.outdated[0]}, and this agent cannot look after it; run release 0.6.0 here until "
            "`weightline drain` has emptied the machine, or end that process",
        )


def refuse_unseen(root: Path, adopted: set[int]) -> None:
    """Raises WeightlineError if a server runs from this store under any keeper but these."""
    give_up_at = time.monotonic() + _DYING_S
    while keeper := announced(str(root), adopted):
        if time.monotonic() >= give_up_at:
            raise WeightlineError(
                Code.BAD_CONFIG,
                f"servers still run from {root}, as under process {keeper}, and this agent cannot see them, "
                "so it would give their GPUs away; start it with the last agent's user, group and "
                "privileges, and run `weightline drain` before changing those",
            )
        time.sleep(0.05)


async def kill_strays(root: Path, start_id: str, session: int | None = None) -> None:
    """For a keeper that was killed outside a PID namespace. Returns once nothing of that start is left."""

    def is_stray(pid: int) -> bool:
        # The session finds workers that have overwritten their environment, as vLLM's do.
        if pid == session or (its_session := session_of(pid)) is None:
            return False
        return its_session == session or (
            _start_in(_environment(pid, root)) == start_id and not _is_neighbours(pid, root, None)
        )

    def kill() -> bool:
        strays = list(filter(is_stray, pids()))
        for pid in strays:
            with suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL)
        return bool(strays)

    delay_s = 0.05
    while await in_thread("kill", kill):
        await asyncio.sleep(delay_s)
        delay_s = min(2 * delay_s, 2.0)


def descendants(pid: int) -> Iterator[int]:
    """A process's descendants, parents first."""
    family = [pid]
    for member in family:
        with suppress(FileNotFoundError, ProcessLookupError):
            for thread in os.listdir(f"/proc/{member}/task"):
                children = list(map(int, _read_proc(member, f"task/{thread}/children").split()))
                family += children
                yield from children


def pids() -> Iterator[int]:
    return map(int, filter(str.isdigit, os.listdir("/proc")))


def user_of(pid: int) -> int | None:
    """The user in whose name a process opens files and sockets."""
    ids = _status(pid, b"Uid")
    return ids[3] if ids else None


def is_paused(pid: int) -> bool:
    return _read_proc(pid, "stat").rpartition(b") ")[2].startswith((b"T", b"t"))


def processor_seconds(pid: int) -> float:
    try:
        return time.clock_gettime(~pid << 3 | 2)  # As `clock_getcpuclockid` numbers a process's clock.
    except OSError:
        return 0.0


def _is_neighbours(pid: int, root: Path, owner: str | None) -> bool:
    """Whether a process that names this store's path is another agent's, as one in a container may be.

    Its keeper decides, or else its eldest ancestor with that name. What cannot be told is this agent's.
    """
    eldest = _eldest(pid, root)
    # An ancestor that ends during a look cuts it short, so it takes two that agree.
    while eldest != (again := _eldest(pid, root)):
        eldest = again
    try:
        if place_of(str(root), eldest) in (None, place_of(str(root))):
            return False
    except OSError:
        return False
    # It may still be this agent's, if another disk has been mounted where only the agent sees it.
    if its_owner := _environment(eldest, root).get(OWNER_VARIABLE):
        (its_key, _, its_place), (key, _, place) = its_owner.partition(" "), (owner or "").partition(" ")
        if its_place == place or its_key != key:
            return its_place != place
    # With one key, path and PID namespace, the controllers too take two agents for one that has restarted.
    return len(_status(eldest, b"NSpid")) > len(_status("self", b"NSpid"))


def _eldest(pid: int, root: Path) -> int:
    eldest = pid
    while pid := next(iter(_status(pid, b"PPid")), 0):
        eldest = pid if _environment(pid, root) else eldest
    return eldest


def _status(pid: int | str, field: bytes) -> list[int]:
    line = _read_proc(pid, "status").partition(b"\n%s:" % field)[2].partition(b"\n")[0]
    return list(map(int, line.split()))


def _read_proc(pid: int | str, name: str) -> bytes:
    try:
        with open(f"/proc/{pid}/{name}", "rb", buffering=0) as file:
            return file.read()
    except OSError:
        return b""


def session_of(pid: int) -> int | None:
    """A process's session, or None if it has ended. A zombie has not, as long as it has other threads."""
    fields = _read_proc(pid, "stat").rpartition(b")")[2].split()
    return None if not fields or (fields[0] in b"ZX" and int(fields[17]) <= 1) else int(fields[3])


def _start_in(environment: dict[str, str]) -> str | None:
    return environment.get(MEMBER_VARIABLE) or environment.get(START_VARIABLE)


def _environment(pid: int, root: Path) -> dict[str, str]:
    """A process's environment, or nothing unless an agent whose store has this path started it."""
    block = _read_proc(pid, "environ")
    if os.fsencode(f"\0{DIR_VARIABLE}={root}\0") not in b"\0" + block:
        return {}
    return dict(os.fsdecode(entry).partition("=")[::2] for entry in block.split(b"\0"))
