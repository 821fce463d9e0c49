"""The vote that gives each epoch one origin. journal/voted-promotions.md has the reasons.

A site bids for a mirror, and each trusted site that records the bid has voted for it. A vote stands until the
bidding site has won or withdrawn the bid, which it does in its own catalog. Meanwhile the voter saves nothing
and votes on no name. So a majority's votes keep out any rival, and their names are all that were ever saved.
"""

import asyncio
from collections.abc import Awaitable, Callable
from contextlib import suppress

from msgspec.structs import replace

from weightline.controller.basics import Basics
from weightline.origin.layout import new_id
from weightline.policy.scheduler.promotions import not_promoted
from weightline.policy.sites.quorum import bench_of, benches_in, is_majority, is_quorum, seat_of
from weightline.records.base import Data
from weightline.records.catalog import STILL_RECOVERING
from weightline.records.commands import RecordStores, Vote
from weightline.records.levels import VOTED_PROMOTIONS_LEVEL, require_format
from weightline.records.mirrors import Bid, Mirror
from weightline.records.reasons import WeightlineError
from weightline.records.sites import Bench
from weightline.sites import Sites
from weightline.sites.calls import Call
from weightline.sites.peers import ask_each, listed, nearest_trusted, shares_names

POLL_S = 0.5
ANSWER_S = 7.0
"""A site first waits for its controllers, and those for the origin."""
BID_S = 30.0
"""A bid whose controller has died is withdrawn after this. No answer depends on it."""


class Canvass(Data):
    bid: Bid
    is_binding: bool
    """Otherwise it only asks, and stops no save."""


class Stance(Data):
    reached_by: str = ""
    """A controller that the origin still answers."""
    benches: tuple[Bench, ...] = ()
    tentative: tuple[str, ...] = ()
    """The names that it has voted for, and does not know to be saved."""


class Result(Data):
    is_open: bool
    promoted: Mirror | None


CANVASS = Call("canvass", Canvass, Stance)
RESULT = Call("bid_result", Bid, Result)
Check = Callable[[set[str]], Awaitable[None]]
"""Raises unless the mirror has what was saved under these names."""


