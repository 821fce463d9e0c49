"""The CSI driver's leases, of which the agent keeps duplicates so that they outlast a driver that dies.

A lease belongs to an open file, and so lasts until its last descriptor is closed. Each datagram is a Pod's
UID, with the descriptor that replaces that Pod's last one, or with none.
"""

import asyncio
import os
import socket
from collections.abc import Collection, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

_MOST_UID_BYTES = 256


def _address(agent_socket: str) -> str:
    return f"{agent_socket}+"


def share(agent_socket: str, uid: str, descriptor: int | None) -> None:
    """It never waits, and is lost if the agent is away."""
    with suppress(OSError), socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as sender:
        sender.setblocking(False)
        sender.connect(_address(agent_socket))
        socket.send_fds(sender, [uid.encode()], [] if descriptor is None else [descriptor])


class Duplicates:
    """The agent's end."""

    def __init__(self) -> None:
        self._by_uid: dict[bytes, list[int]] = {}

    @contextmanager
    def receiving(self, agent_socket: str) -> Iterator[None]:
        """Raises OSError."""
        path, loop = Path(_address(agent_socket)), asyncio.get_running_loop()
        with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as receiver:
            path.unlink(missing_ok=True)
            receiver.bind(str(path))
            path.chmod(0o600)
            loop.add_reader(receiver, self._receive, receiver)
            try:
                yield
            finally:
                loop.remove_reader(receiver)
                self.keep_only(())

    def keep_only(self, uids: Collection[str]) -> None:
        for uid in self._by_uid.keys() - {uid.encode() for uid in uids}:
            self._close(uid)

    def _receive(self, receiver: socket.socket) -> None:
        uid, descriptors, _, _ = socket.recv_fds(receiver, _MOST_UID_BYTES, 1)
        for descriptor in descriptors:
            os.set_inheritable(descriptor, False)
        self._close(uid)
        self._by_uid[uid] = descriptors

    def _close(self, uid: bytes) -> None:
        for descriptor in self._by_uid.pop(uid, ()):
            os.close(descriptor)
