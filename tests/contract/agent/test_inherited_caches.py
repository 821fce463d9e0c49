"""A release begins with a copy of an earlier one's `{cache_dir}`, and gives nothing back to it."""

import asyncio
import errno
import os
import shutil
from pathlib import Path
from unittest.mock import AsyncMock, Mock

import pytest

from tests.support.agent.confined import shell, write
from tests.support.agent.launcher import kill_servers, launcher, marked, until
from weightline.agent.launcher import shared_caches
from weightline.agent.launcher.caches import Caches
from weightline.agent.launcher.shared_caches import SharedCaches
from weightline.policy.agent.events import CachesFound, PrestartEnded, ServerExited, ServerLaunched
from weightline.records.loads import MAIN, Load, Wanted
from weightline.records.starts import Start, StartSpec, State


@pytest.fixture
def home(tmp_path):
    yield tmp_path
    kill_servers(tmp_path)


def engine(**keys: object) -> dict:
    """It lists its cache, fails on a `poison` that it did not write, and adds an entry."""
    script = 'ls "$0"; [ ! -e "$0/poison" ] || exit 1; touch "$0/$1"'
    return {"r": shell(script, "{cache_dir}", "{entry}", params={"entry": "first"}, **keys)}


def is_reported(agent) -> bool:
    return any(isinstance(event, CachesFound) and event.caches for event in agent.events)


async def test_a_new_release_gets_the_entries_and_a_rollback_none_of_its_own(home):
    async with launcher(home, engine(inherit_cache=True)) as agent:
        await agent.run("r")
        await until(lambda: CachesFound((("r", "m"), ("r", "m:1"))) in agent.events)
        heir = await agent.run("r", "m:2", cache_from="m:1", params={"entry": "poison"})
        assert await agent.output(heir) == "first\nready\n"
        assert await agent.output(await agent.run("r")) == "first\nready\n"


async def test_a_runtime_that_does_not_ask_inherits_nothing(home):
    async with launcher(home, engine()) as agent:
        await agent.run("r")
        assert await agent.output(await agent.run("r", "m:2", cache_from="m:1")) == "ready\n"


async def test_a_standby_that_is_killed_as_it_starts_costs_the_next_server_no_cache(home):
    slow = 'ls "$0"; [ "$1" != slow ] || { echo begun; exec sleep 600; }; touch "$0/$1"'
    runtime = shell(slow, "{cache_dir}", "{entry}", params={"entry": "first"}, inherit_cache=True)
    async with launcher(home, {"r": runtime}) as agent:
        await agent.run("r")
        await until(lambda: is_reported(agent))
        standby = agent.launch("r", "m:2", cache_from="m:1", params={"entry": "slow"})
        log = Path(agent.servers.logs.files(standby) + ".log")
        await until(lambda: log.exists() and "begun" in log.read_text())
        agent.servers.kill(standby, is_standby=True)
        await agent.next(standby, ServerExited)
        assert await agent.output(await agent.run("r", "m:2", cache_from="m:1")) == "first\nready\n"


async def test_a_copy_that_fails_a_server_is_not_made_again(home):
    async with launcher(home, engine(inherit_cache=True)) as agent:
        await agent.run("r", params={"entry": "poison"})
        await agent.next(failed := agent.launch("r", "m:2", cache_from="m:1"), ServerExited)
        await until(lambda: not Path(agent.seen(failed, ServerLaunched)[0].cache_dir).exists())
        assert await agent.output(await agent.run("r", "m:2", cache_from="m:1")) == "ready\n"


async def test_a_shared_cache_is_mixed_with_no_other_and_needs_its_room_only_once(home, monkeypatch):
    async def fetch(_self, _cache, files: Path, _patience_s) -> bool:
        write(files / "shared", "kernel")
        monkeypatch.setattr(shutil, "copyfile", Mock(side_effect=OSError(errno.ENOSPC, "the disk is full")))
        return True

    monkeypatch.setattr(SharedCaches, "_fetch", fetch)
    async with launcher(home, engine(inherit_cache=True)) as agent:
        await agent.run("r")
        await until(lambda: is_reported(agent))
        agent.servers._caches._shared = SharedCaches(Mock(), Mock(), Mock(), 1000)
        assert await agent.output(await agent.run("r", "m:2", cache_from="m:1")) == "shared\nready\n"


@pytest.mark.parametrize(("size", "is_fetched"), [(1000, True), (1001, False)])
async def test_a_shared_cache_is_fetched_only_within_the_cap(tmp_path, monkeypatch, size, is_fetched):
    monkeypatch.setattr(shared_caches, "manifest_of", AsyncMock(return_value=Mock(bytes=size, files=())))
    caches, shared = Caches(tmp_path, 1000), SharedCaches(Mock(), Mock(), asyncio.ensure_future, 1000)
    async with shared.fetched("s-1", caches.folder("r", "m:1"), caches, tmp_path / "incoming", 60) as files:
        assert bool(files) == is_fetched


