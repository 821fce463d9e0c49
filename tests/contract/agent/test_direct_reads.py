"""No server reads past the page cache before the disk beneath its copies has been read."""

import asyncio
import json
import sys

import psutil
import pytest

from tests.support.agent.confined import home, shell
from tests.support.agent.launcher import launcher, until
from weightline.agent.launcher import launch_specs, probes, servers, supervision
from weightline.policy.agent.events import (
    ReadsWaiting,
    RingMade,
    ServerExited,
    ServerLaunched,
    ServerReady,
    ServerTrouble,
)

__all__ = ["home"]
READER = """
import ctypes, fcntl, os, platform, subprocess, sys, threading, time
libc, path = ctypes.CDLL(None), sys.argv[1] + "/w"
made = os.open("new", os.O_CREAT | os.O_WRONLY)
opening = [2] if platform.machine() == "x86_64" else [56, -100]
print(open(path).read(), "ready")
fcntl.fcntl(file := os.open(path, os.O_RDONLY), fcntl.F_SETFL, os.O_NONBLOCK)
print("plain calls pass")
def attempt():
    try:
        eval(sys.argv[2])
    except OSError:
        pass  # Whether this file system can do it does not matter.
    print("went on")
for _ in range(2):
    (thread := threading.Thread(target=attempt)).start()
    thread.join()
time.sleep(600)
"""
CALLS = {
    "openat": "os.open(path, os.O_RDONLY | os.O_DIRECT)",
    "open": "libc.syscall(*opening, path.encode(), os.O_DIRECT)",
    "fcntl": "fcntl.fcntl(file, fcntl.F_SETFL, os.O_DIRECT)",
    "openat2": "libc.syscall(437, -100, path.encode(), bytes(24), 24)",
    "io_uring": "libc.syscall(425, 1, ctypes.create_string_buffer(120))",
    "a clone": "fcntl.ioctl(made, 0x40049409, file)",
    "copy_file_range": "libc.copy_file_range(file, None, made, None, 1, 0)",
    "a child": "subprocess.run(['dd', 'if=' + path, 'iflag=direct'], capture_output=True)",
}
LOOP = "print(__import__('uvloop').run(__import__('asyncio').sleep(0.01, 'looped')))"


def reader(call: str = "openat", **settings: object) -> dict[str, dict[str, object]]:
    command = [sys.executable, "-c", READER, "{model_dir}", CALLS.get(call, call)]
    return {"r": {"command": command, "ready": {"stdout": "ready"}, **settings}}


async def goes_on_twice(agent, start: str) -> None:
    async with asyncio.timeout(60):
        while (await agent.output(start)).count("went on") < 2:
            await asyncio.sleep(0.01)


@pytest.mark.parametrize(
    ("call", "settings"),
    [(call, settings) for call in CALLS for settings in ({}, {"direct_io": False})],
    ids=str,
)
async def test_a_direct_read_waits_until_it_is_released_and_plain_ones_do_not(home, call, settings):
    async with launcher(home, reader(call, **settings)) as agent:
        agent.add_copy("m:1", w="weights")
        start = await agent.run("r", unconfirmed=True)
        assert agent.seen(start, ServerLaunched)[0].reading.can_shield
        await agent.next(start, ReadsWaiting)
        await asyncio.sleep(0.2)
        assert await agent.output(start) == "weights ready\nplain calls pass\n"
        agent.servers.release_reads(start)
        await goes_on_twice(agent, start)


async def test_the_hold_outlasts_the_agent_and_the_next_one_ends_it(home):
    async with launcher(home, reader()) as agent:
        agent.add_copy("m:1", w="weights")
        await agent.next(start := await agent.run("r", unconfirmed=True), ReadsWaiting)
    async with launcher(home, reader()) as agent:
        assert agent.events[0].adopted[0].unconfirmed
        await agent.next(start, ReadsWaiting)
        assert "went on" not in await agent.output(start)
        agent.servers.release_reads(start)
        await goes_on_twice(agent, start)


