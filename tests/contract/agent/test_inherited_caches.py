"""A release begins with a copy of an earlier one's `{cache_dir}`, and gives nothing back to it."""

import os
from pathlib import Path

import pytest

from tests.support.agent.confined import shell
from tests.support.agent.launcher import kill_servers, launcher, until
from weightline.agent.launcher.caches import Caches
from weightline.policy.agent.events import CachesFound, ServerExited, ServerLaunched
from weightline.records.loads import MAIN, Wanted


@pytest.fixture
def home(tmp_path):
    yield tmp_path
    kill_servers(tmp_path)


def engine(**keys: object) -> dict:
    """It lists its cache, fails on a `poison` that it did not write, and adds an entry."""
    script = 'ls "$0"; [ ! -e "$0/poison" ] || exit 1; touch "$0/$1"'
    return {"r": shell(script, "{cache_dir}", "{entry}", params={"entry": "first"}, **keys)}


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


async def test_a_copy_that_fails_a_server_is_not_made_again(home):
    async with launcher(home, engine(inherit_cache=True)) as agent:
        await agent.run("r", params={"entry": "poison"})
        await agent.next(failed := agent.launch("r", "m:2", cache_from="m:1"), ServerExited)
        await until(lambda: not Path(agent.seen(failed, ServerLaunched)[0].cache_dir).exists())
        assert await agent.output(await agent.run("r", "m:2", cache_from="m:1")) == "ready\n"


async def test_a_copy_keeps_times_and_links_reads_nothing_outside_and_obeys_the_cap(tmp_path):
    caches = Caches(tmp_path / "caches", cap_bytes=1000)
    old, new, third = (Path(caches.folder("r", f"m:{tag}")) for tag in (1, 2, 3))
    (old / "deep").mkdir(parents=True)
    (old / "deep/kernel.so").write_text("code")
    os.utime(old / "deep/kernel.so", (5, 7))
    (tmp_path / "key").write_text("secret")
    (old / "file-link").symlink_to(tmp_path / "key")
    (old / "folder-link").symlink_to(tmp_path)
    os.mkfifo(old / "pipe")
    caches.bequeath(str(old), str(new))
    await caches.prepare(str(new), None)
    kinds = {each.name: each.is_symlink() for each in new.iterdir()}
    assert kinds == {"deep": False, "file-link": True, "folder-link": True}
    assert ((new / "deep/kernel.so").read_text(), (new / "deep/kernel.so").stat().st_mtime) == ("code", 7)
    os.truncate(old / "deep/kernel.so", 10**12)
    caches.bequeath(str(old), str(third))
    await caches.prepare(str(third), None)
    assert not list(third.iterdir())


async def test_what_a_reload_writes_reaches_no_other_release_even_after_the_agents_restart(home):
    on_load = {"command": ["touch", "{cache_dir}/{version}"]}
    async with launcher(home, runtimes := engine(inherit_cache=True, on_load=on_load)) as agent:
        agent.add_copy("m:2", w="new")
        await agent.move(await agent.run("r"), Wanted(MAIN, "m:2", 1))
    async with launcher(home, runtimes) as agent:
        assert await agent.output(await agent.run("r", "m:3", cache_from="m:1")) == "ready\n"
        assert await agent.output(await agent.run("r")) == "ready\n"
        assert await agent.output(await agent.run("r")) == "first\nready\n"
        assert await agent.output(await agent.run("r", "m:2", cache_from="m:1")) == "first\nm:2\nready\n"
