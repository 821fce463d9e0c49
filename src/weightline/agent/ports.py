"""Ports for servers, and asking a server on one whether it is ready."""

import asyncio
import random
import socket
from contextlib import suppress

from weightline.records.reasons import Code, WeightlineError

PORTS = range(15_000, 20_000)
"""Below the kernel's ephemeral range, so that no outgoing connection takes one while a server loads."""
PROBE_TIMEOUT_S = 5.0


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
        first = random.randrange(len(PORTS))
        for number in (*PORTS[first:], *PORTS[:first]):
            with suppress(OSError), socket.socket() as trial:
                trial.bind(("", number))
                return cls(number)
        raise WeightlineError(Code.NO_CAPACITY, f"no port from {PORTS[0]} to {PORTS[-1]} is free")

    def release(self) -> None:
        self._claim.close()


async def answers(host: str, port: int, path: str | None) -> bool:
    """Whether it takes a connection and, given a path, answers a GET of it with a 2xx status."""
    try:
        async with asyncio.timeout(PROBE_TIMEOUT_S):
            reader, writer = await asyncio.open_connection(host, port)
            try:
                if path is None:
                    return True
                request = f"GET {path} HTTP/1.1\r\nHost: {endpoint(host, port)}\r\nConnection: close\r\n\r\n"
                writer.write(request.encode())
                version, status, *_ = (await reader.readline()).split()
                return version.startswith(b"HTTP/") and status.startswith(b"2")
            finally:
                writer.close()
    except (OSError, ValueError):
        return False


def endpoint(host: str, port: int) -> str:
    return f"[{host}]:{port}" if ":" in host and not host.startswith("[") else f"{host}:{port}"