async def test_a_copy_keeps_times_and_links_reads_nothing_outside_and_obeys_the_cap(tmp_path):
    caches = Caches(tmp_path / "caches", cap_bytes=1000)
    old, new, third = (Path(caches.folder("r", f"m:{tag}")) for tag in (1, 2, 3))
    await caches.prepare("s-1", str(old), "m:1", None, None)
    (old / "deep").mkdir()
    (old / "deep/kernel.so").write_text("code")
    os.utime(old / "deep/kernel.so", (5, 7))
    (tmp_path / "key").write_text("secret")
    (old / "file-link").symlink_to(tmp_path / "key")
    (old / "folder-link").symlink_to(tmp_path)
    os.mkfifo(old / "pipe")
    caches.release("s-1")
    await caches.prepare("s-2", str(new), "m:2", str(old), None)
    kinds = {each.name: each.is_symlink() for each in new.iterdir()}
    assert kinds == {"deep": False, "file-link": True, "folder-link": True}
    assert ((new / "deep/kernel.so").read_text(), (new / "deep/kernel.so").stat().st_mtime) == ("code", 7)
    os.truncate(old / "deep/kernel.so", 10**12)
    await caches.prepare("s-3", str(third), "m:3", str(old), None)
    assert not list(third.iterdir())


async def test_what_a_reload_writes_reaches_no_other_release_even_after_the_agents_restart(home):
    on_load = {"command": ["touch", "{cache_dir}/{version}"]}
    async with launcher(home, runtimes := engine(inherit_cache=True, on_load=on_load)) as agent:
        agent.add_copy("m:2", w="new")
        start = await agent.run("r")
        await until(lambda: is_reported(agent))
        await agent.move(start, Wanted(MAIN, "m:2", 1))
    async with launcher(home, runtimes) as agent:
        assert await agent.output(await agent.run("r", "m:3", cache_from="m:1")) == "ready\n"
        assert await agent.output(await agent.run("r")) == "ready\n"
        assert await agent.output(await agent.run("r")) == "first\nready\n"
        assert await agent.output(await agent.run("r", "m:2", cache_from="m:1")) == "first\nm:2\nready\n"


@pytest.mark.parametrize(("on_load", "inherited"), [("touch", ""), ("true", "first\n")])
async def test_after_several_reloads_a_cache_passes_on_only_if_they_wrote_nothing(home, on_load, inherited):
    hook = {"command": [on_load, "{cache_dir}/{version}"]}
    async with launcher(home, engine(inherit_cache=True, on_load=hook)) as agent:
        start = await agent.run("r")
        await until(lambda: is_reported(agent))
        for serial, version in enumerate(("m:bad", "m:1", "m:3")):
            agent.add_copy(version)
            await agent.move(start, Wanted(MAIN, version, serial))
        assert await agent.output(await agent.run("r", "m:3", cache_from="m:1")) == f"{inherited}ready\n"


async def test_a_new_agent_knows_of_a_reload_whose_server_has_gone(home):
    runtimes = engine(on_load={"command": ["touch", "{cache_dir}/{version}"]})
    async with launcher(home, runtimes) as agent:
        agent.add_copy("m:bad")
        _, canary = [await agent.run("r") for _ in range(2)]
        await until(lambda: list(home.glob("caches/*/*~sealed")))
        await agent.move(canary, Wanted(MAIN, "m:bad", 1))
        await agent.stop(canary)
    async with launcher(home, runtimes) as agent:
        assert await agent.output(await agent.run("r")) == "ready\n"


async def test_a_reload_needs_nothing_of_the_caches_disk(home):
    async with launcher(home, engine(on_load={"command": ["true"]})) as agent:
        agent.add_copy("m:2")
        start = await agent.run("r")
        await until(lambda: is_reported(agent))
        shutil.rmtree(home / "caches")
        assert await agent.move(start, Wanted(MAIN, "m:2", 1)) == Load(MAIN, "m:2", 1)


@pytest.mark.parametrize("is_written_to", [False, True])
async def test_after_a_power_cut_a_cache_is_used_only_as_it_was_sealed(home, is_written_to):
    async with launcher(home, engine()) as agent:
        cache = Path((await agent.next(await agent.run("r"), ServerLaunched)).cache_dir)
        await until(lambda: is_reported(agent))
        if is_written_to:
            (cache / "first").write_text("half")
    kill_servers(home)
    await until(lambda: not marked("WEIGHTLINE_AGENT_DIR", agent.root))
    async with launcher(home, engine()) as agent:
        assert await agent.output(await agent.run("r")) == ("ready\n" if is_written_to else "first\nready\n")


async def test_what_a_killed_prestart_was_writing_reaches_no_server(home):
    script = 'ls "$0"; touch "$0/half"; echo begun; exec sleep 600'
    runtime = shell(script, "{cache_dir}", prestart=True, on_load={"command": ["true"]})
    async with launcher(home, {"r": runtime}) as agent:
        for name in ("s-1", "s-2"):
            agent.servers.begin_prestart(Start(name, StartSpec("m:1", 0, "r"), State.QUEUED, 0.0))
            log = Path(agent.servers.logs.files(name) + ".log")
            await until(lambda log=log: log.exists() and "begun" in log.read_text())
            assert log.read_text() == "begun\n"
            agent.servers.end_prestart(name)
            await agent.next(name, PrestartEnded)
