"""Where servers listen: a port for each, and the address that makes its endpoint reach it."""

import asyncio
import errno
import random
import socket
from collections.abc import Container
from contextlib import ExitStack, suppress
from itertools import chain, filterfalse
from pathlib import Path
from typing import NamedTuple

from weightline.common.config import is_loopback
from weightline.common.threads import in_thread
from weightline.records.reasons import Code, WeightlineError

PORTS = range(15_000, 20_000)
_EPHEMERAL_RANGE = Path("/proc/sys/net/ipv4/ip_local_port_range")
_RESERVED = _EPHEMERAL_RANGE.with_name("ip_local_reserved_ports")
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
    def hold(cls, before: int | None, held: ExitStack) -> int:
        """A server that is run again keeps the ports that routers know."""
        held.callback((port := cls(before) if before else cls.choose()).release)
        return port.number

    @classmethod
    def choose(cls, shunned: Container[int] = ()) -> "Port":
        """Ports that the kernel gives to connections come last, since one may take it at any time.

        Of its range, the kernel uses every other port for that, and the rest only once those have run out.
        """
        low, high = map(int, _EPHEMERAL_RANGE.read_text().split())
        spans = (span.split("-") for span in _RESERVED.read_text().replace(",", " ").split())
        reserved = {number for span in spans for number in range(int(span[0]), int(span[-1]) + 1)}
        safe = [number for number in PORTS if number in reserved or not low <= number <= high]
        safe = safe or [number for number in PORTS if (number - low) % 2]
        first = random.randrange(len(safe))
        order = (*safe[first:], *safe[:first], *PORTS)
        for number in chain(filterfalse(shunned.__contains__, order), order):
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

    def __init__(self, name: str, may_be_translated: bool, note: Path | None = None) -> None:
        """`note` remembers that an address was the machine's own, since a lost one looks translated."""
        self.name = name
        self._note = note if may_be_translated else None
        self._may_be_translated = may_be_translated
        self._known = asyncio.Event()
        self._addresses = Addresses(name, name)

    async def addresses(self) -> Addresses:
        await self._known.wait()
        return self._addresses

    async def track(self) -> None:
        """Follows a name's address. A launch or a probe thus never waits for a name server but once.

        Raises WeightlineError if the machine has lost its address, since it would then fail every server.
        """
        was_own = was_missing = False
        if self._note and not is_loopback(self.name):
            with suppress(OSError):
                noted = await in_thread("look-up", self._note.read_bytes)
                was_own = was_missing = noted == self.name.encode()
        while not is_loopback(self.name):
            try:
                self._addresses = await in_thread("look-up", self._look_up)
            except OSError:
                if not self._known.is_set():
                    self._addresses = Addresses("0.0.0.0", "127.0.0.1")
            self._known.set()
            is_watched = self._addresses.probe == self.name and (self._note or not self._may_be_translated)
            if was_own or is_watched:
                is_own = _is_local(self.name)
                if was_own and was_missing and not is_own:
                    raise WeightlineError(Code.BAD_CONFIG, self._loss())
                if is_own and not was_own and self._note:
                    with suppress(OSError):
                        await in_thread("look-up", self._note.write_text, self.name)
                was_own, was_missing = was_own or is_own, not is_own
            await asyncio.sleep(_LOOK_UP_EVERY_S)
        self._known.set()

    def _loss(self) -> str:
        advice = f", or delete {self._note} if it is now translated" if self._note else ""
        return f"this machine no longer has the address {self.name}; give its new one as --host{advice}"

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
    try:
        with socket.socket(socket.AF_INET6 if ":" in address else socket.AF_INET) as trial:
            trial.bind((address, 0))
    except OSError as error:
        return error.errno in (errno.EMFILE, errno.ENFILE, errno.EADDRINUSE)  # A shortage shows nothing.
    return True


def endpoint(host: str, port: int) -> str:
    return f"[{host}]:{port}" if ":" in host and not host.startswith("[") else f"{host}:{port}"
