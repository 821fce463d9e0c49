"""With no path to probe, a server is well only while it listens, and accepts connections or works."""

import socket
import sys

import pytest
from msgspec.structs import replace

from tests.support.agent.confined import home
from tests.support.agent.launcher import launcher, until
from weightline.agent.launcher import sockets, standstill, supervision
from weightline.policy.agent import events
from weightline.records.manifests import Manifest
from weightline.records.starts import Member, Start, StartSpec, State

__all__ = ["home"]
SERVER = """
import os, socket, sys, time
def wait_while(name):
    while os.path.exists(f"{sys.argv[1]}/{name}"):
        time.sleep(0.01)
wait_while("mute")
print("ready")
wait_while("deaf")
listener = socket.create_server((sys.argv[2], int(sys.argv[3])), backlog=4000)
while not (order := (client := listener.accept()[0]).recv(9)):
    client.close()
if order == b"close":
    listener.close()
while order == b"spin":
    pass
time.sleep(600)
"""


@pytest.fixture(autouse=True)
def haste(monkeypatch):
    monkeypatch.setattr(supervision, "HEALTH_PERIOD_S", 0.25)
    monkeypatch.setattr(supervision, "EXPLAIN_AFTER_S", 0.2)


def runtimes(home, **keys: object) -> dict:
    command = [sys.executable, "-uISc", SERVER, f"{home}/etc", "{host}", "{port}"]
    return {"r": {"command": command, "ready": {"stdout": "ready"}, "unhealthy_timeout": "1h", **keys}}


def tell(agent, start: str, order: bytes) -> socket.socket:
    client = socket.create_connection(agent.seen(start, events.ServerLaunched)[0].endpoint.split(":"))
    client.sendall(order)
    return client


async def test_its_text_makes_no_server_ready_before_it_listens(home):
    (home / "etc/deaf").touch()
    async with launcher(home, runtimes(home)) as agent:
        start = agent.launch("r")
        await until(
            lambda: "nothing listens" in agent.trouble(start) or agent.seen(start, events.ServerReady)
        )
        assert not agent.seen(start, events.ServerReady)
        (home / "etc/deaf").unlink()
        await agent.next(start, events.ServerReady)


async def test_a_port_that_closed_while_no_agent_ran_is_noticed(home):
    async with launcher(home, runtimes(home)) as agent:
        start = await agent.run("r")
    with tell(agent, start, b"close") as client:
        await until(lambda: not sockets.listeners(client.getpeername()[1]))
    async with launcher(home, runtimes(home)) as agent:
        trouble = agent.events[0].adopted[0].trouble
        assert trouble and trouble.cause == "unhealthy"


@pytest.mark.parametrize("fault", ["is paused", "do nothing"])
async def test_a_server_that_accepts_nothing_is_unhealthy_for_any_agent(home, fault):
    async with launcher(home, runtimes(home)) as agent:
        server = agent.server(start := await agent.run("r"))
        server.suspend() if fault == "is paused" else tell(agent, start, b"hang").close()
        await until(lambda: fault in agent.trouble(start))
    async with launcher(home, runtimes(home)) as agent:
        await until(lambda: fault in agent.trouble(start))
        assert all(event.reason for event in agent.seen(start, events.ServerTrouble))
        if fault == "is paused":
            server.resume()
            await until(lambda: not agent.trouble(start))


@pytest.mark.parametrize("work", [b"spin", b"wait"])
async def test_a_server_that_is_busy_with_a_request_stays_healthy(home, work):
    probes = 1.5 * standstill.STILL_AFTER_S / supervision.HEALTH_PERIOD_S
    async with launcher(home, runtimes(home)) as agent:
        with tell(agent, start := await agent.run("r"), work) as client:
            port, before = client.getpeername()[1], agent.seen(start, events.ServerTrouble)
            if work == b"spin":
                client.close()
            await until(lambda: any(each.queued > probes for each in sockets.listeners(port).values()))
            assert agent.seen(start, events.ServerTrouble) == before


@pytest.mark.parametrize("ready", [{}, {"stdout": "ready", "ranks": "head"}])
async def test_a_prestarted_member_must_start_up_as_rank_0_does(home, ready):
    member = Member("s-group", 1, ("a", "b"), ("h0", "h1"), 5)
    start = Start("s-1", StartSpec("m:1", 0, "r"), State.PLACED, 0.0, member=member)
    defined = runtimes(home, ready=ready, prestart=True, on_load={"command": ["true"]})
    (home / "etc/mute").touch()
    if ready:
        (home / "etc/deaf").touch()
    async with launcher(home, defined | {"hasty": defined["r"] | {"ready_timeout": 2}}) as agent:
        agent.add_copy("m:1")
        agent.servers.begin_prestart(replace(start, spec=StartSpec("m:1", 0, "hasty")))
        await until(lambda: agent.seen("s-1", events.PrestartEnded | events.Prestarted))
        assert not agent.seen("s-1", events.Prestarted)
        (home / "etc/mute").unlink()
        agent.servers.begin_prestart(start)
        await agent.next("s-1", events.Prestarted)
        agent.servers.launch(start, Manifest(1, "m:1", ()), False)
        await agent.next("s-1", events.ServerReady)
