"""A crowd at a controller's door."""

import asyncio
import socket

from weightline.protocol import doorway
from weightline.protocol.authority import Authority
from weightline.protocol.identity import Role
from weightline.protocol.listening import listening_socket


async def test_callers_that_never_finish_fill_the_door_only_for_a_while(tmp_path, monkeypatch):
    monkeypatch.setattr(doorway, "MAX_UNFINISHED", 5)
    monkeypatch.setattr(doorway, "UNFINISHED_COUNTS_S", 1_000)
    monkeypatch.setattr(doorway, "STALE_S", 1_000)
    context = Authority.create(tmp_path / "a").issue(tmp_path / "c", Role.CONTROLLER, "c").server_context()
    begun: asyncio.Queue[None] = asyncio.Queue()

    def make() -> asyncio.Protocol:
        begun.put_nowait(None)
        return asyncio.Protocol()

    listener = listening_socket("127.0.0.1", 0)
    callers = [socket.create_connection(listener.getsockname()) for _ in range(12)]
    door = doorway.Doorway(listener, context, make)
    for _ in range(5):
        await begun.get()
    await asyncio.sleep(0.05)
    assert begun.empty()
    monkeypatch.setattr(doorway, "UNFINISHED_COUNTS_S", 0)
    for _ in range(7):
        await begun.get()
    door.close()
    for caller in callers:
        caller.close()
