"""Connections through a third site, for two that cannot dial each other, as when both are behind NAT.

Only a trusted site carries them, and it is believed about who is at the other end.
"""

import logging
from collections.abc import Callable, Mapping
from typing import Protocol

from msgspec import DecodeError

from weightline.net.channel import Channel
from weightline.net.pki.site_trust import visitor
from weightline.sites.home import Home
from weightline.sites.messages import DECODER, BetweenSites, Carried, Carry

NEAREST = 3
"""A tunnel leads through one of this many nearest sites."""

log = logging.getLogger(__name__)


class Way(Protocol):
    """A link to a site."""

    site: str
    tenure: int
    channel: Channel[BetweenSites]
    round_trip_s: float


class Tunnel(Channel[BetweenSites]):
    def __init__(self, way: Way, site: str, id: int, forget: Callable[[], object]) -> None:
        super().__init__(DECODER, None)
        self.way, self.id = way, id
        self._site = site
        self._forget = forget

    @property
    def arriving_bytes(self) -> int:
        return self.way.channel.arriving_bytes

    def _write(self, frames: bytes) -> None:
        self.way.channel.send(Carry(self._site, self.id, frames))

    def _release(self) -> None:
        self._forget()
        self._write(b"")


class Tunnels:
    def __init__(self, home: Home, ways: Mapping[str, Way], accept: Callable[[Tunnel], None]) -> None:
        self._home = home
        self._ways = ways
        self._accept = accept
        self._open: dict[tuple[str, int], Tunnel] = {}

    def dial(self, site: str) -> Tunnel | None:
        ways = sorted(filter(self._may_carry, self._ways.values()), key=lambda way: way.round_trip_s)
        if not ways:
            return None
        tunnel = self._make(self._home.rng.choice(ways[:NEAREST]), site, self._home.rng.getrandbits(62))
        tunnel.way.channel.send(Carry(site, tunnel.id, None))
        return tunnel

    def receive(self, way: Way, message: Carry | Carried) -> None:
        if isinstance(message, Carry):
            self._pass_on(way, message)
        elif self._may_carry(way):
            self._deliver(way, message)

    def close_those_through(self, way: Way) -> None:
        for tunnel in [each for each in self._open.values() if each.way is way]:
            tunnel.close()

    def _may_carry(self, way: Way) -> bool:
        site = self._home.known.get(way.site)
        return site is not None and not (site.guest or isinstance(way.channel, Tunnel))

    def _pass_on(self, way: Way, message: Carry) -> None:
        if (onward := self._ways.get(message.to)) and not isinstance(onward.channel, Tunnel):
            onward.channel.send(Carried(way.site, way.tenure, message.id, message.frames))
        elif message.frames != b"":
            way.channel.send(Carried(message.to, 0, message.id, b""))

    def _deliver(self, way: Way, message: Carried) -> None:
        tunnel, site = self._open.get((message.sender, message.id)), self._home.known.get(message.sender)
        if message.frames is None:
            if tunnel is None and site and site.tenure == message.tenure:
                tunnel = self._make(way, site.name, message.id)
                tunnel.peer = visitor(site.name, site.authority)
                self._accept(tunnel)
        elif tunnel and not message.frames:
            tunnel.close()
        elif tunnel:
            try:
                tunnel.data_received(message.frames)
            except DecodeError as error:
                log.warning("site %s sent an unreadable message: %s", message.sender, error)
                tunnel.close()

    def _make(self, way: Way, site: str, id: int) -> Tunnel:
        tunnel = self._open[site, id] = Tunnel(way, site, id, lambda: self._open.pop((site, id)))
        return tunnel
