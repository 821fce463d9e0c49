"""The fleet's sites, as any controller of one of them sees and reaches them."""

import asyncio
from collections.abc import Callable

from weightline.net.channel import Channel
from weightline.policy.sites.membership import are_linked, own_site
from weightline.policy.state import Transition
from weightline.records.sites import Invitation, Site
from weightline.sites.calls import Calls
from weightline.sites.holdings import SiteCopies
from weightline.sites.home import Home
from weightline.sites.joining import Joining
from weightline.sites.links import Link, Links
from weightline.sites.messages import (
    AboutSites,
    Beat,
    BetweenSites,
    Following,
    Members,
    Question,
    Reach,
    Reminder,
    Reply,
    Roll,
    Summary,
)
from weightline.sites.roster import Roster
from weightline.sites.summaries import Summaries

TICK_S = 0.2
REACH_EVERY_S = 1.0
REACH_LASTS_S = 4.0
_MOST_NAMED = 5


class Sites:
    """Nothing that a site does for itself waits for any of this."""

    def __init__(self, home: Home, joining: Joining) -> None:
        self.home = home
        self.joining = joining
        self.links = links = Links(home)
        self.summaries = summaries = Summaries(home, links)
        self.strangers: dict[str, str] = {}
        """The authority of each caller that is let in with no record in the catalog."""
        self.on_reminder: Callable[[Reminder], None] = lambda _: None
        self._calls = Calls(home, links)
        self._roster = Roster(home, links)
        self._holdings = SiteCopies(home.catalog.state, summaries)
        self._reach, self._reach_s = Reach({}), 0.0
        self._term: tuple[tuple[int, int], bool] | None = None
        self._named = asyncio.Event()
        self._on_linked: list[Callable[[str], None]] = []

        self.take_name = self._roster.take_name
        self.ask = self._calls.ask
        self.serve = self._calls.serve
        self.publish = summaries.publish
        self.summary = summaries.summary
        self.holds = self._holdings.holds

        joining.is_reachable = self.is_reachable
        links.on_stranger = self._from_stranger
        links.on_open = self._linked
        links.on_message = self._from_site

    @property
    def me(self) -> Site | None:
        """None in a cluster that has no name."""
        return self.home.me

    def others(self) -> dict[str, Site]:
        """Without those that were removed. A removed site has none, and a guest has only trusted ones."""
        me = self.me
        return {name: site for name, site in self.home.known.items() if me and are_linked(me, site)}

    def is_reachable(self, site: str) -> bool:
        return self.round_trip_s(site) is not None

    def is_in_step(self, site: str) -> bool:
        """Whether it has lately had the same records of all sites as this one."""
        return self.is_reachable(site) and site in self._reach.in_step

    def round_trip_s(self, site: str) -> float | None:
        if self.me and site == self.me.name:
            return 0.0
        if self.home.leads:
            return link.round_trip_s if (link := self.links.open.get(site)) else None
        is_fresh = self.home.awake_s() - self._reach_s < REACH_LASTS_S
        return self._reach.round_trips_s.get(site) if is_fresh else None

    def on_linked(self, listener: Callable[[str], None]) -> None:
        """At the leader, the listener is told of each new link: after a cut, a join or a change of leader."""
        self._on_linked.append(listener)

    def admit_strangers(self, strangers: dict[str, str]) -> None:
        """They may call, as may the sites on record and those that are invited."""
        home, state, self.strangers = self.home, self.home.catalog.state, strangers
        callers: list[Site | Invitation] = [site for site in state.sites.values() if not site.own]
        callers += state.invitations.values()
        home.trust.admit(
            {} if home.is_drill() else strangers | {each.name: each.authority for each in callers}
        )

    def notices(self) -> list[str]:
        if self.me and self.me.removed:
            return [
                f"site {self.me.name} has been removed from its fleet; `weightline site join` brings it back"
            ]
        away = sorted(name for name in self.others() if not self.is_reachable(name))
        if not away or self.home.is_drill():
            return []
        more = f" and {len(away) - _MOST_NAMED} more" if away[_MOST_NAMED:] else ""
        notices = [f"these sites cannot be reached: {', '.join(away[:_MOST_NAMED])}{more}"]
        if self.me and not self.me.controllers and len(away) == len(self.others()):
            notices.append(
                "this site only dials out, so if the others have new addresses or authorities, have one of "
                f"them invite {self.me.name} again, and run `weightline site join` with that"
            )
        return notices

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._roster.run())
            await self._named.wait()
            while True:
                self._tick()
                await asyncio.sleep(TICK_S)

    def catalog_changed(self, transitions: list[Transition]) -> None:
        home = self.home
        self._holdings.catalog_changed(transitions)
        if changed := [pair for pair in transitions if type(pair[0] or pair[1]) in (Site, Invitation)]:
            self._records_changed(changed)
        if (term := (home.term, home.catalog.loaded)) != self._term:
            self._term = term
            self._summarise_anew()
            self._roster.wake()
            if home.me:
                asyncio.get_running_loop().call_soon(self._begin_term)

    def from_controller(self, controller: str, message: AboutSites) -> None:
        if isinstance(message, Question | Reply):
            self._calls.from_controller(controller, message)
        elif isinstance(message, Following):
            self.summaries.introduce(controller)
        elif controller != self.home.leader:
            return
        elif isinstance(message, Summary):
            self.summaries.heard(message, pass_on=False)
        else:
            self._reach, self._reach_s = message, self.home.awake_s()

    def dialled(self, controller: str) -> None:
        """Whatever was sent to that controller before may have been lost."""
        if self.home.leads:
            self.summaries.introduce(controller)
        elif controller == self.home.leader:
            self._follow()

    def _follow(self) -> None:
        home = self.home
        self._calls.resend()
        if home.me and home.leader and not home.leads:
            home.send(home.leader, Following())

    def _summarise_anew(self) -> None:
        self.summaries.begin_term()
        self._holdings.begin_term()

    def _begin_term(self) -> None:
        self._tick()
        self._follow()

    def _tick(self) -> None:
        home = self.home
        self.links.tick()
        if home.me and home.leads:
            self._holdings.tick()
            self.summaries.tick()
            has_changed = self._reach.round_trips_s.keys() != self.links.open.keys()
            if has_changed or home.awake_s() - self._reach_s >= REACH_EVERY_S:
                links = self.links.open
                in_step = frozenset(name for name, link in links.items() if link.roll == self.links.roll)
                self._reach = Reach({name: link.round_trip_s for name, link in links.items()}, in_step)
                self._reach_s = home.awake_s()
                home.tell_followers(self._reach)

    def _records_changed(self, changed: list[Transition]) -> None:
        home, state = self.home, self.home.catalog.state
        home.me = own_site(state.sites)
        self._named.set()
        self.admit_strangers(self.strangers)
        self._roster.sites_changed([new for _, new in changed if type(new) is Site])
        for old, new in changed:
            if isinstance(site := new or old, Site):
                self.links.site_changed(site.name)
                is_replaced = isinstance(old, Site) and old.tenure != site.tenure
                if site.own:
                    self._summarise_anew()
                if new is None or is_replaced or site.removed:
                    self.summaries.forget(site.name)

    def _from_stranger(self, channel: Channel[BetweenSites], message: BetweenSites) -> None:
        if isinstance(message, Reminder):
            self.on_reminder(message)
            channel.close()
        else:
            self.joining.answer(channel, message)

    def _linked(self, link: Link) -> None:
        self.summaries.linked(link)
        self._calls.resend(link.site)
        for listener in self._on_linked:
            listener(link.site)

    def _from_site(self, link: Link, message: BetweenSites) -> None:
        if isinstance(message, Beat | Roll | Members):
            self._roster.receive(link, message)
        elif isinstance(message, Question | Reply):
            self._calls.from_site(link, message)
        elif isinstance(message, Summary):
            self.summaries.heard(Summary(link.site, message.parts), pass_on=True)
