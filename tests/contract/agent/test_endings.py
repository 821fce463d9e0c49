"""A server ends in time and for a true reason, whatever its keeper, its workers or its daemon do."""

import os
import subprocess
import sys
import time
from pathlib import Path

import pytest
from msgspec.structs import replace

from tests.support.agent.confined import home, needs_root, shell
from tests.support.agent.launcher import is_gone, kill_servers, launcher, marked, until
from tests.support.servers import engine
from weightline.agent.launcher import ports, supervision
from weightline.policy.agent import events
from weightline.records.manifests import Manifest
from weightline.records.starts import Start, StartSpec, State

__all__ = ["home"]
START = Start("s-1", StartSpec("m:1", 1, "r"), State.PLACED, 0.0, gpus=(0,))


@pytest.mark.parametrize("is_asked", [True, False])
async def test_a_paused_keeper_holds_up_no_end(home, is_asked):
    async with launcher(home, {"r": shell("true")}) as agent:
        server = agent.server(start := await agent.run("r"))
        for keeper in server.parents()[:2]:
            keeper.suspend()
        agent.servers.stop(start) if is_asked else server.kill()
        reason = (await agent.next(start, events.ServerExited)).reason
        assert ("told to stop" if is_asked else "signal 9") in reason.message


@needs_root
async def test_a_server_is_killed_although_its_logs_disk_takes_no_writes(home):
    (logs := home / "store/logs").mkdir(parents=True)
    make = 'truncate -s 16M "$0"; mkfs.ext4 -q "$0"; mount -o loop "$0" "$1"'
    subprocess.run(["sh", "-ec", make, home / "image", logs], check=True)
    try:
        async with launcher(home, {"r": shell("echo ready; while :; do echo; sleep 0.01; done")}) as agent:
            server = agent.server(start := await agent.run("r"))
            subprocess.run(["fsfreeze", "--freeze", logs], check=True)
            await until(lambda: server.parents()[1].status() == "disk-sleep")
            agent.servers.kill(start)
            await agent.next(start, events.ServerExited)
            assert is_gone(server)
    finally:
        subprocess.run(["sh", "-c", 'fsfreeze --unfreeze "$0"; umount --lazy "$0"', logs], check=True)


async def test_a_dead_servers_worker_does_not_get_the_whole_grace(home):
    runtime = shell("(trap '' TERM; echo worker; exec sleep 600) & true", stop_grace="1h")
    async with launcher(home, {"r": runtime | {"ready": {"stdout": "worker"}}}) as agent:
        (worker,) = (server := agent.server(start := await agent.run("r"))).children()
        server.kill()
        await agent.next(start, events.ServerExited)
        assert is_gone(worker)


async def test_a_replicas_death_is_told_at_once_while_its_worker_lingers(home, monkeypatch):
    monkeypatch.setattr(supervision, "_EXPLAIN_ENDING_AFTER_S", 3600)
    runtime = shell("(trap '' TERM; echo worker; exec sleep 600) & true")
    async with launcher(home, {"r": runtime | {"ready": {"stdout": "worker"}}}) as agent:
        agent.server(start := await agent.run("r", deployment="chat")).kill()
        await agent.next(start, events.ServerExited)
        told = [event.reason.cause for event in agent.seen(start, events.ServerTrouble) if event.reason]
        assert told == ["processes_remain"]


async def test_an_exit_is_told_while_the_daemon_is_slow_to_clean_up(home):
    wait = ["timeout", "90", "sh", "-c", f"until [ -e {home}/etc/go ]; do sleep 0.05; done"]
    async with launcher(home, {"r": shell("true", daemon={"stop": wait})}) as agent:
        agent.server(start := await agent.run("r")).kill()
        await until(lambda: "yet to answer" in agent.trouble(start))
        (home / "etc/go").touch()
        await agent.next(start, events.ServerExited)


async def test_a_standbys_daemon_has_time_to_stop_it_before_that_counts_as_trouble(home, monkeypatch):
    monkeypatch.setattr(supervision, "STANDBY_EXIT_S", 2.0)
    stop = ["test", "-e", f"{home}/etc/go"]
    async with launcher(home, {"r": shell("true", daemon={"stop": stop})}) as agent:
        start, began = await agent.run("r"), time.monotonic()
        agent.servers.kill(start, is_standby=True)
        await until(lambda: "daemon" in agent.trouble(start))
        waited_s = time.monotonic() - began
        (home / "etc/go").touch()
        await agent.next(start, events.ServerExited)
        assert waited_s >= 2


async def test_a_launch_that_fails_ends_its_prestarted_process_first(home, monkeypatch):
    def no_port(_shunned: object = ()) -> None:
        raise OSError("too many open files")

    async with launcher(home, {"r": engine.runtime(home / "engine", prestart=True)}) as agent:
        agent.servers.begin_prestart(replace(START, state=State.QUEUED))
        await agent.next("s-1", events.Prestarted)
        monkeypatch.setattr(ports.Port, "choose", no_port)
        agent.servers.launch(START, Manifest(1, "m:1", ()), False)
        assert "too many open files" in (await agent.next("s-1", events.ServerExited)).reason.message
        assert not agent.servers.gpus.busy


async def test_a_power_cut_is_not_blamed_on_an_earlier_run(home):
    runtime = shell(f"[ -e {home}/etc/ran ] || {{ touch {home}/etc/ran; exit 3; }}")
    async with launcher(home, {"r": runtime}) as agent:
        agent.add_copy("m:1")
        for outcome in (events.ServerExited, events.ServerReady):
            agent.prepare(START)
            await agent.next("s-1", outcome)
        await until(Path(agent.servers.logs.files("s-1") + ".log").exists)
    keepers = [
        each
        for each in marked("WEIGHTLINE_AGENT_DIR", agent.root)
        if os.path.samefile(each.exe(), sys.executable)
    ]
    for keeper in keepers:
        keeper.suspend()
    kill_servers(home)
    await until(lambda: all(map(is_gone, keepers)))
    async with launcher(home, {}) as agent:
        assert agent.events[0].ended == {}
