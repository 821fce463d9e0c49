"""A guest keeps named tokens of its own, and the fleet's revocation of every token ends those too."""

import math

from msgspec.structs import replace

from weightline.policy.sites.quorum import seat_of
from weightline.policy.state import Transition
from weightline.records.commands import HearRulings
from weightline.records.sites import Site
from weightline.records.teams import EVERY_TOKEN, NamedToken, Revocation, latest_of
from weightline.sites.calls import Call
from weightline.sites.fleet import Sites
from weightline.sites.peers import ask_each, shares_names

Dated = tuple[tuple[Revocation, float], ...]
"""The fleet's revocations of every token, each with its time. They name no token."""
REVOKED_ALL = Call("revoked_all", Dated, bool)
TELL_S = 3.0


class GuestTokens:
    """A guest that misses one gets it with its next comparison of rulings, as it does after a restore."""

    def __init__(self, sites: Sites) -> None:
        self._sites, self._home = sites, sites.home
        self._times: dict[Revocation, float] = {}
        sites.serve(REVOKED_ALL, self._hear)

    def catalog_changed(self, transitions: list[Transition]) -> None:
        for _, token in transitions:
            if isinstance(token, NamedToken):
                for each in (each for each in token.revocations if each.principal == EVERY_TOKEN):
                    self._times[each] = min(self._times.get(each, math.inf), token.revoked_at)

    @property
    def revoked_all(self) -> Dated:
        fleet = self._sites.me and self._sites.me.fleet
        return tuple((each, self._times[each]) for each in latest_of(self._times) if each.scope == fleet)

    async def announce(self) -> set[str]:
        """Returns the guests that will hear of it only later."""
        sites = self._sites
        guests = {name for name, site in sites.others().items() if site.guest and shares_names(sites)}
        told, _ = await ask_each(
            sites, filter(sites.is_reachable, guests), REVOKED_ALL, self.revoked_all, TELL_S
        )
        return guests.difference(told)

    async def obey(self, revoked_all: Dated) -> None:
        """The tokens that the guest made on its own are spared by what the fleet did before its join."""
        if not ((me := self._sites.me) and me.guest and revoked_all):
            return
        state = self._home.catalog.state
        scopes = {seat_of(me), *(each.scope for each in state.tokens.values() if each.scope)}
        own = latest_of(
            replace(revocation, scope=scope)
            for revocation, at in revoked_all
            for scope in (scopes if at > me.since else [seat_of(me), revocation.scope])
        )
        if state.news_in(
            note := NamedToken(EVERY_TOKEN, EVERY_TOKEN, "metrics", revoked=True, revocations=own)
        ):
            await self._home.submit(HearRulings((), facts=(note,)))

    async def _hear(self, _: Site, revoked_all: Dated) -> bool:
        await self.obey(revoked_all)
        return True
