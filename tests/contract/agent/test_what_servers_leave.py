"""Nothing that a server or a neighbour leaves behind crashes the agent or outlives its place."""

import asyncio
import os
import subprocess
import sys
import tempfile
from collections.abc import Callable
from pathlib import Path

import pytest

from tests.support.agent.confined import shell, write
from tests.support.agent.launcher import is_gone, kill_servers, launcher, until, web
from tests.support.agent.loop_disk import can_mount
from weightline.agent import trees
from weightline.agent.launcher import cache_seals, keeper_handle, processes
from weightline.agent.launcher.caches import Caches
from weightline.agent.launcher.keeper_record import LaunchSpec
from weightline.agent.store.directory import Directory
from weightline.agent.store.disk import Disk
from weightline.policy.agent.events import Booted, ServerExited, ServerLaunched, ServerReady
from weightline.records.reasons import Code, Reason, WeightlineError
from weightline.records.starts import Start, StartSpec, State

NOBODY = 65534
needs_root = pytest.mark.skipif(not can_mount(), reason="it needs root")
DOCKER = """#!/bin/sh
cd "$(dirname "$0")"
case $1 in
  run) touch container; echo ready; exec sleep 600;;
  ps) ls | grep -x container || true;;
  rm) [ -e may-die ] && rm container;;
esac
"""


@pytest.fixture
def home():
    home = Path(tempfile.mkdtemp())
    (home / "health").touch()
    yield home
    kill_servers(home)
    subprocess.run(["rm", "-rf", home], check=True)


def as_user(user: int, home: Path, work: Callable[[], bool]) -> bool:
    """Does the work in a child that owns `home`. Without root, that is the present user."""
    if not (child := os.fork()):
        try:
            if not os.geteuid():
                os.chown(home, user, user)
                os.setgid(user)
                os.setuid(user)
            os._exit(not work())
        finally:
            sys.excepthook(*sys.exc_info())
            os._exit(2)
    return os.waitpid(child, 0)[1] == 0


def nest(folder: Path, depth: int) -> None:
    at = os.open(folder, os.O_RDONLY)
    for _ in range(depth):
        os.mkdir("d", dir_fd=at)
        at, parent = os.open("d", os.O_RDONLY, dir_fd=at), at
        os.close(parent)
    os.close(at)


@pytest.mark.parametrize("user", [0, NOBODY])
@pytest.mark.parametrize("mess", ["deep", "deeper than a path", "read-only", "unreadable"])
def test_an_idle_cache_over_its_cap_is_deleted_whatever_it_holds(home, user, mess):
    def work() -> bool:
        caches = Caches(home, cap_bytes=100_000)
        (folder := Path(caches.folder("r", "m:1"), "sub")).mkdir(parents=True)
        (folder / "big").write_bytes(os.urandom(200_000))
        nest(folder, {"deep": 1010, "deeper than a path": 2500}.get(mess, 1))
        folder.chmod({"read-only": 0o555, "unreadable": 0}.get(mess, 0o755))
        caches._trim(set(), set())
        return not list(home.glob("cache-of-*/*"))

    assert as_user(user, home, work)


async def test_a_deep_cache_is_neither_sealed_nor_inherited(home):
    caches = Caches(home, cap_bytes=10**9)
    (folder := Path(caches.folder("r", "m:1"))).mkdir(parents=True)
    nest(folder, 1010)
    with pytest.raises(OSError, match="too deep"):
        cache_seals.sync(str(folder))
    caches._inherit(folder, heir := Path(caches.folder("r", "m:2")))
    assert not heir.exists()


@pytest.mark.parametrize("user", [0, NOBODY])
def test_a_deep_or_private_folder_of_others_fails_no_survey(home, user):
    def work() -> bool:
        disk = Disk(Directory(str(home / "store")))
        nest(home / "store/staging", 2500)
        (home / "store/.snapshots").mkdir(mode=0)
        found = disk.survey(1)
        trees.remove(disk.path("staging/d"))
        return ".snapshots" in found.folders and not os.listdir(disk.path("staging"))

    assert as_user(user, home, work)


@pytest.mark.parametrize("top", ["copies", "staging"])
@pytest.mark.parametrize("mode", [0, 0o444])
def test_a_private_folder_inside_a_copy_fails_no_survey(home, top, mode):
    def work() -> bool:
        disk = Disk(Directory(str(home / "store")))
        (stray := home / f"store/{top}/m@1/__pycache__").mkdir(parents=True)
        (stray / "modeling.pyc").touch()
        (stray.parent / "w").touch()
        stray.chmod(mode)
        found = disk.survey(1)
        stray.chmod(0o755)
        return f"{top}/m@1/__pycache__" in found.folders and f"{top}/m@1/w" in found.files

    assert as_user(NOBODY, home, work)


