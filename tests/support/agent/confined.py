"""Runtimes for the launcher's tests, and a confined shell that needs no agent."""

import json
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from pathlib import Path

import pytest

from tests.support.agent.launcher import kill_servers, launcher
from tests.support.agent.loop_disk import can_mount

NOBODY = 65534
needs_root = pytest.mark.skipif(not can_mount(), reason="it needs root")
either_user = pytest.mark.parametrize("user", [0, NOBODY])
# A fresh process, as a keeper is: one with threads, which gRPC starts even in a fork, gets no user namespace.
_SERVER = """
import json, os, sys, warnings
from weightline.agent.launcher import confinement, mounting
from weightline.agent.launcher.keeper_record import Exposure
home, user, script, exposure = sys.argv[1:]
if int(user) != os.geteuid():
    os.setgid(int(user))
    os.setuid(int(user))
    confinement.prctl(4, 1)  # PR_SET_DUMPABLE: as if it had been started as that user.
os.umask(0o077)
confinement.begin_pid_namespace()
if child := os.fork():
    sys.exit(os.waitstatus_to_exitcode(os.waitpid(child, 0)[1]))
mounting.begin_mounts()
environment = (fields := json.loads(exposure)).pop("environment", {})
confinement.confine(Exposure(**fields), environment)
if os.path.isdir(home):
    os.chdir(home)
os.execv("/bin/sh", ["sh", "-c", script])
"""


def shell(script: str, *arguments: object, **settings: object) -> dict[str, object]:
    command = ["sh", "-c", f"{script}; echo ready; exec sleep 600", *map(str, arguments)]
    return {"command": command, "ready": {"stdout": "ready"}, **settings}


def write(path: Path, text: str) -> Path:
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_text(text)
    path.chmod(0o755 if text.startswith("#!") else 0o644)
    return path


async def output_of(home: Path, runtime: dict[str, object], **spec: object) -> str:
    async with launcher(home, {"r": runtime}) as agent:
        return (await agent.output(await agent.run("r", **spec))).removesuffix("ready\n")


@pytest.fixture
def home() -> Iterator[Path]:
    with tempfile.TemporaryDirectory() as name:
        home = Path(name)
        home.chmod(0o755)
        for path in ("disk/store/mine/w", "disk/store/other/w", "etc/key", "etc/public"):
            (home / path).parent.mkdir(parents=True, exist_ok=True)
            (home / path).write_text("secret\n" if "other" in path or "key" in path else "open\n")
        yield home
        kill_servers(home)


def server_command(home: Path, user: int, script: str, /, **exposure: object) -> list[str]:
    """By default it is shown all of `home` but the store and etc/key. No keeper looks after its root."""
    fields = {
        "store": f"{home}/store",
        "own": [],
        "secrets": [f"{home}/etc/key"],
        "binds": [((f"{home}/store/mine",), "/dev/shm/weightline/models/mine", False)],
        "scratch_bytes": 1_000_000,
        "named": [],
        "expose": [str(home)],
        "has_daemon": False,
    }
    return [sys.executable, "-c", _SERVER, str(home), str(user), script, json.dumps(fields | exposure)]


def confined(
    home: Path, user: int, script: str, mounts: str = "true", /, **exposure: object
) -> subprocess.Popen[str]:
    """The store is a bind mount of a folder on a disk, in a mount namespace of this test's."""
    set_up = f'cd "$3"; mkdir store; mount --bind disk/store store; {mounts}; exec "$0" "$@"'
    command = ["unshare", "--mount", "sh", "-ec", set_up, *server_command(home, user, script, **exposure)]
    return subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
