"""An agent leaves alone what another agent on the same kernel runs."""

import os
import subprocess
import sys
from contextlib import contextmanager
from pathlib import Path

import pytest

from tests.support.agent.confined import home, needs_root
from tests.support.agent.launcher import launcher, marked
from tests.support.paths import REPOSITORY
from weightline.agent.launcher import processes
from weightline.agent.launcher.keeper_record import DIR_VARIABLE
from weightline.records.reasons import WeightlineError

__all__ = ["home"]

AGENT = """
import asyncio, sys
from pathlib import Path
from tests.support.agent.launcher import launcher
async def main():
    server = {"command": ["sh", "-c", "setsid sleep 600 & echo ready; wait"], "ready": {"stdout": "ready"}}
    async with launcher(Path(sys.argv[1]), {"r": server}) as agent:
        print(await agent.run("r"), await agent.run("pin"), flush=True)
asyncio.run(main())
input()
"""


@pytest.fixture
def code(release: str | None, tmp_path: Path) -> Path:
    if not release:
        return REPOSITORY
    archive = subprocess.check_output(["git", "archive", release, "src", "tests/support"], cwd=REPOSITORY)
    subprocess.run(["tar", "-x"], input=archive, cwd=tmp_path, check=True)
    return tmp_path


@contextmanager
def contained_agent(code: Path, home: Path, mounts: str, own_pids: bool):
    """Leaves two starts running in a mount namespace, and gives their ids."""
    # An earlier release runs with its own tests/support, which has no folders.
    program = AGENT if code == REPOSITORY else AGENT.replace("support.agent.", "support.")
    unshare = ["unshare", "--mount", *(["--pid", "--fork", "--mount-proc"] if own_pids else [])]
    command = [*unshare, "sh", "-ec", f'{mounts}; exec "$@"', "sh", sys.executable, "-c", program, home]
    environment = os.environ | {"PYTHONPATH": str(code / "src")}
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with subprocess.Popen(command, cwd=code, env=environment, text=True, **pipes) as agent:
        starts = agent.stdout.readline().split()
        assert len(starts) == 2
        yield starts
        agent.communicate("\n")


@needs_root
@pytest.mark.parametrize(("own_pids", "release"), [(True, None), (False, None), (True, "0c1bacd")])
async def test_an_agent_neither_adopts_nor_kills_what_a_contained_one_runs(code, home, own_pids):
    with contained_agent(code, home, f"mount --bind {home}/disk {home}", own_pids) as (start, _):
        async with launcher(home, {}) as agent:
            assert agent.events[0].adopted == ()
            await processes.kill_strays(agent.root, start)
            assert len(marked(processes.START_VARIABLE, start)) == 2
            assert not processes.has_servers(agent.root)


@needs_root
@pytest.mark.parametrize("release", [None, "4b9c9a41"])
@pytest.mark.parametrize("store", ["the same", "made anew", "another disk"])
async def test_an_agent_in_new_mounts_adopts_its_own_servers(code, home, store):
    mounts = f"mkdir {home}/store; mount --bind {home}/disk {home}/store" if "disk" in store else "true"
    with contained_agent(code, home, f"rm -r {home}/disk/store; {mounts}", False) as starts:
        if store == "made anew":
            (home / "store").rename(home / "old")
        async with launcher(home, {}) as agent:
            assert sorted(each.start.name for each in agent.events[0].adopted) == starts
            for start in starts:
                await agent.stop(start)
                assert not marked(processes.START_VARIABLE, start)


@needs_root
@pytest.mark.parametrize("release", ["0c1bacd"])
async def test_an_agent_refuses_to_start_beside_a_keeper_of_an_unsupported_release(code, home):
    with contained_agent(code, home, "true", False) as (start, _):
        with pytest.raises(ExceptionGroup) as raised:
            async with launcher(home, {}):
                pass
        assert raised.group_contains(WeightlineError, match="a release before 0.6.0")
        assert len(marked(processes.START_VARIABLE, start)) == 2


@needs_root
@pytest.mark.parametrize("own_pids", [False, True], ids=["it has moved", "a clone"])
async def test_an_agent_with_a_copy_of_the_key_adopts_only_in_the_same_pid_namespace(home, own_pids):
    for folder in (home, home / "disk"):
        (folder / "credentials").mkdir()
        (folder / "credentials/key.pem").write_text("the same key")
    with contained_agent(REPOSITORY, home, f"mount --bind {home}/disk {home}", own_pids) as starts:
        async with launcher(home, {}) as agent:
            assert sorted(each.start.name for each in agent.events[0].adopted) == ([] if own_pids else starts)


def test_a_server_of_another_store_with_the_same_path_is_no_survivor(tmp_path: Path) -> None:
    ours, theirs = tmp_path / "ours", tmp_path / "theirs"
    ours.mkdir()
    theirs.mkdir()
    contained = ["unshare", "--map-root-user", "--pid", "--fork", "--mount"]
    script = 'mount --bind "$0" "$1"; shift; exec env "$@" sh -c "echo up; read line"'
    variables = f"{DIR_VARIABLE}={ours}", f"{processes.START_VARIABLE}=s-1"
    command = [*contained, "sh", "-ec", script, theirs, ours, *variables]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as server:
        if server.stdout.readline() != b"up\n":
            pytest.skip("it needs user namespaces")
        assert processes.survivors(ours).starts == {}
