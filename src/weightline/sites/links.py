"""One connection from this site's leader to the leader of each other site.

Both ends dial while they have none, and either connection serves both ways. So a site behind NAT needs no
setting, and a new leader is known everywhere as soon as it has dialled. Two that cannot dial each other meet
through a third.
"""

import asyncio
import logging
import math
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass

from weightline.common.waiting import within
from weightline.net.channel import Channel
from weightline.net.pki.identity import Role
from weightline.net.pki.site_trust import visitor
from weightline.policy.sites.membership import are_linked
from weightline.records.reasons import WeightlineError
from weightline.records.sites import Site
from weightline.sites.home import Home
from weightline.sites.messages import (
    DECODER,
    Beat,
    BetweenSites,
    Carried,
    Carry,
    Dismissed,
    Follower,
    Hello,
    Members,
)
from weightline.sites.tunnels import Tunnel, Tunnels

BEAT_S = 1.0
BEATS_A_SECOND = 25
"""With more sites than this, each hears a beat less often."""
SILENT_BEATS = 2
SILENT_MARGIN_S = 3.0
DIAL_TIMEOUT_S = 3.0
GREETING_TIMEOUT_S = 5.0
TUNNEL_AFTER_S = 1.5
FIRST_PAUSE_S = 0.2
LONGEST_PAUSE_S = 2.0
TRIES_FOR_THE_LEADER = 12
DIALS_A_SECOND = 10
"""While many sites are away, the pauses grow until only this many are dialled."""

log = logging.getLogger(__name__)


@dataclass(eq=False)
class Link:
    site: str
    tenure: int
    term: tuple[int, int]
    channel: Channel[BetweenSites]
    authority: str
    """The one that vouched for the other end."""
    dialled: bool
    heard_s: float
    beat_s: float = -math.inf
    asked_s: float = -math.inf
    """When it was first sent a question since it was last heard."""
    arriving: int = 0
    lag: float | None = None
    """The other's clock in its last beat, less ours when that came."""
    round_trip_s: float = 0.0
    roll: int | None = None

    @property
    def is_tunnelled(self) -> bool:
        return isinstance(self.channel, Tunnel)


