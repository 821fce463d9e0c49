"""Checks that a start's endpoint leads to its own server, and that the server answers there."""

import asyncio
import errno
import os
import socket
import time
from contextlib import suppress
from ipaddress import ip_address
from itertools import islice
from typing import NamedTuple

from weightline.agent.launcher import sockets
from weightline.agent.launcher.ports import ServerNetwork, endpoint
from weightline.agent.launcher.processes import descendants, pids, user_of
from weightline.common.config import is_loopback
from weightline.common.threads import in_thread

PROBE_TIMEOUT_S = 5.0
_SEARCH_EVERY_S = 5.0
"""While connections are refused, the kernel's table of sockets is searched for the cause no more often."""
_BODY_WAIT_S = 0.02
_OWN_SHORTAGES = (errno.EMFILE, errno.ENFILE, errno.ENOMEM, errno.ENOBUFS)


class Failure(NamedTuple):
    message: str
    absent: bool = False
    """Nothing listens on the port, as is normal while a server loads."""
    may_be_waiting: bool = False
    """The server does nothing, but nothing shows that it will not go on."""


class Probe:
    """Probes one server's port."""

    def __init__(self, host: ServerNetwork, port: int, path: str | None) -> None:
        self._host = host
        self._port = port
        self._path = path
        self._own_socket: tuple[str, str] | None = None
        """A descriptor's path under /proc, and the listening socket that it held."""
        self._refusal: tuple[float, Failure] | None = None

    async def check(self, parent: int | None) -> Failure | None:
        """The listener must descend from `parent`, if given. Raises OSError if the agent cannot tell."""
        listen, address = await self._host.addresses()
        where = endpoint(address, self._port)
        try:
            async with asyncio.timeout(PROBE_TIMEOUT_S):
                failure = await self._ask(address)
        except TimeoutError:
            return Failure(f"{where} gave no answer in {PROBE_TIMEOUT_S:g} s")
        except OSError as error:
            if error.errno in _OWN_SHORTAGES:
                raise
            # With several addresses, as `localhost` has, the error has no number.
            if error.errno not in (errno.ECONNREFUSED, None):
                return Failure(f"{where} cannot be reached: {os.strerror(error.errno or 0)}")
            if self._refusal is None or time.monotonic() - self._refusal[0] > _SEARCH_EVERY_S:
                self._refusal = time.monotonic(), await in_thread("probe", self._explain_refusal, where)
            return self._refusal[1]
        if parent is None or self._still_listens():
            return failure
        return await in_thread("probe", self._check_owner, parent, listen) or failure

    async def _ask(self, address: str) -> Failure | None:
        reader, writer = await asyncio.open_connection(address, self._port)
        try:
            if self._path is None:
                return None
            host = endpoint(self._host.name, self._port)
            writer.write(f"GET {self._path} HTTP/1.1\r\nHost: {host}\r\nConnection: close\r\n\r\n".encode())
            with suppress(ValueError):
                version, status, *_ = (await reader.readline()).decode("ascii", "replace").split()
                if version.startswith("HTTP/") and status.isdigit():
                    # Closing with a part of the reply unread would make the server log a reset.
                    with suppress(OSError):
                        async with asyncio.timeout(_BODY_WAIT_S):
                            await reader.read(1 << 16)
                    return None if status[0] == "2" else Failure(f"GET {self._path} answers {status[:3]}")
            return Failure(f"GET {self._path} gets no HTTP reply")
        finally:
            writer.close()

    def _explain_refusal(self, where: str) -> Failure:
        if listening := sorted({each.address for each in sockets.listeners(self._port).values()}):
            return Failure(f"nothing listens on {where}; that port is open only on {', '.join(listening)}")
        return Failure(f"nothing listens on {where}", absent=True)

    def _still_listens(self) -> bool:
        """Whether the server still has the socket that it was seen with.

        If so, nobody else can have the port.
        """
        with suppress(OSError):
            return self._own_socket is not None and _held_by(self._own_socket[0]) == self._own_socket[1]
        return False

    def _check_owner(self, parent: int, listen: str) -> Failure | None:
        found = sockets.listeners(self._port)
        listeners = {name: each for name, each in found.items() if _may_overlap(each.address, listen)}
        if not listeners:
            return Failure(f"nothing listens on port {self._port} any more")
        addresses = [listener.address for listener in listeners.values()]
        if not is_loopback(self._host.name) and all(map(is_loopback, addresses)):
            return Failure(f"port {self._port} is open only on loopback, so other machines cannot reach it")
        strangers, unreadable_users = set(listeners), set()
        for pid in descendants(parent):
            if (descriptors := _descriptors(pid)) is None:
                unreadable_users.add(user_of(pid))
            for path, held in descriptors or ():
                strangers.discard(held)
                if not strangers:
                    self._own_socket = path, held
                    return None
        # An unreadable process may hold what its user opened, if nobody else is seen with that.
        if all(listeners[name].user in unreadable_users for name in strangers):
            everyones = (held for pid in pids() for _, held in _descriptors(pid) or ())
            if strangers.isdisjoint(everyones):
                return None
        return Failure(f"a program that is no part of the server has taken port {self._port}")


def _may_overlap(*addresses: str) -> bool:
    """A program on the same port of another address gets none of a server's connections."""
    try:
        one, other = map(ip_address, addresses)
    except ValueError:  # The name `localhost` stands for several.
        return True
    return one == other or one.is_unspecified or other.is_unspecified


def _descriptors(pid: int) -> list[tuple[str, str]] | None:
    """The path of each under /proc, and what it holds. None if the agent may not look.

    A process that is not dumpable closes `fd` to an ordinary user, but not `fdinfo` to its namespace's owner.
    """
    for folder in (f"/proc/{pid}/fd", f"/proc/{pid}/fdinfo"):
        found = []
        try:
            for path in (f"{folder}/{number}" for number in os.listdir(folder)):
                with suppress(FileNotFoundError):
                    found.append((path, _held_by(path)))
        except PermissionError:
            continue
        except (FileNotFoundError, ProcessLookupError):
            pass
        return found
    return None


def _held_by(path: str) -> str:
    """A socket is named as under /proc/PID/fd. Raises OSError."""
    if "/fdinfo/" not in path:
        return os.readlink(path)
    mount, inode = _mount_and_inode(path)
    with socket.socket(socket.AF_UNIX) as own:
        is_socket = mount == _mount_and_inode(f"/proc/self/fdinfo/{own.fileno()}")[0]
    return f"socket:[{inode}]" if is_socket else ""


def _mount_and_inode(path: str) -> tuple[str, str]:
    with open(path) as lines:
        fields = {
            name: value.strip() for name, _, value in (line.partition(":") for line in islice(lines, 4))
        }
    if "ino" not in fields:
        raise PermissionError(errno.EACCES, "Linux shows no inode there before 5.14")
    return fields["mnt_id"], fields["ino"]
