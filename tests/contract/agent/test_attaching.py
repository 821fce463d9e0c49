"""A running server is given a further copy, and a copy is taken from it only once it has let go."""

import asyncio
import os
import subprocess
import sys
from pathlib import Path

import pytest

from tests.support.agent.confined import either_user, home, needs_root, shell
from tests.support.agent.launcher import Launcher, launcher, until
from weightline.policy.agent import layout
from weightline.policy.agent.events import CopyMissed, PrivateCopyFreed, ReadsWaiting, ServerExited
from weightline.records.loads import MAIN, Wanted
from weightline.records.reasons import Code, WeightlineError

__all__ = ["home"]
MODELS = "/dev/shm/weightline/models"
HOOKS = {"on_attach": {"command": ["true"]}, "on_load": {"command": ["true"]}, "stop_grace": 600}
OBEDIENT = """
import ctypes, mmap, os, sys
def map_alone(path):
    file = os.open(path, os.O_RDONLY)
    ctypes.CDLL(None).mmap(None, 1, mmap.PROT_READ, mmap.MAP_SHARED, file, 0)
    os.close(file)
orders = open(os.open(sys.argv[1], os.O_RDWR))
print("ready")
for line in orders:
    try:
        exec(f"result = {line}")
    except OSError as error:
        result = error.strerror
    print(">", result)
"""


def obedient(home: Path, *wrapper: str) -> dict[str, dict[str, object]]:
    os.mkfifo(home / "orders")
    command = [*wrapper, sys.executable, "-c", OBEDIENT, f"{home}/orders"]
    return {"r": {"command": command, "ready": {"stdout": "ready"}, **HOOKS}}


async def ask(agent: Launcher, start: str, code: str) -> str:
    before = (await agent.output(start)).count("\n")
    (agent.root.parent / "orders").write_text(f"{code}\n")
    async with asyncio.timeout(60):
        while (output := await agent.output(start)).count("\n") == before:
            await asyncio.sleep(0.005)
    return output.splitlines()[-1].removeprefix("> ")


async def take(agent: Launcher, start: str, version: str) -> None:
    """The copy of the launch goes by a reload."""
    agent.add_copy("m:2")
    await (agent.move(start, Wanted(MAIN, "m:2", 1)) if version == "m:1" else agent.detach(start, version))


async def stays_pending(task: asyncio.Task[None]) -> bool:
    return not (await asyncio.wait([task], timeout=0.3))[0]


@pytest.mark.parametrize("wrapper", [(), ("unshare", "--user", "--mount", "--propagation", "slave")])
async def test_a_copy_comes_read_only_to_one_server_and_goes_again(home, wrapper):
    async with launcher(home, obedient(home, *wrapper) | {"other": shell("true")}) as agent:
        start, other = await agent.run("r"), await agent.run("other")
        agent.add_copy("team/adapter:1", w="weights")
        for serial in range(2):
            folder = await agent.attach(start, "team/adapter:1", serial)
            assert await agent.attach(start, "team/adapter:1", serial) == folder == f"{MODELS}/team+adapter@1"
            assert await ask(agent, start, f"open('{folder}/w').read()") == "weights"
            assert await ask(agent, start, f"open('{folder}/w', 'a')") == "Read-only file system"
            assert os.listdir(f"/proc/{agent.server(other).pid}/root{MODELS}") == ["m@1"]
            await agent.detach(start, "team/adapter:1", serial)
            assert await ask(agent, start, f"os.listdir('{MODELS}')") == "['m@1']"


@pytest.mark.parametrize("version", ["later:1", "m:1"], ids=["attached", "given at the launch"])
async def test_a_copy_is_taken_only_once_its_files_are_closed_even_if_the_agent_restarts(home, version):
    async with launcher(home, runtimes := obedient(home)) as agent:
        on_machine = agent.add_copy(version, w="weights")
        start = await agent.run("r")
        folder = f"{MODELS}/m@1" if version == "m:1" else await agent.attach(start, version)
        await ask(agent, start, f"(file := open('{on_machine if version == 'm:1' else folder}/w')).name")
        first = asyncio.create_task(take(agent, start, version))
        assert await stays_pending(first)
        first.cancel()
    async with launcher(home, runtimes) as agent:
        again = asyncio.create_task(take(agent, start, version))
        assert await stays_pending(again)
        assert await ask(agent, start, "file.read(), file.close()") == "('weights', None)"
        await again
        assert await ask(agent, start, f"os.path.exists('{folder}'), os.path.exists('{on_machine}')") == (
            "(False, False)"
        )