class Links:
    def __init__(self, home: Home) -> None:
        self.open: dict[str, Link] = {}
        self.roll = 0
        self.on_open: Callable[[Link], None] = lambda _: None
        self.on_message: Callable[[Link, BetweenSites], None] = lambda *_: None
        self.on_stranger: Callable[[Channel[BetweenSites], BetweenSites], None] = lambda c, _: c.close()
        self._home = home
        self._term: tuple[int, int] | None = None
        self._unlinked_s: dict[str, float] = {}
        self._attempts: dict[str, tuple[float, float]] = {}
        """When each site may be dialled again, and the pause that led to that."""
        self._dialling: dict[tuple[str, str], asyncio.Task[None]] = {}
        self._has_left = False
        self._tunnels = Tunnels(home, self.open, self.accept)

    @property
    def beat_s(self) -> float:
        return max(BEAT_S, len(self._home.known) / BEATS_A_SECOND)

    def unlinked_s(self, site: str) -> float:
        """For how long this leader has had no link to it."""
        return self._home.awake_s() - self._unlinked_s.get(site, math.inf)

    def tick(self) -> None:
        home, now = self._home, self._home.awake_s()
        if not self._follow_term() or home.me is None:
            return
        beat_s = self.beat_s
        for link in list(self.open.values()):
            if link.arriving != (arriving := link.channel.arriving_bytes):
                link.arriving, link.heard_s = arriving, now
            awaited_s = now - link.asked_s if link.asked_s >= link.heard_s else 0.0
            overdue_s = max(now - link.heard_s - SILENT_BEATS * beat_s, awaited_s - SILENT_BEATS * BEAT_S)
            if overdue_s > SILENT_MARGIN_S:
                self._unlinked_s[link.site] = link.heard_s
                link.channel.close()
            elif now - link.beat_s >= (BEAT_S if link.arriving or awaited_s > BEAT_S else beat_s):
                self._beat(link, urgent=awaited_s > BEAT_S)
        for site in home.known.values():
            if site.name not in self.open and self._is_wanted(home.me, site):
                self._unlinked_s.setdefault(site.name, now)
                self._dial_if_due(home.me.name, site, now)
            elif site.name in self.open and self.open[site.name].is_tunnelled:
                self._dial_if_due(home.me.name, site, now)

    def expect_answer(self, link: Link) -> None:
        """Its silence is then noticed as soon in a large fleet as in a small one."""
        if link.asked_s < link.heard_s:
            link.asked_s = self._home.awake_s()

    def site_changed(self, name: str) -> None:
        home = self._home
        self._attempts.pop(name, None)
        self._has_left &= bool(home.me and home.me.removed)
        concerned = self.open if home.me is None or name == home.me.name else self.open.keys() & {name}
        for link in [self.open[each] for each in concerned]:
            site = home.known.get(link.site)
            if site and (site.removed or site.tenure != link.tenure):
                link.channel.send(Dismissed(site))
                link.channel.close()
            elif not (site and home.me and are_linked(home.me, site) and link.authority == site.authority):
                link.channel.close()

    def accept(self, channel: Channel[BetweenSites]) -> None:
        timer = asyncio.get_running_loop().call_later(GREETING_TIMEOUT_S, channel.close)

        def greeted(message: BetweenSites) -> None:
            timer.cancel()
            channel.on_message = lambda _: None
            site = self._home.known.get(channel.peer.name)
            if isinstance(message, Hello) and not self._home.leads:
                channel.send(Follower())
                channel.close()
            elif isinstance(message, Hello) and site and channel.peer == visitor(site.name, site.authority):
                self._meet(channel, message, site, False)
            else:
                self.on_stranger(channel, message)

        channel.decoder, channel.on_message = DECODER, greeted

    def close(self) -> None:
        self._term = None
        for link in list(self.open.values()):
            link.channel.close()
        self._attempts.clear()
        self._unlinked_s.clear()

    def _follow_term(self) -> bool:
        """Whether this controller speaks for the site. Links last no longer than its term."""
        home = self._home
        term = home.term if home.me and home.leads and not home.is_drill() else None
        if term != self._term:
            self.close()
            self._term = term
        return term is not None

    def _is_wanted(self, me: Site, site: Site) -> bool:
        """A site that has been removed dials until a trusted one shows that it knows."""
        if me.removed:
            return not (self._has_left or site.removed or site.guest)
        return are_linked(me, site)

    def _dial_if_due(self, own: str, site: Site, now: float) -> None:
        due_s, pause_s = self._attempts.get(site.name, (now, FIRST_PAUSE_S / 2))
        if now >= due_s:
            pause_s = min(2 * pause_s, max(LONGEST_PAUSE_S, len(self._attempts) / DIALS_A_SECOND))
            self._attempts[site.name] = now + pause_s * self._home.rng.uniform(0.7, 1.0), pause_s
            for address in site.controllers:
                if (site.name, address) not in self._dialling:
                    self._dialling[site.name, address] = asyncio.create_task(self._dial(own, site, address))
            if self.unlinked_s(site.name) > TUNNEL_AFTER_S and (site.name, "") not in self._dialling:
                self._dialling[site.name, ""] = asyncio.create_task(self._tunnel_to(site))

    async def _tunnel_to(self, site: Site) -> None:
        try:
            if tunnel := self._tunnels.dial(site.name):
                with suppress(TimeoutError):
                    await self._greet(site, tunnel)
        finally:
            del self._dialling[site.name, ""]

    async def _dial(self, own: str, site: Site, address: str) -> None:
        """A site's only address may be that of a load balancer, which leads to any of its controllers."""
        try:
            with suppress(OSError, WeightlineError):
                for _ in range(TRIES_FOR_THE_LEADER if site.stated and not site.controllers[1:] else 1):
                    context = self._home.trust.context_for(own, site.authority)
                    channel = await self._home.network.dial(
                        address, context, DECODER, Role.CONTROLLER, DIAL_TIMEOUT_S
                    )
                    if not isinstance(await self._greet(site, channel), Follower):
                        break
        finally:
            del self._dialling[site.name, address]

    async def _greet(self, site: Site, channel: Channel[BetweenSites]) -> BetweenSites | None:
        home, answers = self._home, asyncio.Queue[BetweenSites | None]()

        def greeted(message: BetweenSites) -> None:
            answers.put_nowait(message)
            if isinstance(message, Hello) and home.term == term:
                self._meet(channel, message, site, True, home.monotonic() - sent_at)
                return
            if isinstance(message, Dismissed):
                self._receive(Link(site.name, site.tenure, term, channel, site.authority, True, 0.0), message)
            channel.close()

        channel.on_message, channel.on_close = greeted, lambda: answers.put_nowait(None)
        term, sent_at = home.term, home.monotonic()
        try:
            if not (self._follow_term() and home.me):
                return None
            channel.send(Hello(home.me, term))
            return await within(answers.get(), GREETING_TIMEOUT_S)
        finally:
            if channel.on_message is greeted:
                channel.close()

    def _meet(
        self,
        channel: Channel[BetweenSites],
        hello: Hello,
        proven: Site,
        dialled: bool,
        round_trip_s: float = 0.0,
    ) -> None:
        """Makes it a link, if both ends belong. `proven` is the record that the handshake was checked by."""
        home, said = self._home, hello.site
        site, me = home.known.get(proven.name), home.me
        link = Link(proven.name, said.tenure, hello.term, channel, proven.authority, dialled, home.awake_s())
        is_proven = site and (site.name, site.authority) == (said.name, proven.authority)
        if not (self._follow_term() and me and site and is_proven):
            return channel.close()
        if said.fleet == me.fleet and (site.tenure, site.removed) > (said.tenure, False):
            channel.send(Dismissed(site))
            return channel.close()
        self.on_message(link, Members((said,)))
        if me.removed and not dialled:
            channel.send(Hello(me, home.term))
        is_member = (said.fleet, said.tenure, said.removed) == (me.fleet, site.tenure, False)
        rival = self.open.get(site.name)
        if not (is_member and are_linked(me, site)) or (rival and not _replaces(link, rival, me.name)):
            return channel.close()
        if not self.open and self.unlinked_s(site.name) > DIAL_TIMEOUT_S:
            self._attempts.clear()  # A cut has ended, and the others may be unable to dial this site.
        self.open[site.name], link.round_trip_s = link, round_trip_s
        self._attempts.pop(site.name, None)
        self._unlinked_s.pop(site.name, None)
        if rival:
            link.roll = rival.roll
            rival.channel.close()
        else:
            log.info("linked to site %s", site.name)
        channel.on_message = lambda message: self._receive(link, message)
        channel.on_close = lambda: self._drop(link)
        if not dialled:
            channel.send(Hello(me, home.term))
        self._beat(link)
        return self.on_open(link)

    def _beat(self, link: Link, urgent: bool = False) -> None:
        link.beat_s, now = self._home.awake_s(), self._home.monotonic()
        link.channel.send(Beat(self.roll, now, None if link.lag is None else now + link.lag, urgent))

    def _receive(self, link: Link, message: BetweenSites) -> None:
        link.heard_s, link.asked_s, now = self._home.awake_s(), -math.inf, self._home.monotonic()
        if isinstance(message, Beat):
            link.lag, link.roll = message.at - now, message.roll
            if message.echo is not None and 0 <= now - message.echo < GREETING_TIMEOUT_S:
                link.round_trip_s = now - message.echo
            if message.urgent:
                self._beat(link)
        elif isinstance(message, Carry | Carried):
            self._tunnels.receive(link, message)
        elif isinstance(message, Dismissed):
            self._has_left, message = bool(self._home.me and self._home.me.removed), Members((message.site,))
        self.on_message(link, message)

    def _drop(self, link: Link) -> None:
        self._tunnels.close_those_through(link)
        if self.open.get(link.site) is link:
            del self.open[link.site]
            self._unlinked_s.setdefault(link.site, self._home.awake_s())
            log.info("lost the link to site %s", link.site)


def _replaces(new: Link, old: Link, own: str) -> bool:
    """A later leader's link wins. If two leaders dialled each other at once, both keep the same one."""
    if new.term != old.term:
        return new.term > old.term
    if new.is_tunnelled != old.is_tunnelled:
        return old.is_tunnelled
    return new.dialled == old.dialled or new.dialled == (own < new.site)
