"""The one way by which a node reaches other nodes."""

import socket
import ssl
from collections.abc import Callable
from typing import TypeVar

from msgspec import msgpack

from weightline.net import channel
from weightline.net.channel import Channel, In
from weightline.net.pki.identity import Role

S = TypeVar("S")


class Network:
    """Makes a node's connections. This class uses the host's network, and a subclass may stand in for it."""

    def channel(
        self,
        decoder: "msgpack.Decoder[In]",
        peer_role: Role | None,
        on_open: "Callable[[Channel[In]], None] | None" = None,
    ) -> Channel[In]:
        """A connection for messages, not yet open."""
        return Channel(decoder, peer_role, on_open)

    async def dial(
        self,
        address: str,
        context: ssl.SSLContext,
        decoder: "msgpack.Decoder[In]",
        peer_role: Role | None,
        timeout_s: float,
    ) -> Channel[In]:
        """An open connection for messages. Raises OSError."""
        await self.route(timeout_s)
        return await channel.connect(
            self.via(address), context, lambda: self.channel(decoder, peer_role), timeout_s
        )

    def via(self, address: str, version: str | None = None, sends: bool = False) -> str:
        """The address to dial in order to reach `address`. Every connection to a node or the origin uses it.

        `version` names the version whose bytes it will bring, or take there if it `sends`. Raises OSError.
        """
        return address

    def stream(
        self, kind: Callable[[socket.socket, float], S], connection: socket.socket, timeout_s: float
    ) -> S:
        """A connection for chunks. The caller names its class, which lies in a layer above this one."""
        return kind(connection, timeout_s)

    async def route(self, timeout_s: float) -> None:
        """Awaited before traffic on a socket that a library owns. It may raise TimeoutError."""


HOST_NETWORK = Network()
