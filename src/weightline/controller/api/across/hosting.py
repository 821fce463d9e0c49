"""What a site does for another that was asked for `anywhere`: it offers, takes shares, and tells of them."""

import asyncio
from collections.abc import Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from heapq import nsmallest
from itertools import islice, takewhile
from random import Random

from msgspec import msgpack

from weightline.common.waiting import within
from weightline.controller.api.across.own_site import OwnSite
from weightline.controller.leader.history import START_KEY_PREFIX
from weightline.policy.state import Transition
from weightline.records.anywhere import SITE_UNREACHABLE, Dealings, Offer, Share, Split, asker_of
from weightline.records.commands import NoteDealings, StopStarts, TakeShare
from weightline.records.reasons import Code, Reason, WeightlineError
from weightline.records.sites import Site
from weightline.records.starts import Request, Start, StartSpec, State
from weightline.records.teams import OVER_QUOTA
from weightline.sites import shares
from weightline.sites.shares import MOST_STARTS, News

IMPORT_S = 0.5
"""An offer waits so long for its versions, since the asker would soon take this site for unreachable."""
WATCH_S = 2.0
LINGER_S = 0.2
"""Lesser news waits so long for `running`, which would otherwise wait a round trip for the next question."""
ABANDONED_S = 30.0
RECALLED_AT_ONCE = 200
RECALLED_BYTES = 2 << 20
_LIVE = "~"
"""Begins a recall's cursor once it has passed all keys, and goes through the live starts."""


@dataclass
class _Session:
    """The changes to one asker's starts that it has yet to confirm, oldest first."""

    id: int
    used_at: float
    count: int = 0
    changed: dict[str, tuple[int, Start]] = field(default_factory=dict)
    grown: asyncio.Event = field(default_factory=asyncio.Event)
    settled: asyncio.Event = field(default_factory=asyncio.Event)


