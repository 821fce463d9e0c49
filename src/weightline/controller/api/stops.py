"""Calls that stop starts. The leader gets a slice at a time, so that no stop holds it up."""

import asyncio
from collections.abc import Iterable, Iterator, Sequence
from itertools import chain, count, repeat

from weightline.controller.api.context import Api, check_could_exist
from weightline.controller.api.refusals import partly_done, using_up
from weightline.controller.api.render import LIVE_STATES
from weightline.controller.api.routes import Lane, Routes
from weightline.controller.api.starts import known_starts, page_of
from weightline.controller.api.viewer import WHOLE_FLEET, Viewer
from weightline.controller.leader.history import ONCE_KEY_PREFIX
from weightline.origin.layout import new_id
from weightline.policy.scheduler.scheduler import STOP_SLICE
from weightline.records import views
from weightline.records.anywhere import MOST_UNSTOPPED, asker_of
from weightline.records.commands import StopStarts
from weightline.records.reasons import Code, WeightlineError
from weightline.records.starts import ENDED_STATES, Request, Start, State
from weightline.records.views import Page, StartView

_STOPPED_OR_STOPPING = {State.STOPPING, *ENDED_STATES}
_unfinished: set[asyncio.Task[dict[str, Start]]] = set()

routes = Routes()


@routes("DELETE /v1/starts/{id}", "start", Lane.WRITE)
async def stop_start(api: Api, id: str, key: str | None) -> StartView:
    """Stop or cancel a start. One that has ended stays as it is, but a lost one's server is stopped."""
    return (await stop_starts(api, views.StopBody((id,)), key)).items[0]


@routes("POST /v1/stops", "start", Lane.WRITE)
async def stop_starts(
    api: Api, body: views.StopBody, key: str | None, viewer: Viewer = WHOLE_FLEET
) -> Page[StartView]:
    """Stop or cancel many starts. If one is unknown, none is stopped.

    Tens of thousands may take longer than a call may last. The stop then goes on after its 503.
    """
    async with using_up(api, key):
        starts = {start.name: start for start in await known_starts(api, body.ids)}
        if body.version is not None:
            check_could_exist(body.version)
    live = [name for name, start in starts.items() if start.state not in ENDED_STATES]
    keys: Iterator[str | None] = repeat(None)
    if body.version is not None:
        newest, older = await _stop_newest(api, body.version, key, viewer)
        # Which starts are left differs from copy to copy, so these keys only carry the call's time.
        keys = (key and f"{key}/{new_id()}" for _ in count())
        if key and len(newest) >= STOP_SLICE:
            earlier, slices = await _earlier_slices(api, key)
            newest |= {start.name: start for start in await api.read_starts(earlier)}
            keys = (_slice_key(key, number) for number in count(slices))
        live = [name for name in dict.fromkeys((*live, *older)) if name not in newest]
        starts |= newest
    elif key:
        # Every copy of the call makes the same commands, whichever starts have ended since.
        live, keys = sorted(starts), chain([key], (_slice_key(key, number) for number in count(1)))
        if not live:
            await api.core.submit(StopStarts(), key)
    if live:
        task = asyncio.create_task(_stop_in_slices(api, live, keys, begun=body.version is not None))
        _unfinished.add(task)
        task.add_done_callback(_forget)
        starts |= await asyncio.shield(task)
    await api.remotes.pass_on_stops([*starts.values(), *await _lost_elsewhere(api, body.version, viewer)])
    await _stop_lost_servers(api, starts.values())
    return await page_of(api, starts.values())


async def _lost_elsewhere(api: Api, version: str | None, viewer: Viewer) -> list[Start]:
    """The version's latest starts of `anywhere` that ended as lost, whose servers may run on."""
    if version is None or not api.state.sites:
        return []
    ids = await api.find_starts([State.LOST], [("version", version), *viewer.terms], "", MOST_UNSTOPPED, True)
    return await api.read_starts(list(filter(asker_of, ids)))


async def _stop_lost_servers(api: Api, starts: Iterable[Start]) -> None:
    """A lost replica's server would be adopted. Call this once the leader has accepted the stop.

    The starts must have been read since then. It needs no key, since a late copy stops the same ones.
    """
    lost = [(s.server_id, s.machines) for s in starts if s.state is State.LOST and s.deployment]
    for first in range(0, len(lost), STOP_SLICE):
        try:
            await api.core.submit(StopStarts(lost=dict(lost[first : first + STOP_SLICE])))
        except WeightlineError as error:
            raise partly_done("the servers of lost replicas may not have been stopped", error) from None


async def _stop_newest(
    api: Api, version: str, key: str | None, viewer: Viewer
) -> tuple[dict[str, Start], list[str]]:
    """Stops a slice of the version's starts, and also returns the ids of those that are older.

    The key's record keeps that slice, so a late copy of the call stops nothing that was started since.
    """
    outcome = await api.core.submit(StopStarts(version=version, team=viewer.team), key)
    newest = {start.name: start for start in outcome.starts}
    if len(newest) < STOP_SLICE:
        return newest, []
    await api.live_indexed.wait()
    terms = [("version", version), *viewer.terms]
    most = len(api.state.starts) + len(api.state.remote_starts)
    older = api.starts.find(LIVE_STATES, terms, min(newest), most, reverse=True)
    # Ids begin with the time of day, which may have been set back since the call was first made.
    since = await api.core.catalog.created_since(Start, ONCE_KEY_PREFIX + key) if key and older else ()
    return newest, [id for id in reversed(older) if id not in since]


def _slice_key(key: str, number: int) -> str:
    return f"{key}/{number}"


async def _earlier_slices(api: Api, key: str) -> tuple[list[str], int]:
    """The older starts that earlier copies of this call stopped, and how many slices that took."""
    ids: list[str] = []
    number = 0
    while found := await api.core.catalog.read(Request, [ONCE_KEY_PREFIX + _slice_key(key, number)]):
        ids += found.popitem()[1].all_start_ids
        number += 1
    return ids, number


async def _stop_in_slices(
    api: Api, ids: Sequence[str], keys: Iterator[str | None], begun: bool
) -> dict[str, Start]:
    """Stops starts by id, a slice at a time. Each slice takes the next of `keys`."""
    stopped: dict[str, Start] = {}
    for first in range(0, len(ids), STOP_SLICE):
        part = tuple(ids[first : first + STOP_SLICE])
        try:
            latest = await _stop(api, part, key := next(keys))
            if key and _passed_over(part, latest):
                # The key's record may be of a copy that met a restore, and would answer every retry.
                latest = await _stop(api, part, None)
        except WeightlineError as error:
            if first or begun:
                raise partly_done("only some were stopped", error) from None
            raise
        if _passed_over(part, latest):
            raise WeightlineError(
                Code.CATALOG_UNAVAILABLE, "the catalog was restored during this call; retry"
            )
        stopped |= latest
    return stopped


async def _stop(api: Api, ids: tuple[str, ...], key: str | None) -> dict[str, Start]:
    latest = {start.name: start for start in (await api.core.submit(StopStarts(ids), key)).starts}
    return latest | {s.name: s for s in await api.read_starts([id for id in ids if id not in latest])}


def _passed_over(ids: Sequence[str], latest: dict[str, Start]) -> bool:
    """The leader passes over a start that a restored catalog lacks, although its server may be running."""
    return any(id not in latest or latest[id].state not in _STOPPED_OR_STOPPING for id in ids)


def _forget(task: asyncio.Task[dict[str, Start]]) -> None:
    _unfinished.discard(task)
    if not task.cancelled():
        # If the caller has gone, it knows already that the outcome is unknown.
        task.exception()
