"""Catching up on the rulings and facts that this site has missed, as in a cut or before it joined."""

import asyncio
from collections.abc import Awaitable, Callable, Collection, Iterable, Iterator, Mapping
from contextlib import suppress
from typing import Protocol

from weightline.common.waiting import within
from weightline.etcd.lasting import Lasting
from weightline.policy.sites.quorum import bench_of, is_majority, seat_of
from weightline.policy.sites.rulings import TRUSTED, RulingIndex
from weightline.policy.state import Transition
from weightline.records.base import Data
from weightline.records.commands import HearRulings, SetTeam
from weightline.records.reasons import Code, WeightlineError
from weightline.records.rulings import MOST_RULINGS, Fact, Ruling
from weightline.records.sites import Site
from weightline.records.teams import Team
from weightline.sites.calls import Call
from weightline.sites.fleet import Sites
from weightline.sites.guest_tokens import Dated, GuestTokens
from weightline.sites.peers import ask_each, listed, nearest_trusted, shares_names

EVERY_S = 3.0
ANSWER_S = 30.0
FIRST_WAIT_S, MOST_WAIT_S = 1.5, 4.0


class Checksums(Data):
    sums: tuple[int, ...]
    claimants: frozenset[str] = frozenset()
    """A guest's: the teams whose work it would have, if there were such teams."""


class Missed(Data):
    rulings: list[Ruling]
    facts: list[Fact] = []
    revoked_all: Dated = ()
    """For a guest."""


class Ruled(Data):
    cluster: str = ""
    """Empty if its lists at the origin may have more."""
    rulings: list[Ruling] = []


class Lists(Protocol):
    """Reads clusters' lasting facts from the origin."""

    def __call__(self, *, but: Collection[str] = ()) -> Awaitable[Mapping[str, Lasting]]: ...


RULED = Call("all_rulings", Checksums, Ruled)
COMPARE = Call("compare_rulings", Checksums, Missed, from_guests=True)
TELL = Call("tell", tuple[Fact, ...], bool)


def ruled_by_others(sites: Sites, lists: Iterable[Lasting]) -> Iterator[tuple[str, Ruling]]:
    """The rulings in those lists that are of this fleet's other sites."""
    members = {(site.fleet, site.name, site.tenure) for site in sites.others().values()}
    for each in lists:
        if any(s.own and (s.fleet, s.name, s.tenure) in members for s in each.sites.values()):
            yield from each.rulings.items()


