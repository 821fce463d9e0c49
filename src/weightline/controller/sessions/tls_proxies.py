"""Listening for agents and controllers through proxy processes, as many as the connections need."""

import asyncio
import logging
import math
import os
import socket
import subprocess
import sys
from collections.abc import Callable
from typing import Any

from msgspec import msgpack

from weightline.controller.clock import Clock
from weightline.controller.sessions import tls_proxy
from weightline.controller.sessions.tls_proxy import Event, ProxyChannel
from weightline.etcd.supervisor import tether
from weightline.net.channel import split_address
from weightline.net.listening import listening_socket
from weightline.net.pki.identity import Credentials
from weightline.net.pki.site_trust import SiteTrust

CONNECTIONS_A_PROXY = 750
MAX_PROXIES = 16
CHECK_S = 0.25

log = logging.getLogger(__name__)


async def serve(
    node: str,
    address: str,
    credentials: Credentials,
    make: Callable[[], asyncio.Protocol],
    clock: Clock,
    trust: SiteTrust | None = None,
) -> None:
    """Runs until cancelled. To each protocol, its connection looks like any other TLS connection."""
    proxies: list[_TlsProxy] = []
    trust = trust or SiteTrust(credentials)

    def tell_authorities() -> None:
        for each in proxies:
            if each.is_connected:
                each.line.post(tls_proxy.AUTHORITIES, msgpack.encode(trust.admitted))

    trust.on_change = tell_authorities
    with listening_socket(*split_address(address)) as listener:
        try:
            while True:
                for ended in [each for each in proxies if each.process.poll() is not None]:
                    log.warning("a proxy process ended with status %d", ended.process.returncode)
                    proxies.remove(ended)
                connections = sum(len(each.protocols) for each in proxies)
                while len(proxies) <= min(connections // CONNECTIONS_A_PROXY, MAX_PROXIES - 1):
                    proxies.append(_TlsProxy(node, credentials, listener, make))
                    await proxies[-1].connect()
                    tell_authorities()
                clock.passed_on_s = min(each.echoed_s for each in proxies)
                for each in proxies:
                    each.line.post(tls_proxy.ECHO, msgpack.encode(clock.listening_s))
                await asyncio.sleep(CHECK_S)
        finally:
            for each in proxies:
                each.process.kill()
                each.process.wait()


class _TlsProxy:
    """The controller's end of one proxy process, and the connections that it carries."""

    def __init__(
        self,
        node: str,
        credentials: Credentials,
        listener: socket.socket,
        make: Callable[[], asyncio.Protocol],
    ) -> None:
        self.protocols: dict[int, asyncio.Protocol] = {}
        self.line = ProxyChannel()
        self.line.on_message, self.line.on_close = self._receive, self._ended
        self._make = make
        self.is_connected = False
        self.echoed_s = -math.inf
        self._socket, far_end = socket.socketpair()
        with far_end:
            shared = listener.fileno(), far_end.fileno()
            command = [sys.executable, "-P", "-m", tls_proxy.__name__, node, str(credentials.folder)]
            self.process = subprocess.Popen(
                [sys.executable, "-I", "-S", tether.__file__, str(os.getpid()), *command, *map(str, shared)],
                stdin=subprocess.DEVNULL,
                pass_fds=shared,
                process_group=0,
            )

    async def connect(self) -> None:
        await asyncio.get_running_loop().connect_accepted_socket(lambda: self.line, self._socket)
        self.is_connected = True

    def hang_up(self, number: int) -> None:
        if protocol := self.protocols.pop(number, None):
            self.line.post(number, None)
            asyncio.get_running_loop().call_soon(protocol.connection_lost, None)

    def _receive(self, events: list[Event]) -> None:
        for number, content in events:
            try:
                if isinstance(content, bytes):
                    if number == tls_proxy.ECHO:
                        self.echoed_s = msgpack.decode(content, type=float)
                    elif protocol := self.protocols.get(number):
                        protocol.data_received(content)
                elif content is None:
                    self.hang_up(number)
                else:
                    self.protocols[number] = self._make()
                    self.protocols[number].connection_made(_Transport(self, number, content))
            except Exception:
                # One caller's bad message must not end the other connections of this proxy.
                log.exception("closing a connection whose message could not be handled")
                self.hang_up(number)

    def _ended(self) -> None:
        self.process.kill()
        for number in list(self.protocols):
            self.hang_up(number)


class _Transport(asyncio.Transport):
    def __init__(self, carrier: _TlsProxy, number: int, certificate: dict[str, Any]) -> None:
        super().__init__({"peercert": certificate})
        self._carrier = carrier
        self._number = number

    def write(self, data: Any) -> None:
        """In pieces, so that a message which is too large ends only the connection that it is for."""
        for at in range(0, len(data), tls_proxy.BATCH_BYTES):
            self._carrier.line.post(self._number, data[at : at + tls_proxy.BATCH_BYTES])

    def get_write_buffer_size(self) -> int:
        """The proxy does the buffering, and hangs up on a peer that is too far behind."""
        return 0

    def is_closing(self) -> bool:
        return self._number not in self._carrier.protocols

    def close(self) -> None:
        self._carrier.hang_up(self._number)