async def test_a_release_that_an_agent_noted_as_it_died_is_passed_on(home):
    async with launcher(home, reader()) as agent:
        agent.add_copy("m:1", w="weights")
        await agent.next(start := await agent.run("r", unconfirmed=True), ReadsWaiting)
        agent.servers._supervisors[start]._keeper.tell_next_agent(unconfirmed=False)
    async with launcher(home, reader()) as agent:
        await goes_on_twice(agent, start)


async def test_a_release_may_come_at_any_moment_of_the_launch(home):
    async with launcher(home, reader()) as agent:
        agent.add_copy("m:1", w="weights")
        for step in range(12):
            start = agent.launch("r", unconfirmed=True)
            while not agent.seen(start, ServerLaunched):
                await asyncio.sleep(0)
            await asyncio.sleep(0.003 * step)
            agent.servers.release_reads(start)
            await goes_on_twice(agent, start)


LATE_READER = """
import http.server, os, sys
class Handler(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        self.send_response(200)
        self.end_headers()
server = http.server.HTTPServer((sys.argv[1], int(sys.argv[2])), Handler)
server.handle_request()
try:
    os.open(sys.argv[3] + "/w", os.O_DIRECT)
finally:
    print("went on", flush=True)
    os.read(os.pipe()[0], 1)
"""


async def test_health_checks_that_a_server_misses_stop_it_only_once_it_is_no_longer_held(home, monkeypatch):
    monkeypatch.setattr(supervision, "HEALTH_PERIOD_S", 0.02)
    monkeypatch.setattr(probes, "PROBE_TIMEOUT_S", 0.5)
    command = [sys.executable, "-c", LATE_READER, "{host}", "{port}", "{model_dir}"]
    runtime = {"command": command, "ready": {"http": "/"}, "unhealthy_timeout": 0.1}
    async with launcher(home, {"r": runtime}) as agent:
        agent.add_copy("m:1", w="weights")
        await agent.next(start := await agent.run("r", unconfirmed=True), ReadsWaiting)
        await until(lambda: "health check" in agent.trouble(start))
        await asyncio.sleep(2.5)
        assert not any(each.fatal for each in agent.seen(start, ServerTrouble))
        agent.servers.release_reads(start)
        await agent.next(start, ServerExited)
        assert "went on" in await agent.output(start) and "failed health checks" in agent.trouble(start)


@pytest.mark.parametrize("ending", ["stop", "keeper killed"])
async def test_a_held_server_ends_without_ever_going_on(home, ending):
    async with launcher(home, reader()) as agent:
        agent.add_copy("m:1", w="weights")
        await agent.next(start := await agent.run("r", unconfirmed=True), ReadsWaiting)
        agent.servers.stop(start) if ending == "stop" else agent.server(start).parent().kill()
        await agent.next(start, ServerExited)
        assert "went on" not in await agent.output(start)


@pytest.mark.parametrize("case", ["confirmed", "a ring", "daemon", "old kernel", "a ring on an old kernel"])
async def test_where_nothing_is_held_the_agent_is_told_whether_the_server_can_be_shielded(
    home, monkeypatch, case
):
    if "old kernel" in case:
        monkeypatch.setattr(servers, "can_hold", lambda: False)
    runtimes = reader(daemon={"stop": ["true"]}) if case == "daemon" else reader()
    async with launcher(home, reader(LOOP, direct_io=False) if "ring" in case else runtimes) as agent:
        agent.add_copy("m:1", w="weights")
        start = await agent.run("r", unconfirmed=case != "confirmed")
        can_shield = case in ("confirmed", "a ring")
        assert agent.seen(start, ServerLaunched)[0].reading.can_shield == can_shield
        await goes_on_twice(agent, start)


