"""The console's view of past starts: how long they waited, and a search among them."""

import heapq
import math
from collections import Counter, defaultdict
from collections.abc import AsyncIterator, Collection
from typing import Annotated, Literal

from msgspec import Meta
from msgspec.structs import replace

from weightline.controller.api.context import Api
from weightline.controller.api.index import UNSERVED, StartSummary
from weightline.controller.api.render import LIVE_STATES
from weightline.controller.api.routes import Lane, Routes
from weightline.controller.api.viewer import WHOLE_FLEET, Viewer
from weightline.records.starts import State, start_id
from weightline.records.views import Body, StartView, View

COLUMNS = 60
PAGE_ROWS = 50
SCAN_BATCH = 500
MAX_AGE_S = 15.0

_EXACT = ("machine", "deployment", "pod", "code", "team")
_SHOWN: dict[str, Collection[State]] = {
    "all": tuple(State),
    "waiting": (State.QUEUED, State.PLACED),
    "live": LIVE_STATES,
}

routes = Routes()


class WaitsQuery(Body):
    window_s: Annotated[int, Meta(ge=60, le=7 * 86_400)] = 3600


class SearchQuery(WaitsQuery):
    search: Annotated[str, Meta(max_length=1000)] = ""
    show: Literal["all", "waiting", "live", "unserved", "slowest"] = "all"
    before: str = ""


class Quantiles(View):
    """Exact, by nearest rank, of the starts that became ready."""

    count: int
    p50: float | None
    p99: float | None
    longest: float | None


class Column(View):
    since: float
    waits: Quantiles
    unserved: int


class Waits(View):
    """The waits of starts that were requested in the window, and the `reasons` of those that failed in it."""

    window_s: int
    overall: Quantiles
    by_source: dict[str, Quantiles]
    reasons: dict[str, int]
    columns: list[Column]


class FoundStarts(View):
    now: float
    items: list[StartView]
    more: bool


@routes("GET /v1/console/waits", "read", Lane.LIST)
async def read_waits(api: Api, query: WaitsQuery, viewer: Viewer = WHOLE_FLEET) -> Waits:
    """The console's chart of waits. Its shape may change in any release."""
    await api.catch_up()
    key = "waits", viewer.team, query.window_s
    return await api.shared.get(key, lambda: _waits(api, viewer, query.window_s), MAX_AGE_S)


@routes("GET /v1/console/starts", "read", Lane.LIST)
async def search_starts(api: Api, query: SearchQuery, viewer: Viewer = WHOLE_FLEET) -> FoundStarts:
    """The console's list of starts. Its shape may change in any release."""
    await api.catch_up()
    search = {"slowest": _slowest, "unserved": _latest_failures}.get(query.show, _newest)
    key = viewer.team, query.search, query.show, query.before, query.window_s
    ids = await api.shared.get(key, lambda: search(api, viewer, query), MAX_AGE_S)
    starts = await api.remotes.up_to_date(await api.read_starts(ids[:PAGE_ROWS]))
    return FoundStarts(api.core.now(), list(map(api.render.endpoint, starts)), len(ids) > PAGE_ROWS)


async def _scan(
    api: Api, viewer: Viewer, states: Collection[State], since: float = 0.0, before: str = ""
) -> AsyncIterator[list[tuple[str, StartSummary]]]:
    """Yields starts newest first, in batches between which the controller does other work."""
    oldest = start_id(since) if since else ""
    while ids := await api.find_starts(states, viewer.terms, before, SCAN_BATCH, True):
        yield [(id, api.starts.summary(id)) for id in ids if id >= oldest]
        if (before := ids[-1]) < oldest:
            return
        await api.pacer.yield_turn()


