"""Slow name servers, and names of either address family."""

import asyncio
import socket
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import pytest
from msgspec import msgpack

from weightline.install.addresses import Endpoint
from weightline.net import lookup
from weightline.net.accept_queue import AcceptQueue
from weightline.net.channel import Channel, connect, split_address
from weightline.net.listening import listening_socket
from weightline.net.pki.authority import Authority
from weightline.net.pki.identity import Role

NAME = "control.test"
needs_ipv6 = pytest.mark.skipif(not socket.has_dualstack_ipv6(), reason="this kernel has no IPv6")


class NameServer:
    """Knows NAME, and answers once `answering` is set."""

    def __init__(self) -> None:
        self.addresses = ["127.0.0.1"]
        self.answering = threading.Event()
        self.answering.set()
        self.queries = 0
        self._real = socket.getaddrinfo

    def __call__(self, host, *args, **kwargs):
        if host != NAME:
            return self._real(host, *args, **kwargs)
        self.queries += 1
        self.answering.wait(60)
        if not self.addresses:
            raise socket.gaierror(socket.EAI_AGAIN, "no name server answers")
        return [entry for address in self.addresses for entry in self._real(address, *args, **kwargs)]


@pytest.fixture
def names(monkeypatch):
    server = NameServer()
    monkeypatch.setattr(socket, "getaddrinfo", server)
    monkeypatch.setattr(lookup, "_names", {})
    yield server
    server.answering.set()


async def test_a_quiet_channel_keeps_a_firewall_from_forgetting_it(tmp_path):
    credentials = Authority.create(tmp_path / "a").issue(tmp_path / "c", Role.CONTROLLER, "c")
    listener = listening_socket("127.0.0.1", 0)
    with closing(AcceptQueue(listener, credentials.server_context(), asyncio.Protocol)):
        address, context = f"127.0.0.1:{listener.getsockname()[1]}", credentials.client_context()
        with closing(
            await connect(address, context, lambda: Channel(msgpack.Decoder(str), None), 60)
        ) as quiet:
            line = quiet._transport.get_extra_info("socket")
            assert line.getsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE)
            assert line.getsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE) <= 30


async def test_a_look_up_may_take_longer_than_the_limit_for_connecting(names, tmp_path):
    credentials = Authority.create(tmp_path / "a").issue(tmp_path / "c", Role.CONTROLLER, "c")
    listener = listening_socket("127.0.0.1", 0)
    names.answering.clear()
    asyncio.get_running_loop().call_later(2.5, names.answering.set)
    with closing(AcceptQueue(listener, credentials.server_context(), asyncio.Protocol)):
        address, context = f"{NAME}:{listener.getsockname()[1]}", credentials.client_context()
        channel = await connect(address, context, lambda: Channel(msgpack.Decoder(str), None), 2)
        assert channel.peer.name == "c"
        channel.close()


def test_callers_share_a_look_up(names):
    names.answering.clear()
    threading.Timer(0.2, names.answering.set).start()
    with ThreadPoolExecutor(8) as pool:
        assert list(pool.map(lookup.resolve, [NAME] * 8)) == [["127.0.0.1"]] * 8
    assert names.queries == 1


def test_the_last_answer_serves_while_name_servers_are_slow_or_down_and_a_new_one_replaces_it(
    names, monkeypatch
):
    monkeypatch.setattr(lookup, "FRESH_S", 0)
    lookup.resolve(NAME)
    names.answering.clear()
    names.addresses = []
    assert lookup.resolve(NAME) == ["127.0.0.1"]
    monkeypatch.setattr(lookup, "REFRESH_WAIT_S", 60)
    names.answering.set()
    assert lookup.resolve(NAME) == ["127.0.0.1"]
    names.addresses = ["127.0.0.2"]
    assert lookup.resolve(NAME) == ["127.0.0.2"]


def test_a_name_that_does_not_resolve_is_named(names):
    names.addresses = []
    with pytest.raises(OSError, match=f"cannot look up {NAME}"):
        lookup.resolve(NAME)


def test_the_address_that_answered_is_tried_first(names):
    names.addresses = ["127.0.0.2", "127.0.0.1"]
    with listening_socket("127.0.0.1", 0) as listener:
        lookup.connect(NAME, listener.getsockname()[1], 60).close()
    assert lookup.resolve(NAME) == ["127.0.0.1", "127.0.0.2"]


@needs_ipv6
@pytest.mark.parametrize("address", ["127.0.0.1", "::1"])
def test_a_node_that_is_known_by_name_is_reached_over_either_family(names, address):
    names.addresses = [address]
    for host in (NAME, split_address(Endpoint(NAME, 1).listen())[0]):
        with listening_socket(host, 0) as listener:
            lookup.connect(NAME, listener.getsockname()[1], 60).close()