@pytest.mark.parametrize("call", ["io_uring", LOOP], ids=["a loader's", "an event loop's"])
async def test_every_agent_hears_of_a_ring_that_could_open_a_later_copy(home, call):
    runtimes = reader(call, direct_io=False, on_attach={"command": ["true"]})
    async with launcher(home, runtimes) as agent:
        agent.add_copy("m:1", w="weights")
        await goes_on_twice(agent, start := await agent.run("r"))
        assert ("looped" in await agent.output(start)) == (call == LOOP)
    async with launcher(home, runtimes) as agent:
        await agent.next(start, ServerReady)
        assert bool(agent.seen(start, RingMade)) == (call != LOOP)


async def test_a_server_whose_keeper_would_not_tell_of_a_ring_counts_as_having_one(home, monkeypatch):
    def as_of_0_9_0(record: bytes) -> launch_specs.Launched:
        return decode(
            json.dumps({k: v for k, v in json.loads(record).items() if k != "notes_rings"}).encode()
        )

    runtimes, decode = {"r": shell("true", on_attach={"command": ["true"]})}, launch_specs.Launched.decode
    async with launcher(home, runtimes) as agent:
        start = await agent.run("r")
    monkeypatch.setattr(launch_specs.Launched, "decode", as_of_0_9_0)
    async with launcher(home, runtimes) as agent:
        await agent.next(start, ServerReady)
        assert agent.seen(start, RingMade)


async def test_an_ordinary_wrapper_is_not_held(home):
    async with launcher(home, {"r": shell('cat "$0"/w; ls -l "$0" > list', "{model_dir}")}) as agent:
        agent.add_copy("m:1", w="weights")
        start = agent.launch("r", unconfirmed=True)
        await until(lambda: agent.seen(start, ServerReady) or agent.seen(start, ReadsWaiting))
        assert not agent.seen(start, ReadsWaiting)


@pytest.mark.parametrize("settings", [{}, {"direct_io": False}])
async def test_all_of_a_paused_server_stands_still_until_some_agent_releases_it(home, settings):
    def stopped() -> set[bool]:
        return {process.status() == psutil.STATUS_STOPPED for process in processes}

    runtimes = {"r": shell("setsid sleep 600 & true", **settings)}
    async with launcher(home, runtimes) as agent:
        start = await agent.run("r", unconfirmed=True)
        notes = agent.servers._supervisors[start]._keeper.notes
        processes = psutil.Process(notes.parent).children(recursive=True)
        agent.servers.pause(start)
        await until(lambda: stopped() == {True})
        assert len(processes) == 2 and notes.is_held, "its missed health checks must not count"
    async with launcher(home, runtimes) as agent:
        await agent.next(start, ReadsWaiting)
        assert stopped() == {True}
        agent.servers.release_reads(start)
        await until(lambda: stopped() == {False})


@pytest.mark.parametrize("is_undone", [False, True])
async def test_with_no_agent_the_keeper_pauses_a_server_whose_tie_ends_before_it_is_undone(home, is_undone):
    async with launcher(home, runtimes := {"r": shell("true")}) as agent:
        server = agent.server(start := await agent.run("r", unconfirmed=True))
        keeper = server.parent()
        file, note = agent.servers.tie(start)
        await until(lambda: keeper.num_threads() == 3)
    async with launcher(home, runtimes) as agent:
        assert not agent.servers._supervisors[start]._keeper.notes.is_paused
    with file:
        file.write(note * is_undone)
    await until(lambda: keeper.num_threads() == 2)
    await until(lambda: is_undone or server.status() == psutil.STATUS_STOPPED)
    async with launcher(home, runtimes) as agent:
        assert agent.servers._supervisors[start]._keeper.notes.is_paused is not is_undone


async def test_an_adopted_server_with_an_unread_disk_and_no_tie_is_paused(home):
    async with launcher(home, runtimes := {"r": shell("true")}) as agent:
        server = agent.server(start := await agent.run("r", unconfirmed=True))
    async with launcher(home, runtimes) as agent:
        await until(lambda: server.status() == psutil.STATUS_STOPPED)
        agent.servers.release_reads(start)
        await until(lambda: server.status() != psutil.STATUS_STOPPED)