@pytest.mark.parametrize("mounts", ["true", f"mkdir own; mount --bind {MODELS}/m@1 own"])
async def test_a_copy_is_not_taken_while_a_wrapper_has_a_mount_of_it_that_the_keeper_cannot_reach(
    home, mounts
):
    propagation = "private" if mounts == "true" else "slave"
    unshare = "unshare", "-Um", "--keep-caps", f"--propagation={propagation}"
    wrapper = *unshare, "sh", "-ec", f'{mounts}; exec "$0" "$@"'
    async with launcher(home, obedient(home, *wrapper)) as agent:
        agent.add_copy("m:1", w="weights")
        start, folder = await agent.run("r"), f"{MODELS}/m@1" if mounts == "true" else "own"
        await ask(agent, start, f"(file := open('{folder}/w')).name")
        detaching = asyncio.create_task(take(agent, start, "m:1"))
        assert await stays_pending(detaching)
        await agent.stop(start)
        await detaching


async def test_a_cache_folder_does_not_pass_for_the_copy_that_it_is_named_after(home):
    async with launcher(home, {"r": shell("true", "{cache_dir}", **HOOKS)}) as agent, asyncio.timeout(60):
        await take(agent, start := await agent.run("r"), "m:1")
        assert os.listdir(f"/proc/{agent.server(start).pid}/root{MODELS}") == ["m@2"]


async def test_a_mapping_holds_a_copy_until_its_server_ends(home):
    async with launcher(home, obedient(home)) as agent:
        agent.add_copy("later:1", w="weights")
        folder = await agent.attach(start := await agent.run("r"), "later:1")
        await ask(agent, start, f"map_alone('{folder}/w')")
        detaching = asyncio.create_task(agent.detach(start, "later:1"))
        assert await stays_pending(detaching)
        await agent.stop(start)
        await detaching


async def test_hundreds_come_and_go_at_once(home):
    versions = [f"adapter{number}:1" for number in range(300)]
    async with launcher(home, obedient(home)) as agent:
        for version in versions:
            agent.add_copy(version, w=version)
        start = await agent.run("r")
        folders = await asyncio.gather(*(agent.attach(start, version) for version in versions))
        root = f"/proc/{agent.server(start).pid}/root"
        assert [Path(f"{root}{folder}/w").read_text() for folder in folders] == versions
        await asyncio.gather(*(agent.detach(start, version) for version in versions))
        assert await ask(agent, start, f"os.listdir('{MODELS}')") == "['m@1']"


async def test_what_cannot_be_attached_says_why(home):
    daemon = shell("true", daemon={"stop": ["true"]})
    async with launcher(home, obedient(home) | {"boxed": daemon}) as agent:
        agent.add_copy("later:1")
        for runtime, version, words in (
            ("r", "absent:1", "No such file"),
            ("boxed", "later:1", "without `on_attach`"),
            ("pin", "later:1", "no running server"),
        ):
            with pytest.raises(WeightlineError, match=words):
                await agent.attach(await agent.run(runtime), version)


@needs_root
@pytest.mark.parametrize("deployment", [None, "chat"])
async def test_no_copy_is_mounted_from_a_disk_that_only_the_keeper_still_has(home, deployment):
    async with launcher(home, {"r": shell("true", **HOOKS)}) as agent:
        keeper = agent.server(start := await agent.run("r", deployment=deployment)).parent()
        old_disk = f"mount -t tmpfs old {agent.root}; mkdir -p {agent.add_copy('later:1')}"
        subprocess.run(["nsenter", f"--target={keeper.pid}", "--mount", "sh", "-ec", old_disk], check=True)
        load = await agent.move(start, Wanted("a", "later:1", 1))
        assert "mounted anew" in (agent.trouble(start) if deployment else load.reason.message)
        assert (load is None) == bool(deployment)


@pytest.mark.parametrize(("propagation", "folder"), [("private", f"{MODELS}/m@1"), ("slave", "own")])
async def test_a_wrappers_own_mount_of_a_private_copy_stays_whole_after_the_write_back(
    home, propagation, folder
):
    unshare = "unshare", "-Um", "--keep-caps", f"--propagation={propagation}"
    wrapper = *unshare, "sh", "-ec", f'mkdir own; mount --bind {MODELS}/m@1 own; exec "$0" "$@"'
    async with launcher(home, obedient(home, *wrapper) | {"plain": shell("true")}) as agent:
        agent.stage_copy("m:1", w="weights")
        start, plain = await agent.run("r"), await agent.run("plain")
        await ask(agent, start, f"(held := os.open('{folder}/w', os.O_PATH))")
        agent.commit_copy("m:1")
        await agent.next(plain, PrivateCopyFreed)
        freed = asyncio.create_task(agent.next(start, PrivateCopyFreed))
        assert await stays_pending(freed)
        freed.cancel()
        assert await ask(agent, start, f"open('{folder}/w').read()") == "weights"
        assert await ask(agent, start, "open(f'/proc/self/fd/{held}').read()") == "weights"


