"""Keeps what this site shows of a start elsewhere in step with what that site shows."""

import asyncio
from collections import defaultdict
from collections.abc import Iterable, Sequence

from msgspec import msgpack
from msgspec.structs import replace

from weightline.controller.api.across.hearing import hear
from weightline.controller.api.across.own_site import OwnSite
from weightline.policy.doubts import UNREPORTED
from weightline.records.anywhere import SITE_UNREACHABLE, Dealings, asker_of
from weightline.records.commands import NoteDealings
from weightline.records.reasons import Code, Reason, WeightlineError
from weightline.records.starts import ENDED_STATES, Start, State
from weightline.records.views import StartView
from weightline.sites import shares

AWAIT_SITE_S = 1.5


class RemoteReads:
    def __init__(self, own: OwnSite) -> None:
        self._own, self._core, self._state = own, own.core, own.core.catalog.state

    async def up_to_date(self, starts: list[Start]) -> list[Start]:
        """Asks their sites, which may have shown a later state, and which alone know of progress.

        Only they can tell, too, that a lost server has gone.
        """
        asked: defaultdict[str, list[str]] = defaultdict(list)
        for start in starts if self._state.sites else ():
            remote = self._state.remote_starts.get(start.name)
            if remote and not (remote.declined or _is_out_of_reach(start)):
                asked[remote.start.site].append(start.name)
            elif start.state is State.LOST and start.site in self._core.sites.others():
                asked[start.site].append(start.name)
        if not asked:
            return starts
        views: dict[str, StartView | None] = {}
        for found in await asyncio.gather(*(self._look(*each) for each in asked.items())):
            views |= found
        latest = await self._own.read([id for ids in asked.values() for id in ids])
        fresh = {s.name: _with_details(s, views[s.name]) if s.name in views else s for s in latest}
        return [fresh.get(start.name, start) for start in starts]

    async def _look(self, site: str, ids: Sequence[str]) -> dict[str, StartView | None]:
        """Gives None for each if the site does not answer."""
        try:
            news = await self._core.sites.ask(site, shares.LOOK, shares.Look(tuple(ids)), AWAIT_SITE_S)
        except WeightlineError:
            return dict.fromkeys(ids)
        await hear(self._core, site, news, with_details=False)
        known, at = self._state.remote_starts_at[site], (news.generation, news.revision)
        mine, unreported = set(ids), set(news.unreported)
        mine -= {id for id in ids if id in self._state.remote_starts and id not in known}
        return {
            view.id: replace(view, reason=view.reason or UNREPORTED) if view.id in unreported else view
            for view in news.starts
            if view.id in mine and (view.id not in known or known[view.id].told_at <= at)
        }

    async def site_of(self, id: str, is_needed: bool) -> str | None:
        """The other site that has this start, if any. `is_needed`: this one could not answer for it."""
        if not asker_of(id):
            return None
        await self._core.barrier()
        remotes = self._state.remote_starts

        def is_taken() -> bool:
            return not (id in remotes and remotes[id].split)

        if is_needed and not await self._own.until(is_taken, AWAIT_SITE_S):
            raise _unreachable(f"{id} is {remotes[id].start.state}, and no site has taken it yet; retry")
        kept_here = (State.REFUSED,) if is_needed else (State.REFUSED, State.LOST)
        return next(
            (s.site for s in await self._own.read([id]) if s.shown and s.state not in kept_here), None
        )

    async def pass_on_stops(self, starts: Iterable[Start]) -> None:
        """Call it before stops are acknowledged. Sites that answer get a moment to take them."""
        live, lost = list[str](), defaultdict[str, list[str]](list)
        for start in (start for start in starts if start.site):
            (lost[start.site] if start.state is State.LOST else live).append(start.name)
        for site, ids in lost.items():
            await self._core.submit(NoteDealings(Dealings(site, unstopped=dict.fromkeys(ids, True))))
        await self._await_stops(live, unless_out_of_reach=True)

    async def require_stops_taken(self, site: str) -> None:
        """Call it before that site is asked about starts, or the question could overtake a stop."""
        given = self._state.remote_starts_at.get(site, {})
        if not await self._await_stops([id for id, each in given.items() if each.owes_stop]):
            raise _unreachable(f"site {site} has yet to take stops that were acknowledged here; retry")

    async def _await_stops(self, ids: list[str], unless_out_of_reach: bool = False) -> bool:
        def is_awaited(id: str) -> bool:
            remote = self._state.remote_starts.get(id)
            if remote is None or remote.declined:
                return False
            return remote.owes_stop and not (unless_out_of_reach and _is_out_of_reach(remote.start))

        return await self._own.until_none(ids, is_awaited, AWAIT_SITE_S)


def _with_details(start: Start, view: StartView | None) -> Start:
    if view and start.site and view.state in ENDED_STATES and start.state is State.LOST:
        # It may have been lost only to this site, as when the other was removed for a while.
        gone = view.state is not State.LOST or view.may_still_run is False
        return replace(start, shown=msgpack.encode(replace(view, may_still_run=not gone)))
    if start.ended_at or not start.site:
        return start
    if view is None:
        code = Code.STALLED if start.state is State.QUEUED else Code.MACHINE_SILENT
        message = f"the site {start.site} does not answer, so this is how it last stood"
        return replace(start, reason=Reason(code, message, SITE_UNREACHABLE))
    if start.shown and view.state is start.state is not State.STOPPING:
        return replace(start, reason=view.reason, shown=msgpack.encode(view))
    return start


def _is_out_of_reach(start: Start) -> bool:
    return start.reason is not None and start.reason.cause == SITE_UNREACHABLE


def _unreachable(message: str) -> WeightlineError:
    return WeightlineError(Code.CATALOG_UNAVAILABLE, message, SITE_UNREACHABLE)