@needs_root
@pytest.mark.parametrize("owner", [0, NOBODY])
def test_a_closed_subfolder_of_a_copy_is_listed_if_it_is_the_agents_own(home, owner):
    def make() -> bool:
        Disk(Directory(str(home / "store"))).survey(1)
        (home / "store/copies/m@1/sub").mkdir(parents=True)
        (home / "store/copies/m@1/sub/w").touch()
        return True

    def survey() -> bool:
        found = Disk(Directory(str(home / "store"))).survey(2)
        return ("copies/m@1/sub/w" in found.files) == (owner == NOBODY)

    assert as_user(NOBODY, home, make)
    os.chown(home / "store/copies/m@1/sub", owner, owner)
    (home / "store/copies/m@1/sub").chmod(0o600)
    assert as_user(NOBODY, home, survey)


@needs_root
def test_a_removal_stops_at_a_folder_that_is_mounted_inside(home):
    for name in ("doomed/point", "theirs"):
        (home / name).mkdir(parents=True)
    (home / "theirs/file").touch()
    remove = "from weightline.agent import trees; trees.remove('doomed')"
    script = 'mount --bind theirs doomed/point && "$0" -c "$1"'
    done = subprocess.run(
        ["unshare", "-m", "sh", "-c", script, sys.executable, remove], cwd=home, capture_output=True
    )
    assert b"something is mounted" in done.stderr and (home / "theirs/file").exists()


async def test_a_bad_cache_reaches_no_other_release_and_a_torn_one_no_later_start(home):
    runtimes = {
        "r": shell('ls "$0"; touch "$0/torn"; [ {ok} = yes ] || exit 1', "{cache_dir}", params={"ok": "yes"})
    }
    async with launcher(home, runtimes) as agent:
        agent.add_copy("bad:1", entry="bad")
        await agent.run("r", with_versions={"cache": "bad:1"})
        await agent.next(failed := agent.launch("r", params={"ok": "no"}), ServerExited)
        assert await agent.output(failed) == ""
        await until(lambda: not Path(agent.seen(failed, ServerLaunched)[0].cache_dir).exists())
        assert await agent.output(await agent.run("r")) == "ready\n"


async def test_the_trim_at_start_up_spares_an_adopted_servers_cache(home, monkeypatch):
    runtimes = {"r": shell('head -c 200000 /dev/urandom > "$0/big"', "{cache_dir}")}
    async with launcher(home, runtimes, cache_bytes=1000) as agent:
        big = Path(agent.seen(await agent.run("r"), ServerLaunched)[0].cache_dir, "big")
    survivors = processes.survivors(agent.root)
    survivors.starts["s-stray"] = ""
    monkeypatch.setattr(processes, "survivors", lambda *_: survivors)
    monkeypatch.setattr(processes, "kill_strays", lambda *_: asyncio.sleep(0.5))
    async with launcher(home, runtimes, cache_bytes=1000) as agent:
        await until(lambda: len(agent.events) > 2)
        assert big.exists()


async def test_an_agent_deletes_nothing_that_others_keep_among_its_folders(home):
    names = "disk/incoming/run", "disk/cache-of-r/notes", "disk/cache-of-photos/2026", "credentials/pins"
    others = [write(home / name / "file", "the only copy") for name in names]
    runtimes = {"r": shell('head -c 5000 /dev/zero > "$0/big"', "{cache_dir}")}
    async with launcher(home, runtimes, cache_dir=f"{home}/disk", cache_bytes=1000) as agent:
        own = Path(agent.seen(start := await agent.run("r"), ServerLaunched)[0].cache_dir)
        await agent.stop(start)
        await until(lambda: not own.exists())
    assert [path for path in others if not path.exists()] == []


async def test_a_container_whose_keeper_was_killed_with_its_agent_keeps_its_gpu_until_it_is_gone(home):
    docker = write(home / "box/docker", DOCKER)
    runtimes = {"r": {"command": [str(docker), "run"], "ready": {"stdout": "ready"}}}
    async with launcher(home, runtimes, gpus=1) as agent:
        client = agent.server(start := await agent.run("r", gpus=(0,)))
    family = [client, *client.parents()[:2]]
    kill_servers(home)
    await until(lambda: all(map(is_gone, family)))
    async with launcher(home, runtimes, gpus=1) as agent:
        assert [(each.start.name, each.trouble.cause) for each in agent.events[0].adopted] == [
            (start, "daemon_not_stopped")
        ]
        refused = await agent.next(agent.launch("r", gpus=(0,)), ServerExited)
        assert refused.reason.code is Code.NO_CAPACITY
        (home / "box/may-die").touch()
        await agent.next(start, ServerExited)
        assert not (home / "box/container").exists()
    assert not processes.has_servers(agent.root)