async def _waits(api: Api, viewer: Viewer, window_s: int) -> Waits:
    # Columns begin at fixed times, so that they keep their values from one reply to the next.
    now, step_s = api.core.now(), window_s / COLUMNS
    first = math.floor((now - window_s) / step_s)
    columns: list[list[float]] = [[] for _ in range(COLUMNS + 1)]
    unserved = [0] * len(columns)
    by_source: defaultdict[str, list[float]] = defaultdict(list)
    reasons: Counter[str] = Counter()

    def column_of(at: float) -> int:
        return max(0, min(COLUMNS, int(at // step_s) - first))

    # A server that was requested days ago may have been lost just now.
    async for batch in _scan(api, viewer, UNSERVED):
        for _, start in batch:
            if start.failed_at and start.failed_at >= now - window_s:
                unserved[column_of(start.failed_at)] += 1
                reasons[start.code or start.state] += 1
    async for batch in _scan(api, viewer, tuple(State), now - window_s):
        for _, start in batch:
            # As in the metrics, a start with no source was adopted.
            if start.ready and start.source and start.wait_s is not None and not start.standby:
                columns[column_of(start.created_at)].append(start.wait_s)
                by_source[start.source].append(start.wait_s)
    parts = await api.pacer.collect(map(_quantiles, [*columns, *by_source.values()]))
    return Waits(
        window_s=window_s,
        overall=_quantiles([wait for waits in by_source.values() for wait in waits]),
        by_source=dict(zip(by_source, parts[len(columns) :], strict=True)),
        reasons=dict(reasons.most_common()),
        columns=[Column((first + at) * step_s, parts[at], unserved[at]) for at in range(len(columns))],
    )


def _quantiles(waits: list[float]) -> Quantiles:
    if not waits:
        return Quantiles(0, None, None, None)
    waits.sort()
    p50, p99 = (waits[math.ceil(len(waits) * percent / 100) - 1] for percent in (50, 99))
    return Quantiles(len(waits), p50, p99, waits[-1])


def _matching(api: Api, batch: list[tuple[str, StartSummary]], search: str) -> list[tuple[str, StartSummary]]:
    """Those in which every word occurs. A word such as `machine=m1` must be that field's whole value."""
    if search:
        batch = [(id, _as_of_now(api, id, start)) for id, start in batch]
    for word in search.split():
        name, _, value = word.partition("=")
        if value and name == "version":
            batch = [(id, start) for id, start in batch if value in (start.version, *start.further)]
        elif value and name in _EXACT:
            batch = [(id, start) for id, start in batch if start.has(name, value)]
        else:
            part = word.lower()
            batch = [(id, start) for id, start in batch if part in id or part in start.text()]
    return batch


def _as_of_now(api: Api, id: str, summary: StartSummary) -> StartSummary:
    """Adds what the index lacks: a start's attachments, and what its machine says holds it up."""
    if bindings := api.state.bindings_on.get(id):
        summary = replace(summary, further=(*summary.further, *(each.version for each in bindings.values())))
    if summary.state not in _SHOWN["waiting"] or (start := api.state.starts.get(id)) is None:
        return summary
    reason = api.render.start(start).reason
    return replace(summary, code=reason.code if reason else None)


async def _newest(api: Api, viewer: Viewer, query: SearchQuery) -> list[str]:
    found: list[str] = []
    async for batch in _scan(api, viewer, _SHOWN[query.show], before=query.before):
        found += (id for id, _ in _matching(api, batch, query.search))
        if len(found) > PAGE_ROWS:
            break
    return found


async def _latest_failures(api: Api, viewer: Viewer, query: SearchQuery) -> list[str]:
    """The starts that failed last, in order of failure and not of request."""
    before = (math.inf, "")
    if query.before:
        failed_at = api.starts.summary(query.before).failed_at if query.before in api.starts else None
        before = (failed_at or 0.0, query.before)
    latest: list[tuple[float, str]] = []
    async for batch in _scan(api, viewer, UNSERVED):
        ranks = ((start.failed_at or 0.0, id) for id, start in _matching(api, batch, query.search))
        latest = heapq.nlargest(PAGE_ROWS + 1, [*latest, *(rank for rank in ranks if rank < before)])
    return [id for _, id in latest]


async def _slowest(api: Api, viewer: Viewer, query: SearchQuery) -> list[str]:
    """Those that still wait, or never became ready, count with the time that they have spent."""
    now = api.core.now()
    slowest: list[tuple[float, str]] = []
    async for batch in _scan(api, viewer, tuple(State), now - query.window_s):
        slowest += (
            (now - start.waits_from if start.wait_s is None else start.wait_s, id)
            for id, start in _matching(api, batch, query.search)
            if not start.standby
        )
        slowest = heapq.nlargest(PAGE_ROWS, slowest)
    return [id for _, id in slowest]
