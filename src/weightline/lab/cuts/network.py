"""A network that holds a node's traffic while its switch is off."""

import asyncio
import socket
from collections.abc import Callable
from typing import cast

from msgspec import msgpack

from weightline.lab.cuts.switch import POLL_S, PartitionSwitch
from weightline.lab.wan.calls import Via, ask
from weightline.net.channel import Channel, In
from weightline.net.network import HOST_NETWORK, Network, S
from weightline.net.pki.identity import Role


def network_of(gate_file: str | None, site: str | None = None) -> Network:
    """The network of a node whose configuration has that `gate_file`. `site` is NAME@CARRIER."""
    if gate_file and site:
        return SiteNetwork(PartitionSwitch(gate_file), *site.split("@"))
    return SwitchedNetwork(PartitionSwitch(gate_file)) if gate_file else HOST_NETWORK


class SwitchedNetwork(Network):
    """The host's network, behind one node's switch."""

    def __init__(self, switch: PartitionSwitch) -> None:
        self._switch = switch

    def channel(
        self,
        decoder: "msgpack.Decoder[In]",
        peer_role: Role | None,
        on_open: "Callable[[Channel[In]], None] | None" = None,
    ) -> Channel[In]:
        return _SwitchedChannel(self._switch, decoder, peer_role, on_open)

    def stream(
        self, kind: Callable[[socket.socket, float], S], connection: socket.socket, timeout_s: float
    ) -> S:
        # Imported here so that controllers do not load the transfer code.
        from weightline.lab.cuts.stream import SwitchedStream

        return cast(S, SwitchedStream(self._switch, connection, timeout_s))

    async def route(self, timeout_s: float) -> None:
        if self._is_open():
            return
        async with asyncio.timeout(timeout_s):
            while not self._is_open():
                await asyncio.sleep(POLL_S)

    def _is_open(self) -> bool:
        return self._switch.can_send and self._switch.can_receive


class SiteNetwork(SwitchedNetwork):
    """The same in one of several sites, whose carrier takes every connection that leaves it."""

    def __init__(self, switch: PartitionSwitch, site: str, carrier: str) -> None:
        super().__init__(switch)
        self._site = site
        self._carrier = carrier
        self._entrances: dict[Via, str] = {}

    def via(self, address: str, version: str | None = None, sends: bool = False) -> str:
        if (via := Via(self._site, address, version, sends)) not in self._entrances:
            self._entrances[via] = ask(self._carrier, via, str)
        return self._entrances[via]


class _SwitchedChannel(Channel[In]):
    """Keeps what it may not send or deliver yet, and looks at the switch again every POLL_S."""

    def __init__(
        self,
        switch: PartitionSwitch,
        decoder: "msgpack.Decoder[In]",
        peer_role: Role | None,
        on_open: "Callable[[Channel[In]], None] | None",
    ) -> None:
        super().__init__(decoder, peer_role, on_open)
        self._switch = switch
        self._unsent: list[bytes] = []
        self._retry: asyncio.TimerHandle | None = None

    def _read(self) -> None:
        if self._switch.can_receive:
            super()._read()
        else:
            self._retry_later()

    def _write(self, frames: bytes) -> None:
        self._unsent.append(frames)
        self._write_unsent()

    def _write_unsent(self) -> None:
        if not self._switch.can_send:
            self._retry_later()
            return
        unsent, self._unsent = self._unsent, []
        for frames in unsent:
            super()._write(frames)

    def _release(self) -> None:
        # The other end must not learn of the close through a cut link.
        if self._switch.can_send:
            super()._release()
        else:
            asyncio.get_running_loop().call_later(POLL_S * 10, self._release)

    def _retry_later(self) -> None:
        if self._retry is None and not self.closed:
            self._retry = asyncio.get_running_loop().call_later(POLL_S, self._resume)

    def _resume(self) -> None:
        self._retry = None
        self._write_unsent()
        self._read()
