"""The agent's link, against stand-in controllers on real TLS connections."""

import asyncio
from random import Random

import pytest
from msgspec import msgpack

from tests.support.agent.scene import SPEC
from weightline.net.accept_queue import AcceptQueue
from weightline.net.channel import Channel
from weightline.net.listening import listening_socket
from weightline.net.network import HOST_NETWORK
from weightline.net.pki.authority import Authority
from weightline.net.pki.identity import Role
from weightline.protocol import controller_connection
from weightline.protocol.messages import FromAgent, Heartbeat, Hello, Rejection, Welcome
from weightline.records.reasons import Code, Reason, WeightlineError


class Cluster:
    def __init__(self) -> None:
        self.addresses: list[str] = []
        self.hellos: asyncio.Queue[tuple[str, Hello]] = asyncio.Queue()
        self.deaf: set[str] = set()
        self.refusals: list[Code] = []
        self.invitations: dict[str, str] = {}
        self.crowded = False
        self.connections: asyncio.Queue[str] = asyncio.Queue()
        self.beats: asyncio.Queue[str] = asyncio.Queue()

    def accept(self, channel: Channel, address: str) -> None:
        def hear(message: FromAgent) -> None:
            if address in self.deaf:
                return
            if isinstance(message, Heartbeat):
                channel.send(Heartbeat(self.invitations.get(address), self.crowded))
                self.beats.put_nowait(address)
            elif self.refusals:
                channel.send(Rejection(Reason(self.refusals.pop(0), "refused")))
            else:
                channel.send(Welcome(1, 7, tuple(self.addresses)))
                self.hellos.put_nowait((address, message))

        channel.on_message = hear
        self.connections.put_nowait(address)


@pytest.fixture
async def joined(tmp_path):
    """Three controllers, and the running link of an agent that was told of only the first."""
    authority, cluster, servers = Authority.create(tmp_path / "authority"), Cluster(), []
    context = authority.issue(tmp_path / "c", Role.CONTROLLER, "c").server_context()
    for index in range(3):

        def make(index: int = index) -> Channel:
            def opened(channel: Channel) -> None:
                cluster.accept(channel, cluster.addresses[index])

            return Channel(msgpack.Decoder(FromAgent), Role.AGENT, opened)

        listener = listening_socket("127.0.0.1", 0)
        servers.append(AcceptQueue(listener, context, make))
        cluster.addresses.append(f"127.0.0.1:{listener.getsockname()[1]}")
    context = authority.issue(tmp_path / "m", Role.AGENT, "m0").client_context()
    running = asyncio.create_task(
        controller_connection.ControllerConnection(
            cluster.addresses[:1], context, HOST_NETWORK, SPEC, lambda _: None, Random(0)
        ).run()
    )
    yield cluster, running
    running.cancel()
    for server in servers:
        server.close()


async def test_it_moves_as_the_same_process_to_controllers_that_it_learnt_of(joined):
    cluster, _ = joined
    hellos = []
    for _ in range(3):
        address, hello = await cluster.hellos.get()
        cluster.deaf.add(address)
        hellos.append(hello)
    assert cluster.deaf == {*cluster.addresses}
    assert [hello.incarnation for hello in hellos] == [0, 7, 7]
    assert len({hello.process_id for hello in hellos}) == 1


async def test_a_new_process_waits_out_a_failover_and_its_predecessor(joined):
    cluster, running = joined
    cluster.refusals += [Code.CATALOG_UNAVAILABLE, Code.NAME_IN_USE, Code.NAME_IN_USE]
    await cluster.hellos.get()
    assert not cluster.refusals and not running.done()


@pytest.mark.parametrize("code", [Code.NAME_IN_USE, Code.UNAUTHORIZED])
async def test_a_superseded_or_revoked_process_gives_up_at_once(joined, code):
    cluster, running = joined
    address, _ = await cluster.hellos.get()
    cluster.deaf.add(address)
    cluster.refusals.append(code)
    with pytest.raises(WeightlineError) as raised:
        await running
    assert raised.value.reason.code is code


async def test_it_moves_where_it_is_asked_to_and_stays_if_it_cannot_get_there(joined):
    cluster, _ = joined
    first, _ = await cluster.hellos.get()
    with listening_socket("127.0.0.1", 0) as mute:
        cluster.invitations[first] = f"127.0.0.1:{mute.getsockname()[1]}"
        for _ in range(3):
            assert await cluster.beats.get() == first
    cluster.invitations[first] = cluster.addresses[2]
    assert (await cluster.hellos.get())[0] == cluster.addresses[2]


async def test_it_makes_no_spare_connection_while_its_controller_is_crowded(joined, monkeypatch):
    cluster, _ = joined
    monkeypatch.setattr(controller_connection, "SPARE_DELAY_S", (0.6, 0.7))
    cluster.crowded = True
    first = await cluster.connections.get()
    for _ in range(3):
        await cluster.beats.get()
    assert cluster.connections.empty()
    cluster.crowded = False
    assert await cluster.connections.get() != first