@needs_root
@pytest.mark.parametrize("runtime", ["r", "pin"])
async def test_an_agent_that_cannot_see_the_servers_of_its_store_knows_of_them(home, runtime, monkeypatch):
    async with launcher(home, {"r": shell("true")}) as agent:
        await agent.run(runtime)
    await until(lambda: as_user(NOBODY, home, lambda: processes.has_servers(agent.root)))
    monkeypatch.setattr(processes, "_DYING_S", 0)
    monkeypatch.setattr(processes, "_read_proc", lambda *_: b"")
    with pytest.raises(ExceptionGroup) as raised:
        async with launcher(home, {}):
            pass
    assert raised.group_contains(WeightlineError, match="cannot see them")


async def test_a_server_that_hung_while_no_agent_ran_is_adopted_as_unhealthy(home):
    async with launcher(home, {"r": web(home)}) as agent:
        server = agent.server(start := await agent.run("r"))
    server.suspend()
    async with launcher(home, {"r": web(home)}) as agent:
        assert agent.events[0].adopted[0].trouble.cause == "unhealthy"
        server.resume()
        await until(
            lambda: [
                e for e in agent.events if getattr(e, "start_id", "") == start and not getattr(e, "reason", 1)
            ]
        )


@pytest.mark.parametrize("ends_unseen", [False, True])
async def test_the_reason_for_a_stop_outlasts_the_agent(home, ends_unseen):
    (home / "sync").mkdir()
    script = (
        f"trap 'until [ -e {home}/sync/go ]; do sleep 0.01; done; exit' TERM; echo ready; sleep 600 & wait"
    )
    runtimes = {"r": {"command": ["sh", "-c", script], "ready": {"stdout": "ready"}}}
    async with launcher(home, runtimes) as agent:
        parent = agent.server(start := await agent.run("r")).parent()
        agent.servers.stop(start, Reason(Code.NOT_READY, "it took too long"))
    if ends_unseen:
        (home / "sync/go").touch()
        await until(lambda: is_gone(parent))
    async with launcher(home, runtimes) as agent:
        assert (await until(lambda: [e for e in agent.events if getattr(e, "fatal", 0)]))[
            0
        ].reason.message == "it took too long"


@pytest.mark.parametrize("runs_again", [False, True])
async def test_the_reason_for_a_stop_outlasts_an_agent_that_saw_the_server_end(home, runs_again):
    """No controller may have heard of it by then. It says nothing of a later run of the same start."""
    runtimes = {"r": {"command": ["sh", "-c", "echo ready; exec sleep 600"], "ready": {"stdout": "ready"}}}
    unhealthy = Reason(Code.NOT_READY, "its health checks failed", "unhealthy")
    async with launcher(home, runtimes) as agent:
        agent.servers.stop(start := await agent.run("r"), unhealthy)
        await agent.next(start, ServerExited)
        await until(lambda: start not in agent.servers.logs._live)
        if runs_again:
            agent.events.clear()
            agent.prepare(Start(start, StartSpec("m:1", 0, "r"), State.RUNNING, 0.0))
            await agent.next(start, ServerReady)
            await agent.stop(start)
            await until(lambda: start not in agent.servers.logs._live)
    async with launcher(home, runtimes) as agent:
        (booted,) = await until(lambda: [event for event in agent.events if isinstance(event, Booted)])
        assert (booted.adopted, booted.ended) == ((), {} if runs_again else {start: unhealthy})


async def test_a_keepers_record_is_never_empty_between_its_pin_and_its_launch(home, monkeypatch):
    keeper = keeper_handle.NewKeeper(home / "store", "")
    keeper.record(b"the pin")
    seen, dumps = [], keeper_handle.marshal.dumps
    monkeypatch.setattr(
        keeper_handle.marshal, "dumps", lambda spec: seen.append(keeper.read()) or dumps(spec)
    )
    keeper.record({"command": ["a launch spec"]})
    assert (seen, keeper.read()) == ([b"the pin"], LaunchSpec(command=["a launch spec"]))
    keeper.release(None)
    await keeper.close()