class Election:
    def __init__(self, core: Basics, who_reaches: Callable[[int], Awaitable[str]]) -> None:
        self._core, self._catalog, self._sites = core, core.catalog, core.sites
        self._who_reaches = who_reaches
        self._seen_at: dict[str, float] = {}
        self._sites.serve(CANVASS, lambda _, asked: self._stance(asked))
        self._sites.serve(RESULT, lambda _, bid: self._result(bid))

    async def win(self, mirror: Mirror, check: Check | None) -> None:
        """Commits the promotion, or raises. The long first check stops no save, and leaves little over."""
        core, id = self._core, new_id()
        mirror = replace(mirror, epoch=core.stores.epoch + 1, vote=id)
        bid = Bid(id, mirror, own_seat(self._sites), self._catalog.generation)
        await self._canvass(Canvass(bid, is_binding=False), check)
        try:
            await core.submit(Vote(bid, "cast"))
            await self._canvass(Canvass(bid, is_binding=True), check)
            await core.submit(Vote(bid, "win"))
        except WeightlineError:
            with suppress(WeightlineError):
                await core.submit(Vote(bid, "withdraw"))
            raise

    async def _canvass(self, asked: Canvass, check: Check | None) -> None:
        sites, name = self._sites, asked.bid.mirror.name
        peers = nearest_trusted(sites) if shares_names(sites) else []
        own, (told, failures) = await asyncio.gather(
            self._stance(replace(asked, is_binding=False)), ask_each(sites, peers, CANVASS, asked, ANSWER_S)
        )
        for site, stance in (("", own), *told.items()):
            if stance.reached_by:
                whom = stance.reached_by + f" in site {site}" * bool(site)
                cure = "if it has lost its files, the mirror is filling it again"
                raise not_promoted(name, f"the origin answers {whom}; {cure}")
        undecided = set[str]()
        if peers:
            known = sites.home.known
            stances = {asked.bid.seat: own} | {seat_of(known[site]): each for site, each in told.items()}
            if not is_majority(bench_of(known), stances):
                why = f" ({min(failures.values(), key=_is_mere_silence)})" if failures else ""
                absent = listed(set(nearest_trusted(sites)).difference(told))
                raise not_promoted(name, f"most trusted sites must vote for it, and {absent} did not{why}")
            undecided = await self._hear_names(name, own, told) if check else undecided
        if check:
            state = self._catalog.state
            taken = (each.name for each in state.taken.values() if not each.tentative)
            await check({*state.versions, *taken, *undecided})

    async def _hear_names(self, mirror: str, own: Stance, told: dict[str, Stance]) -> set[str]:
        """Records the voters' names here, and returns the further ones that a majority may have voted for."""
        known, heard = self._sites.home.known, {own_seat(self._sites): own}
        compared = await asyncio.gather(*map(self._core.names.hearsay.compare, told))
        heard |= {seat_of(known[site]): told[site] for site, ok in zip(told, compared, strict=True) if ok}
        if not is_quorum(bench := bench_of(known), {seat: each.benches for seat, each in heard.items()}):
            problem = "the sites that answer may not know every version; add --force to go on all the same"
            raise not_promoted(mirror, problem)
        # A site that was restored may have forgotten its vote.
        sure = {seat: set(each.tentative) for seat, each in heard.items() if each.benches}
        return {
            name
            for name in {name for each in heard.values() for name in each.tentative}
            if is_majority(bench, [seat for seat in bench if seat not in sure or name in sure[seat]])
        }

    async def _stance(self, asked: Canvass) -> Stance:
        catalog = self._catalog
        await catalog.barrier(ANSWER_S)
        require_format(catalog.format, VOTED_PROMOTIONS_LEVEL, "`mirror promote`")
        if controller := await self._who_reaches(asked.bid.mirror.epoch - 1):
            return Stance(controller)
        if asked.is_binding:
            await self._core.submit(Vote(asked.bid, "cast"))
        tentative = tuple(each.name for each in catalog.state.taken.values() if each.tentative)
        return Stance("", benches_in(catalog.state, catalog.generation), tentative)

    async def _result(self, bid: Bid) -> Result:
        catalog = self._catalog
        await catalog.barrier(ANSWER_S)
        if catalog.recovering and catalog.generation != bid.generation:
            raise WeightlineError.of(STILL_RECOVERING)  # It may have won, and have yet to find the mark.
        return Result(bid.name in catalog.state.bids, self._core.stores.promoted)

    async def run(self) -> None:
        """Withdraws this site's votes once their bids have ended."""
        while True:
            await asyncio.sleep(POLL_S)
            bids, now = (
                dict(self._catalog.state.bids if self._sites.home.leads else {}),
                self._core.monotonic(),
            )
            self._seen_at = {name: self._seen_at.get(name, now) for name in bids}
            for bid in bids.values():
                with suppress(WeightlineError):
                    if await self._has_ended(bid):
                        await self._core.submit(Vote(bid, "withdraw"))

    async def _has_ended(self, bid: Bid) -> bool:
        site = trusted_seats(self._sites).get(bid.seat)
        if site is None or any(
            each.epoch >= bid.mirror.epoch for each in self._catalog.state.mirrors.values()
        ):
            return True
        if bid.seat == own_seat(self._sites):
            return self._core.monotonic() - self._seen_at[bid.name] > BID_S
        result = await self._sites.ask(site, RESULT, bid)
        if result.promoted and result.promoted.epoch >= bid.mirror.epoch:
            await self._core.submit(RecordStores((result.promoted,)))
        return not result.is_open

    def notices(self) -> list[str]:
        seats = trusted_seats(self._sites) if self._catalog.state.bids else {}
        return [
            f"nothing can be saved until {seats.get(each.seat) or 'this cluster'} has ended its vote on "
            f"promoting {each.mirror.name}"
            for each in self._catalog.state.bids.values()
        ]


def own_seat(sites: Sites) -> str:
    return seat_of(me) if (me := sites.me) else ""


def trusted_seats(sites: Sites) -> dict[str, str]:
    """The name of each trusted site, with this one."""
    others = nearest_trusted(sites) if shares_names(sites) else ()
    own = {own_seat(sites): sites.me.name if sites.me else ""}
    return own | {seat_of(sites.home.known[name]): name for name in others}


def _is_mere_silence(error: WeightlineError) -> bool:
    return error.reason.cause == "site_unreachable"
