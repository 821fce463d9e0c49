"""Asking a majority of the trusted sites about a name, and keeping this site fit to be one of them."""

import asyncio
from contextlib import suppress

from msgspec.structs import replace

from weightline.common.waiting import within
from weightline.origin.store import Origin
from weightline.origin.stores import Stores, refuse_after_promotion
from weightline.policy.scheduler.promotions import refuse_save_in
from weightline.policy.sites.quorum import (
    bench_of,
    benches_in,
    is_majority,
    is_quorum,
    seat_of,
    suffice_to_catch_up,
)
from weightline.policy.state import Transition
from weightline.records.base import Data
from weightline.records.catalog import STILL_RECOVERING
from weightline.records.commands import NoteBench
from weightline.records.mirrors import Mirror
from weightline.records.reasons import Code, WeightlineError
from weightline.records.rulings import Fact, Taken
from weightline.records.sites import Bench, Site
from weightline.records.teams import owner_of
from weightline.sites.calls import Call
from weightline.sites.fleet import Sites
from weightline.sites.peers import listed, nearest_trusted, shares_names
from weightline.sites.rulings import Hearsay

ANSWER_S = 3.5
AGAIN_S = 0.2
"""Before a site is asked again that has heard of other joins or removals than this one."""
RETRY_S = 1.0
NO_MAJORITY = "no_majority"


class Poll(Data):
    name: str
    vote: Taken | None = None
    """To be recorded first."""


class Ballot(Data):
    bench: Bench
    benches: tuple[Bench, ...] = ()
    """Of the site's standing."""
    facts: tuple[Fact, ...] = ()
    """What it has on the name, on the latest tag of that model, and on its team."""
    promoted: Mirror | None = None
    """So that no site saves at an origin that a majority has given up."""


POLL = Call("poll", Poll, Ballot)
NOTE_BENCH = Call("note_bench", Bench, tuple[Bench, ...])


