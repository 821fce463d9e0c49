"""A crowd at a controller's door."""

import asyncio
import socket
import time

import pytest
import uvloop
from msgspec import msgpack

from weightline.net import accept_queue
from weightline.net.channel import Channel, connect
from weightline.net.listening import listening_socket
from weightline.net.pki.authority import Authority
from weightline.net.pki.identity import Role


async def test_callers_that_never_finish_fill_the_door_only_for_a_while(tmp_path, monkeypatch):
    monkeypatch.setattr(accept_queue, "MAX_UNFINISHED", 5)
    monkeypatch.setattr(accept_queue, "UNFINISHED_COUNTS_S", 1_000)
    monkeypatch.setattr(accept_queue, "STALE_S", 1_000)
    context = Authority.create(tmp_path / "a").issue(tmp_path / "c", Role.CONTROLLER, "c").server_context()
    begun: asyncio.Queue[None] = asyncio.Queue()

    def make() -> asyncio.Protocol:
        begun.put_nowait(None)
        return asyncio.Protocol()

    listener = listening_socket("127.0.0.1", 0)
    callers = [socket.create_connection(listener.getsockname()) for _ in range(12)]
    door = accept_queue.AcceptQueue(listener, context, make)
    for _ in range(5):
        await begun.get()
    await asyncio.sleep(0.05)
    assert begun.empty()
    monkeypatch.setattr(accept_queue, "UNFINISHED_COUNTS_S", 0)
    for _ in range(7):
        await begun.get()
    door.close()
    for caller in callers:
        caller.close()


async def test_no_handshake_is_begun_for_a_caller_that_has_gone(tmp_path):
    context = Authority.create(tmp_path / "a").issue(tmp_path / "c", Role.CONTROLLER, "c").https_context()
    begun: asyncio.Queue[None] = asyncio.Queue()
    listener = listening_socket("127.0.0.1", 0)
    with socket.create_connection(listener.getsockname()):
        for _ in range(20):
            socket.create_connection(listener.getsockname()).close()
        door = accept_queue.AcceptQueue(
            listener, context, lambda: begun.put_nowait(None) or asyncio.Protocol(), 1_000
        )
        await begun.get()
        await asyncio.sleep(0.1)
        assert begun.empty()
        door.close()


@pytest.mark.parametrize("hangs_up", [True, False])
def test_a_handshake_that_is_dropped_or_ignored_fails_without_a_logged_error(tmp_path, hangs_up):
    context = Authority.create(tmp_path / "a").issue(tmp_path / "m", Role.AGENT, "m").client_context()
    logged = []

    async def knock() -> None:
        loop = asyncio.get_running_loop()
        loop.set_exception_handler(lambda _, details: logged.append(details))
        with listening_socket("127.0.0.1", 0) as door:
            if hangs_up:
                loop.call_later(0.05, door.close)
            with pytest.raises(OSError):
                address = f"127.0.0.1:{door.getsockname()[1]}"
                await connect(address, context, lambda: Channel(msgpack.Decoder(str), None), 0.3)
        await asyncio.sleep(0.05)

    uvloop.run(knock())
    assert not logged


async def test_a_request_has_waited_since_it_reached_the_host_but_not_while_its_caller_paused(tmp_path):
    credentials = Authority.create(tmp_path / "a").issue(tmp_path / "c", Role.CONTROLLER, "c", ["127.0.0.1"])
    waits: asyncio.Queue[float] = asyncio.Queue()

    class Server(asyncio.Protocol):
        def connection_made(self, transport) -> None:
            self.socket = transport.get_extra_info("socket")

        def data_received(self, data: bytes) -> None:
            waits.put_nowait(door.waited_s(self.socket))

    listener = listening_socket("127.0.0.1", 0)
    door = accept_queue.AcceptQueue(listener, credentials.server_context(), Server)
    began = time.monotonic()
    with socket.create_connection(listener.getsockname()) as plain:
        time.sleep(0.3)
        # The wait counts from the last bytes before the accept, so the handshake must not begin first.
        while not door._arrived_at:
            await asyncio.sleep(0)
        with await asyncio.to_thread(credentials.client_context().wrap_socket, plain) as caller:
            await asyncio.sleep(0.5)
            caller.sendall(b"first")
            assert 0.25 < await waits.get() < time.monotonic() - began - 0.3
            began = time.monotonic()
            caller.sendall(b"second")
            time.sleep(0.1)
            assert 0.08 < await waits.get() < time.monotonic() - began + 0.05
    door.close()