class Hosting:
    def __init__(self, own: OwnSite, rng: Random) -> None:
        self._own, self._rng = own, rng
        self._core = core = own.core
        self._catalog = core.catalog
        self._sessions: dict[str, _Session] = {}
        self._loads = core.catalog.loads
        self._offering: set[asyncio.Task[Offer]] = set()
        core.sites.serve(shares.OFFER, self._offer)
        core.sites.serve(shares.TAKE, self._take)
        core.sites.serve(shares.LOOK, self._look)
        core.sites.serve(shares.WATCH, self._watch)
        core.sites.serve(shares.RECALL, self._recall)

    def catalog_changed(self, transitions: list[Transition], ended: list[Start]) -> None:
        if self._loads != self._catalog.loads:
            self._loads, self._sessions = self._catalog.loads, {}
        if not self._sessions:
            return
        since = self._core.monotonic() - ABANDONED_S
        self._sessions = {site: each for site, each in self._sessions.items() if each.used_at > since}
        for start in [new for _, new in transitions if type(new) is Start] + ended:
            if start.member and (replica := self._catalog.state.starts.get(start.member.group)):
                start = replica
            if not start.member and (session := self._sessions.get(asker_of(start.name))):
                session.count += 1
                session.changed.pop(start.name, None)
                session.changed[start.name] = session.count, start
                session.grown.set()
                if start.state not in (State.QUEUED, State.PLACED):
                    session.settled.set()

    async def _offer(self, sender: Site, spec: StartSpec) -> Offer:
        own = self._own.name
        if shortage := self._catalog.shortage:
            return Offer(own, reason=Reason(Code.OVERLOADED, shortage, "catalog_full"))
        self._offering.add(offering := asyncio.create_task(self._informed_offer(spec)))
        offering.add_done_callback(self._offering.discard)
        await asyncio.wait([offering], timeout=IMPORT_S)
        if offering.done():
            return offering.result()
        if all(name in self._catalog.state.versions for name in spec.versions):
            return self._core.offer(own, spec)
        reason = Reason(Code.NO_CAPACITY, "it has yet to import the version", SITE_UNREACHABLE)
        return Offer(own, reason=reason, is_pending=True)

    async def _informed_offer(self, spec: StartSpec) -> Offer:
        """A guest is not told when a quota is raised, so it asks before it goes by one."""
        offer, names = await self._own.offer(spec), self._core.names
        if not (names.is_guest and offer.reason and offer.reason.cause == OVER_QUOTA):
            return offer
        await names.hear_all()
        return await self._own.offer(spec)

    async def _take(self, sender: Site, take: shares.Take) -> News:
        plan = msgpack.decode(take.held.split, type=Split)
        share = plan.shares[take.share]
        _check_ownership(sender, share.ids)
        await self._core.barrier()
        if take.team:
            await self._core.names.hearsay.record(take.team)
        key, held = f"{_prefix(sender)}{plan.name}/{plan.generation}/{take.share}", msgpack.encode(take.held)
        if share.generation != self._catalog.generation:
            if not self._catalog.shortage:
                await self._own.submit_again(TakeShare(key, plan.spec, 0, held=held))
        elif not await self._own.read(share.ids):
            stopped = share.ids if take.has_lapsed else take.stopped
            command = TakeShare(
                key,
                plan.spec,
                len(share.ids),
                ids=share.ids,
                stopped=stopped,
                held=held,
                generation=share.generation,
                askers_generation=take.generation,
                request=plan.request,
            )
            await self._own.submit_again(command)
        await self._stop(take.stopped)
        return await self._news(share.ids, dict.fromkeys(share.ids, plan.spec.version))

    async def _look(self, sender: Site, look: shares.Look) -> News:
        _check_ownership(sender, (*look.ids, *look.taken))
        await self._core.barrier()
        await self._stop(look.ids if look.stop else ())
        return await self._news(look.ids, look.taken)

    async def _stop(self, ids: Sequence[str]) -> None:
        starts = filter(None, map(self._catalog.state.starts.get, ids))
        live = tuple(start.name for start in starts if start.state is not State.STOPPING)
        for first in range(0, len(live), MOST_STARTS):
            await self._core.submit(StopStarts(live[first : first + MOST_STARTS]))

    async def _news(self, ids: Sequence[str], taken: Mapping[str, str]) -> News:
        await self._own.bury_lost(taken)
        generation, revision = self._catalog.generation, self._catalog.revision
        render = self._own.render
        render.doubts.answered(self._core.monotonic())
        starts = await self._own.read(ids)
        doubted = tuple(each.name for each in starts if render.doubts.covers(each))
        return News(generation, revision, tuple(map(render.start, starts)), doubted)

    async def _watch(self, sender: Site, watch: shares.Watch) -> shares.Changes:
        session, catalog = self._sessions.get(sender.name), self._catalog
        if session is None or session.id != watch.session:
            session = self._sessions[sender.name] = _Session(
                self._rng.getrandbits(62), self._core.monotonic()
            )
        else:
            session.used_at, changed = self._core.monotonic(), session.changed
            for id in list(takewhile(lambda id: changed[id][0] <= watch.after, changed)):
                del changed[id]
            session.grown.clear()
            if not changed:
                session.settled.clear()
            with suppress(TimeoutError):
                if not changed:
                    await within(session.grown.wait(), WATCH_S)
                await within(session.settled.wait(), LINGER_S)
            if not changed:
                # An image that is cut off has no news either.
                await self._core.barrier()
        told = list(islice(session.changed.values(), MOST_STARTS))
        news = News(catalog.generation, catalog.revision, tuple(self._own.render.start(s) for _, s in told))
        return shares.Changes(session.id, told[-1][0] if told else 0, news)

    async def _recall(self, sender: Site, recall: shares.Recall) -> shares.Recalled:
        await self._core.submit(NoteDealings(Dealings(sender.name, their_generation=recall.generation)))
        if recall.after and recall.after.startswith(_LIVE):
            return self._live_after(sender, recall.after.removeprefix(_LIVE))
        prefix = START_KEY_PREFIX + _prefix(sender)
        held, size, last = [], 0, None
        for request in await self._catalog.scan(Request, recall.after, RECALLED_AT_ONCE, prefix=prefix):
            if size < RECALLED_BYTES:
                held += [msgpack.decode(request.held, type=shares.SealedSplit)] if request.held else []
                size, last = size + len(request.held), request.name
        return shares.Recalled(tuple(held), last) if last else self._live_after(sender, "")

    def _live_after(self, asker: Site, after: str) -> shares.Recalled:
        """A start can outlast its key, so each is also handed back as a split of its own that has none."""
        if self._own.awaits_machines:
            message = f"the site {self._own.name} was just restored, and has yet to hear its machines"
            raise WeightlineError(Code.CATALOG_UNAVAILABLE, message)
        starts = self._catalog.state.starts.values()
        later = (s for s in starts if s.name > after and not s.member and asker_of(s.name) == asker.name)
        if self._core.names.is_guest:
            return shares.Recalled((), None, {start.request: start.name for start in later if start.request})
        plans = [
            Split(s.name, "", s.spec, (), (s.name,), s.created_at, 0, (share,), s.request)
            for s in nsmallest(RECALLED_AT_ONCE, later, key=lambda start: start.name)
            for share in [Share(self._own.name, (s.name,), 0)]
        ]
        held = tuple(shares.SealedSplit(msgpack.encode(plan)) for plan in plans)
        return shares.Recalled(held, _LIVE + plans[-1].name if plans else None)


def _prefix(asker: Site) -> str:
    """Of the keys of its shares."""
    return f"@share/{asker.name}/"


def _check_ownership(sender: Site, ids: Sequence[str]) -> None:
    if any(asker_of(id) != sender.name for id in ids):
        raise WeightlineError(Code.FORBIDDEN, f"{sender.name} was not asked for these starts")