@pytest.mark.parametrize("is_attached", [False, True])
async def test_a_private_copy_stays_for_as_long_as_the_disk_beneath_it_is_wrong(home, is_attached):
    async with launcher(home, obedient(home)) as agent:
        agent.stage_copy(version := "later:1" if is_attached else "m:1", w="weights")
        start = await agent.run("r", unconfirmed=True)
        folder = await agent.attach(start, version) if is_attached else f"{MODELS}/m@1"
        (agent.root / layout.staged_path(version) / "w").write_text("rotten!")
        agent.commit_copy(version)
        await until(lambda: CopyMissed(version) in agent.events or agent.seen(start, PrivateCopyFreed))
        assert await ask(agent, start, f"open('{folder}/w').read()") == "weights"
        assert not agent.seen(start, ReadsWaiting), "the keeper's own read was held"
        (agent.root / layout.copy_path(version) / "w").write_text("weights")
        await agent.next(start, PrivateCopyFreed)


async def test_a_copy_that_is_committed_between_its_check_and_the_launch_is_given_as_a_private_one(home):
    async with launcher(home, obedient(home)) as agent:
        agent.stage_copy("m:1", w="weights")
        (agent.root / layout.staged_path("m:1")).rename(folder := agent.root / layout.copy_path("m:1"))
        (folder / "w").write_text("rotten!")
        assert (await agent.next(agent.launch("r"), ServerExited)).reason.code is Code.DISK_ERROR


async def test_an_early_server_gives_up_its_copy_although_the_store_lies_in_an_exposed_folder(home):
    async with (
        launcher(home, {"r": shell("true", expose=[str(home)], **HOOKS)}) as agent,
        asyncio.timeout(60),
    ):
        agent.stage_copy("m:1", w="weights")
        start = await agent.run("r")
        agent.commit_copy("m:1")
        await take(agent, start, "m:1")
        assert os.listdir(f"/proc/{agent.server(start).pid}/root{MODELS}") == ["m@2"]


@pytest.mark.parametrize("opens_it", ["in memory", "on the disk"])
async def test_an_early_attachment_stays_whole_while_one_of_its_files_is_open(home, opens_it):
    async with launcher(home, obedient(home)) as agent:
        agent.stage_copy("later:1", a="first", w="weights")
        folder = await agent.attach(start := await agent.run("r"), "later:1")
        seen, disk = Path(f"/proc/{agent.server(start).pid}/root{folder}/a"), agent.root.stat().st_dev
        assert seen.stat().st_dev != disk
        assert await ask(agent, start, f"open('{folder}/w', 'a')") == "Read-only file system"
        if opens_it == "on the disk":
            agent.commit_copy("later:1")
            await until(lambda: seen.stat().st_dev == disk)
        await ask(agent, start, f"(file := open('{folder}/a')).name")
        detaching = asyncio.create_task(agent.detach(start, "later:1"))
        assert await stays_pending(detaching)
        assert await ask(agent, start, f"open('{folder}/w').read(), file.close()") == "('weights', None)"
        await detaching
        await agent.next(start, PrivateCopyFreed)


@needs_root
@either_user
def test_an_early_server_gets_its_private_folder_then_the_disks_files_and_can_give_both_up(home, user):
    program = """
import os, sys, time
from weightline.agent.launcher import confinement, mounting, private_copy, view
from weightline.agent.launcher.keeper_record import MODELS, Exposure
from weightline.common.chunks import digest_of, hash_chunks
store, user = sys.argv[1], int(sys.argv[2])
os.setgid(user)
os.setuid(user)
confinement.prctl(4, 1)
confinement.begin_pid_namespace()
if child := os.fork():
    sys.exit(os.waitstatus_to_exitcode(os.waitpid(child, 0)[1]))
paths, file = (f"{store}/mine", f"{store}/committed"), f"{MODELS}/m/w"
private = private_copy.PrivateCopy(*paths, [("w", 5, 8, digest_of(hash_chunks(b"open\\n", 8)))])
mounting.begin_mounts()
in_memory = private.make()
begun, go, disk = os.pipe(), os.pipe(), os.stat(store).st_dev
def show():
    print(open(file).read().strip(), os.access(file, os.W_OK), flush=True)
    os.write(begun[1], b".")
if not (server := os.fork()):
    nothing = dict.fromkeys(("own", "secrets", "named", "expose", "has_daemon"), [])
    binds = [(paths, f"{MODELS}/m", False)]
    confinement.confine(Exposure(store=store, binds=binds, scratch_bytes=10**6, **nothing), {}, in_memory)
    os.write(begun[1], b".")
    print(os.stat(file).st_dev != disk, flush=True)
    while os.stat(file).st_dev != disk:
        time.sleep(0.01)
    show()
    os.read(go[0], 1)
    show()
    os._exit(0)
os.read(begun[0], 1)
private.give_up_once_committed(lambda **notes: None)
os.read(begun[0], 1)
view.detach("m", "copies/m", None)
view.attach("m", paths[1:])
os.write(go[1], b".")
os.waitpid(server, 0)
"""
    store = home / "disk/store"
    for path in (store, *store.rglob("*")):
        os.chown(path, user, user)
    with subprocess.Popen(
        [sys.executable, "-c", program, store, str(user)], stdout=subprocess.PIPE
    ) as keeper:
        assert keeper.stdout.readline() == b"True\n"
        (store / "mine").rename(store / "committed")
        assert keeper.stdout.read() == b"open False\n" * 2
