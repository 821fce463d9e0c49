"""Where servers listen: a port for each, and the address that makes its endpoint reach it."""

import asyncio
import random
import socket
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

from weightline.common.config import is_loopback
from weightline.common.threads import in_thread
from weightline.records.reasons import Code, WeightlineError

PORTS = range(15_000, 20_000)
_EPHEMERAL_RANGE = Path("/proc/sys/net/ipv4/ip_local_port_range")
_LOOK_UP_EVERY_S = 10.0


class Port:
    """Claims a name for the port, which other agents on this machine respect. The port itself stays free."""

    def __init__(self, number: int) -> None:
        self.number = number
        self._claim = socket.socket(socket.AF_UNIX)
        try:
            self._claim.bind(f"\0weightline-port-{number}")
        except OSError:
            self.release()
            raise

    @classmethod
    def choose(cls) -> "Port":
        """Ports in the kernel's ephemeral range come last, since a connection may take one at any time."""
        low, high = map(int, _EPHEMERAL_RANGE.read_text().split())
        safe = [number for number in PORTS if not low <= number <= high] or PORTS
        first = random.randrange(len(safe))
        for number in (*safe[first:], *safe[:first], *PORTS):
            with suppress(OSError), socket.socket() as trial:
                trial.bind(("", number))
                return cls(number)
        raise WeightlineError(Code.NO_CAPACITY, f"no port from {PORTS[0]} to {PORTS[-1]} is free")

    def release(self) -> None:
        self._claim.close()


class Addresses(NamedTuple):
    listen: str
    """What a server is told to listen on."""
    probe: str
    """Where the agent calls it."""


class ServerNetwork:
    """The host in this machine's endpoints. It is how others reach the machine, and may mean nothing here."""

    def __init__(self, name: str, may_be_translated: bool) -> None:
        self.name = name
        self._may_be_translated = may_be_translated
        self._known = asyncio.Event()
        self._addresses = Addresses(name, name)

    async def addresses(self) -> Addresses:
        await self._known.wait()
        return self._addresses

    async def track(self) -> None:
        """Follows a name's address. A launch or a probe thus never waits for a name server but once."""
        while not is_loopback(self.name):
            try:
                self._addresses = await in_thread("look-up", self._look_up)
            except OSError:
                if not self._known.is_set():
                    self._addresses = Addresses("0.0.0.0", "127.0.0.1")
            self._known.set()
            await asyncio.sleep(_LOOK_UP_EVERY_S)
        self._known.set()

    def _look_up(self) -> Addresses:
        found = socket.getaddrinfo(self.name, None, type=socket.SOCK_STREAM)
        addresses = [str(entry[4][0]) for entry in sorted(found, key=lambda entry: entry[0])]
        for address in addresses:
            if not is_loopback(address) and _is_local(address):
                return Addresses(address, address)
        first = addresses[0]
        everywhere, loopback = ("::", "::1") if ":" in first else ("0.0.0.0", "127.0.0.1")
        if is_loopback(first):
            # Debian gives a machine's own name a loopback address, which no other machine can reach.
            return Addresses(everywhere, first)
        return Addresses(everywhere, loopback) if self._may_be_translated else Addresses(first, first)


def _is_local(address: str) -> bool:
    with suppress(OSError), socket.socket(socket.AF_INET6 if ":" in address else socket.AF_INET) as trial:
        trial.bind((address, 0))
        return True
    return False


def endpoint(host: str, port: int) -> str:
    return f"[{host}]:{port}" if ":" in host and not host.startswith("[") else f"{host}:{port}"
