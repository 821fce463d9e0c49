"""Keeping this catalog's list of sites true: its own record, and what the other sites say of theirs."""

import asyncio
import logging
import zlib
from contextlib import suppress
from pathlib import Path

from msgspec import json, msgpack
from msgspec.structs import replace

from weightline.policy.sites.membership import Rank, believed, news_in, rank
from weightline.records.commands import MergeSites
from weightline.records.reasons import WeightlineError
from weightline.records.sites import Site
from weightline.sites.home import Home
from weightline.sites.links import Link, Links
from weightline.sites.messages import Beat, Members, Roll

REVIEW_S = 1.0
GUEST_CHANGES_EVERY_S = 5.0
"""Each change of a guest's record costs every site a commit."""

log = logging.getLogger(__name__)


class Roster:
    """A site tells all others of a change that began with it. The beats find whatever that has missed."""

    def __init__(self, home: Home, links: Links) -> None:
        self._home = home
        self._links = links
        self._ranks: dict[str, Rank] = {}
        self._heard: dict[tuple[str, int], dict[str, Site]] = {}
        """What is still to be committed, by the name and tenure of the site that said it."""
        self._passing: list[Site] = []
        self._resting_s: dict[str, float] = {}
        self._due = asyncio.Event()

    def wake(self) -> None:
        self._due.set()

    async def run(self) -> None:
        while True:
            with suppress(TimeoutError):
                async with asyncio.timeout(REVIEW_S if self._home.me or self._home.config.site else None):
                    await self._due.wait()
            self._due.clear()
            try:
                await self._commit_heard()
                await self._review_own()
            except (WeightlineError, OSError) as error:
                log.warning("cannot update the list of sites yet: %s", error)

    def sites_changed(self, changed: list[Site]) -> None:
        known = self._home.known
        self._ranks |= {site.name: rank(site) for site in changed}
        self._ranks = {name: self._ranks.get(name) or rank(known[name]) for name in sorted(known)}
        self._links.roll = zlib.crc32(msgpack.encode(self._ranks))
        if own_news := tuple(site for site in changed if site not in self._passing):
            for link in list(self._links.open.values()):
                link.channel.send(Members(own_news))

    def receive(self, link: Link, message: Beat | Roll | Members) -> None:
        known = self._home.known
        match message:
            case Beat() if message.roll != self._links.roll:
                link.channel.send(Roll(self._ranks))
            case Roll(ranks=theirs):
                if newer := [name for name, ours in self._ranks.items() if ours > theirs.get(name, ())]:
                    link.channel.send(Members(tuple(known[name] for name in newer)))
            case Members() if self._home.awake_s() >= self._resting_s.get(link.site, 0.0):
                for site in news_in(known, believed(known, link.site, link.tenure, message.sites)):
                    self._heard.setdefault((link.site, link.tenure), {})[site.name] = site
                    self.wake()
                    if known[link.site].guest:
                        self._resting_s[link.site] = self._home.awake_s() + GUEST_CHANGES_EVERY_S

    async def _commit_heard(self) -> None:
        while self._heard:
            teller = next(iter(self._heard))
            self._passing = news_in(self._home.known, self._heard.pop(teller).values())
            if self._passing:
                await self._home.submit(MergeSites(tuple(self._passing), teller))

    async def take_name(self) -> None:
        """Commits the name in the configuration, if the catalog has none."""
        home, config = self._home, self._home.config
        if home.me or not config.site or not home.catalog.cluster:
            return
        if config.sites_file:
            listed = json.decode(Path(config.sites_file).read_bytes(), type=list[Site])
            records = tuple(replace(site, own=site.name == config.site) for site in listed)
        else:
            records = (home.blank_record(),)
        self._passing = list(records)
        await home.submit(MergeSites(records))

    async def _review_own(self) -> None:
        home, me = self._home, self._home.me
        if home.leads and me is None:
            await self.take_name()
        elif home.leads and me and not me.removed and not home.is_drill():
            controllers = me.controllers if me.stated else home.addresses
            if (actual := replace(me, authority=home.trust.own_authority(), controllers=controllers)) != me:
                await home.submit(MergeSites((replace(actual, serial=me.serial + 1),)))