class Hearsay:
    """The leader compares its rulings with each trusted site that it gets a link to, and then with any."""

    def __init__(self, sites: Sites, lists: Lists, has_listed_rulings: Callable[[], bool]) -> None:
        self._lists, self._has_listed_rulings = lists, has_listed_rulings
        self._sites = sites
        self._home = sites.home
        self._index = RulingIndex()
        self.guest_tokens = GuestTokens(sites)
        self._due: dict[str, None] = {}
        self._linked = asyncio.Event()
        self._caught_up_in: int | None = None
        self._first: asyncio.Task[bool] | None = None
        sites.serve(COMPARE, self._answer)
        sites.serve(RULED, lambda _, theirs: self._all_unlike(theirs))
        sites.on_linked(self._note_link)

    def catalog_changed(self, transitions: list[Transition]) -> None:
        self._index.follow(self._home.catalog.state, transitions)
        self.guest_tokens.catalog_changed(transitions)

    def notices(self) -> list[str]:
        if not (names := sorted(self._index.contested.difference(self._home.catalog.state.rulings))):
            return []
        return [
            f"two sites have saved different bytes as {', '.join(names[:10])}, so no site starts that any "
            "more; publish under a new tag, roll to it, and retire the name"
        ]

    async def run(self) -> None:
        await self._linked.wait()
        while True:
            self._linked.clear()
            if peers := self._peers() if self._home.leads else []:
                self._due = {name: None for name in peers if name in self._due}
                peer = next(iter(self._due), None) or self._home.rng.choice(peers)
                self._due.pop(peer, None)
                await self.compare(peer)
            if not (peers and self._due):
                with suppress(TimeoutError):
                    await within(self._linked.wait(), EVERY_S)

    @property
    def is_caught_up(self) -> bool:
        return self._caught_up_in == self._home.catalog.generation

    async def catch_up(self) -> bool:
        """Call it before an import. Says whether this controller has compared rulings since any restore."""
        if not self.is_caught_up and (peers := self._peers()):
            if self._first is None or self._first.done():
                self._first = asyncio.create_task(self.compare(peers[0]))
            await asyncio.wait([self._first], timeout=FIRST_WAIT_S)
        return self.is_caught_up

    async def hear_all(self) -> None:
        """Compares with each trusted site that can be reached, and does not wait for a slow one."""
        with suppress(TimeoutError):
            async with asyncio.timeout(FIRST_WAIT_S):
                await asyncio.gather(*map(self.compare, self._peers()))

    async def hear_most(self, subject: str) -> None:
        """Compares with a majority of the trusted sites, one of which has voted on each save, or raises."""
        if not shares_names(self._sites):
            return
        known, silent = self._home.known, set(nearest_trusted(self._sites))
        comparing = {asyncio.create_task(self.compare(peer)): peer for peer in self._peers()}
        try:
            while not is_majority(bench_of(known), {seat_of(known[each]) for each in known.keys() - silent}):
                done = (
                    comparing
                    and (await asyncio.wait(comparing, timeout=MOST_WAIT_S, return_when="FIRST_COMPLETED"))[0]
                )
                if not done:
                    message = (
                        f"most trusted sites must answer for {subject}, and {listed(silent)} cannot be asked"
                    )
                    raise WeightlineError(Code.CATALOG_UNAVAILABLE, message, "no_majority")
                silent -= {peer for task in done if (peer := comparing.pop(task)) and task.result()}
        finally:
            for task in comparing:
                task.cancel()

    async def hear_surely(self) -> bool:
        """Like `hear_all`, but it waits. False if a comparison fails, or if this site is cut off."""
        if peers := self._peers():
            return all(await asyncio.gather(*map(self.compare, peers)))
        return not (shares_names(self._sites) and nearest_trusted(self._sites))

    async def ruled_elsewhere(self, timeout_s: float) -> list[Ruling]:
        """At least those in the other sites' lists at the origin that this site lacks when it returns.

        Each list names all sites, so a fleet that read them all would download the cube of its size.
        """
        told, _ = await ask_each(self._sites, self._peers(), RULED, Checksums(self._index.sums()), timeout_s)
        lists = await self._lists(but={each.cluster for each in told.values()})
        stored = (ruling for _, ruling in ruled_by_others(self._sites, lists.values()))
        return [*stored, *(ruling for each in told.values() for ruling in each.rulings)]

    async def _all_unlike(self, theirs: Checksums) -> Ruled:
        await self._home.catalog.barrier()
        if not self._has_listed_rulings():
            return Ruled()
        return Ruled(self._home.catalog.cluster, self._index.unlike(theirs.sums, TRUSTED))

    def _peers(self) -> list[str]:
        sites = self._sites
        return list(filter(sites.is_reachable, nearest_trusted(sites))) if shares_names(sites) else []

    def _note_link(self, site: str) -> None:
        self._due[site] = None
        self._linked.set()

    async def record(self, *facts: Fact) -> None:
        if self._sites.me and self._sites.me.guest:
            await self._obey(fact for fact in facts if isinstance(fact, Team))
            return
        news = tuple(filter(self._home.catalog.state.news_in, facts))
        for first in range(0, len(news), MOST_RULINGS):
            await self._home.submit(HearRulings((), facts=news[first : first + MOST_RULINGS]))

    async def _obey(self, teams: Iterable[Team]) -> None:
        """No other site hears of a guest's own settings, so none of those may outrank what it is told."""
        catalog = self._home.catalog
        for team in teams:
            if (known := catalog.state.teams.get(team.name)) is None or known.gpus != team.gpus:
                await self._home.submit(SetTeam(team.name, team.gpus, catalog.cluster))

    async def record_rulings(self, rulings: Iterable[Ruling]) -> None:
        known = self._home.catalog.state.rulings
        news = tuple(each for each in rulings if each.merged(own := known.get(each.name)) != own)
        for first in range(0, len(news), MOST_RULINGS):
            await self._home.submit(HearRulings(news[first : first + MOST_RULINGS]))

    async def compare(self, peer: str) -> bool:
        """Says whether this site now has all that the other had."""
        generation = self._home.catalog.generation
        ours = Checksums(self._index.sums(), self._claimants())
        asking = asyncio.create_task(self._sites.ask(peer, COMPARE, ours, ANSWER_S))
        try:
            while not asking.done() and self._sites.is_reachable(peer):
                await asyncio.wait([asking], timeout=EVERY_S)
            if asking.done():
                await self.record_rulings(asking.result().rulings)
                self._caught_up_in = generation
                # A token must not work here before all teams are known.
                await self.record(*sorted(asking.result().facts, key=lambda fact: type(fact) is not Team))
                await self.guest_tokens.obey(asking.result().revoked_all)
                return True
        except WeightlineError:
            pass
        finally:
            asking.cancel()
        return False

    async def learn_owners(self, peer: str) -> bool:
        """A guest asks which of its names belong to teams. False if it gets no answer."""
        return self._claimants().issubset(self._home.catalog.state.teams) or await self.compare(peer)

    def _claimants(self) -> frozenset[str]:
        state, me = self._home.catalog.state, self._sites.me
        if not (me and me.guest):
            return frozenset()
        prefixes = (name.partition("/")[0] for name in (*state.versions, *state.deployments) if "/" in name)
        return frozenset((*state.teams, *prefixes))

    async def _answer(self, sender: Site, theirs: Checksums) -> Missed:
        if sender.guest:
            if theirs.claimants:  # A guest obeys even a quota that a follower has yet to replace.
                await self._home.catalog.barrier(ANSWER_S)
            teams = filter(None, map(self._home.catalog.state.teams.get, sorted(theirs.claimants)))
            return Missed(
                self._index.unlike(theirs.sums, sender.name), list(teams), self.guest_tokens.revoked_all
            )
        return Missed(self._index.unlike(theirs.sums, TRUSTED), self._index.facts_unlike(theirs.sums))