class Quorum:
    def __init__(self, sites: Sites, hearsay: Hearsay, stores: Stores) -> None:
        self._stores = stores
        self._sites = sites
        self._home = sites.home
        self._catalog = sites.home.catalog
        self._hearsay = hearsay
        self._due = asyncio.Event()
        self._term: object = None
        self._asking: set[asyncio.Task[Ballot | None]] = set()
        sites.serve(POLL, lambda _, poll: self._ballot(poll))
        sites.serve(NOTE_BENCH, lambda _, bench: self._note(bench))

    async def agree_on(self, taken: Taken, origin: Origin) -> bool:
        """Whether a majority has recorded these contents and no others. Raises if too few sites answer.

        `origin` has the claim, which counts for nothing if the ballots show that it has been replaced.
        """
        await self.poll(taken.name, replace(taken, tentative=True))
        if origin is not self._stores.origin:
            refuse_after_promotion()
        known = self._catalog.state.taken.get(taken.name)
        return known is not None and known.contents == taken.contents

    async def poll(self, name: str, vote: Taken | None = None) -> None:
        """Records here what a majority has on the name. Raises if too few sites answer."""
        own = await self._ballot(poll := Poll(name, vote))
        known, bench = self._home.known, own.bench
        if not shares_names(self._sites):
            return None  # It has just been removed, and is on its own.
        ballots = {seat_of(site): own for site in known.values() if site.own}
        asked = {
            asyncio.create_task(self._ask(peer, poll, bench)): known[peer]
            for peer in nearest_trusted(self._sites)
        }
        self._asking.update(asked)
        for task in asked:
            task.add_done_callback(self._asking.discard)
        silent = {site.name for site in asked.values()}
        while not is_quorum(bench, {seat: ballot.benches for seat, ballot in ballots.items()}):
            if bench != bench_of(known):
                return await self.poll(name, vote)
            if not asked:
                needed = (
                    "until they have caught up after an upgrade, a join or a restore, all"
                    if is_majority(bench, ballots)
                    else "most"
                )
                message = (
                    f"{needed} trusted sites must answer for {name}, and {listed(silent)} cannot be asked; "
                    "try again later, or use `weightline site remove` for a site that is gone for good"
                )
                raise WeightlineError(Code.CATALOG_UNAVAILABLE, message, NO_MAJORITY)
            await asyncio.wait(asked, return_when="FIRST_COMPLETED")
            for task in [task for task in asked if task.done()]:
                site = asked.pop(task)
                if ballot := task.result():
                    ballots[seat_of(site)] = ballot
                    silent.remove(site.name)
        self._stores.follow_promotion(filter(None, (ballot.promoted for ballot in ballots.values())))
        return await self._hearsay.record(*(fact for ballot in ballots.values() for fact in ballot.facts))

    async def _ask(self, peer: str, poll: Poll, bench: Bench) -> Ballot | None:
        with suppress(WeightlineError, TimeoutError):
            async with asyncio.timeout(ANSWER_S):
                while (ballot := await self._sites.ask(peer, POLL, poll)).bench != bench:
                    if bench != bench_of(self._home.known):
                        return None
                    await asyncio.sleep(AGAIN_S)
                return ballot
        return None

    async def _ballot(self, poll: Poll) -> Ballot:
        catalog, state = self._catalog, self._catalog.state
        await self._require_whole()
        if saved := state.versions.get(poll.name):
            await self._hearsay.record(Taken.by(saved))
        elif poll.vote:
            await self._hearsay.record(poll.vote)
            # Afterwards, so that a promotion's vote either shows this one or bars it.
            refuse_save_in(state, self._stores.epoch)
        tags = filter(None, map(state.taken.get, state.tags.get(poll.name.rpartition(":")[0], ())))
        facts: list[Fact | None] = [
            state.taken.get(poll.name),
            max(tags, key=lambda tag: tag.at, default=None),
            state.teams.get(owner_of(poll.name, state.teams)),
        ]
        return Ballot(
            bench_of(state.sites),
            benches_in(state, catalog.generation),
            (*filter(None, facts),),
            self._stores.promoted,
        )

    def catalog_changed(self, transitions: list[Transition]) -> None:
        term = self._home.term, self._catalog.loaded
        if term != self._term or any(type(new or old) is Site for old, new in transitions):
            self._term = term
            self._due.set()

    async def run(self) -> None:
        while await self._due.wait():
            self._due.clear()
            while me := self._lagging_site():
                with suppress(WeightlineError):
                    await self._catch_up(me)
                with suppress(TimeoutError):
                    await within(self._due.wait(), RETRY_S)
                self._due.clear()

    def _lagging_site(self) -> Site | None:
        """This one, if this controller leads it and it has yet to catch up."""
        home, catalog, me = self._home, self._catalog, self._home.me
        if not (me and home.leads) or me.guest or me.removed or home.is_drill():
            return None
        return None if benches_in(catalog.state, catalog.generation) == (bench_of(home.known),) else me

    async def _catch_up(self, me: Site) -> None:
        async def hear(site: Site) -> None:
            with suppress(WeightlineError):
                benches = await self._sites.ask(site.name, NOTE_BENCH, bench)
                # The second answer shows that it was not restored meanwhile.
                if await self._hearsay.compare(site.name):
                    is_mindful = await self._sites.ask(site.name, NOTE_BENCH, bench)
                    heard[seat_of(site)] = benches if is_mindful else ()

        await self._require_whole()
        known, generation, seat = self._home.known, self._catalog.generation, seat_of(me)
        bench, heard = bench_of(known), {seat: benches_in(self._catalog.state, generation)}
        peers = [known[name] for name in nearest_trusted(self._sites) if self._sites.is_reachable(name)]
        # The nearest comes first, so that the others have little left to send.
        for some in (peers[:1], peers[1:]):
            if not suffice_to_catch_up(bench, seat, heard):
                await asyncio.gather(*map(hear, some))
        if suffice_to_catch_up(bench, seat, heard):
            await self._home.submit(NoteBench(bench, generation, is_caught_up=True))

    async def _note(self, bench: Bench) -> tuple[Bench, ...]:
        """After this, the site votes on no earlier bench, and tells whoever catches up later of this one."""
        catalog, state = self._catalog, self._catalog.state
        await self._require_whole()
        await self._home.submit(NoteBench(bench, catalog.generation))
        await self._hearsay.record(*(Taken.by(v) for n, v in state.versions.items() if n not in state.taken))
        return benches_in(state, catalog.generation)

    async def _require_whole(self) -> None:
        await self._catalog.barrier(ANSWER_S)
        if self._catalog.recovering:
            raise WeightlineError.of(STILL_RECOVERING)
