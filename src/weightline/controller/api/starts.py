"""Calls that make and read starts."""

import secrets
from collections import defaultdict
from collections.abc import Callable, Iterable, Sequence
from typing import Annotated

from msgspec import UNSET, Meta
from msgspec.structs import replace

from weightline.controller.api.context import Api, check_could_exist
from weightline.controller.api.filters import with_notice
from weightline.controller.api.paging import PageQuery, cursor_after
from weightline.controller.api.render import LIVE_STATES
from weightline.controller.api.routes import Lane, Routes
from weightline.controller.api.specs import check_digest, spec_of
from weightline.controller.api.viewer import WHOLE_FLEET, Viewer
from weightline.policy.doubts import UNREPORTED
from weightline.policy.scheduler.further_versions import notice_of_unused
from weightline.protocol.messages import Answer, Query, ReadLogs
from weightline.records import views
from weightline.records.commands import CreateStarts
from weightline.records.levels import MIRRORS_LEVEL, require_format
from weightline.records.names import shown
from weightline.records.reasons import Code, WeightlineError
from weightline.records.starts import ENDED_STATES, Start, State, member_id
from weightline.records.teams import own_key
from weightline.records.views import Page, StartView

MAX_LOG_BYTES = 1024 * 1024
EXPLAIN_BATCH = 250
EXPLAINED_REASONS = 50
EXPLAINED_MACHINES = 20

_STATE_NAMES = {**{state.value: (state,) for state in State}, "live": LIVE_STATES, "ended": (*ENDED_STATES,)}

States = Annotated[str, Meta(description="States, `live` or `ended`, separated by commas.")]

routes = Routes()


class StartsQuery(PageQuery):
    version: str | None = None
    """It matches a start's main version."""
    state: States | None = None
    """It takes several states with commas, and also `live` or `ended`."""
    machine: str | None = None
    deployment: str | None = None
    newest_first: bool = False


class LogsQuery(views.Body):
    max_bytes: Annotated[int, Meta(ge=1, le=MAX_LOG_BYTES)] = 65_536
    rank: Annotated[int, Meta(ge=0)] = 0


@routes("POST /v1/starts", "start", Lane.WRITE)
async def create_starts(
    api: Api, body: views.StartsBody, key: str | None, backlog: int, viewer: Viewer = WHOLE_FLEET
) -> Page[StartView]:
    """Start replicas of a version.

    All are committed together, each as `queued` or `refused`. After a 503 the outcome is unknown: retry
    with the same key.
    """
    check_could_exist(body.version)
    if body.keep_if_damaged:
        require_format(api.core.catalog.format, MIRRORS_LEVEL, "`keep_if_damaged`")
    its_key = body.key or key or own_key(secrets.token_hex(16), viewer.team)
    command = CreateStarts(its_key, spec_of(body, viewer.team), body.replicas)
    await check_digest(api, body, key)
    if body.anywhere and (body.regions or await api.anywhere.is_site()):
        return await page_of(api, await api.anywhere.start(command, body.regions, key, backlog))
    outcome = await api.core.submit(command, key, backlog)
    notice = notice_of_unused(api.state, command.spec)
    return replace(await page_of(api, outcome.starts), notice=notice or UNSET)


@routes("GET /v1/starts", "read", Lane.LIST)
async def list_starts(api: Api, query: StartsQuery, viewer: Viewer = WHOLE_FLEET) -> Page[StartView]:
    """List live and ended starts, in order of creation."""
    states, after = states_in(query.state), query.after
    fields = {"version": query.version, "machine": query.machine, "deployment": query.deployment}
    terms = [(name, value) for name, value in fields.items() if value is not None] + viewer.terms
    await api.catch_up()
    ids = await api.find_starts(states, terms, after, query.limit + 1, query.newest_first)
    found = await api.remotes.up_to_date(await api.read_starts(ids[: query.limit]))
    page = await page_of(api, (start for start in found if not start.site or start.state in states))
    cursor = cursor_after(ids[query.limit - 1]) if len(ids) > query.limit else None
    return with_notice(api, Page(page.items, cursor), **fields)


@routes("GET /v1/starts/{id}", "read", Lane.READ)
async def get_start(api: Api, id: str) -> StartView:
    """Read a start."""
    [start] = await api.remotes.up_to_date(await known_starts(api, [id]))
    return (
        (await page_of(api, [start])).items[0] if api.render.doubts.covers(start) else api.render.start(start)
    )


@routes("POST /v1/lookups", "read", Lane.LIST)
async def look_up_starts(api: Api, body: views.LookupBody, viewer: Viewer = WHOLE_FLEET) -> Page[StartView]:
    """Read many starts at once. Unknown ids are left out."""
    await api.catch_up()
    found = list(filter(viewer.has, await api.read_starts(body.ids)))
    return await page_of(api, await api.remotes.up_to_date(found))


@routes("GET /v1/starts/{id}/explanation", "read", Lane.LIST)
async def explain_start(api: Api, id: str) -> views.Explanation:
    """Tell why a start went where it did, where its seconds went, and how other machines compare now."""
    [start] = await known_starts(api, [id])
    its_own = set(start.machines)
    fleet = [name for name in api.state.machines if name not in its_own and not start.site]
    machines: defaultdict[str, list[str]] = defaultdict(list)
    for first in range(0, len(fleet), EXPLAIN_BATCH):
        batch = fleet[first : first + EXPLAIN_BATCH]
        for name, why in api.core.explain(start, batch).items():
            machines[why].append(name)
        await api.pacer.yield_turn()
    others = [
        views.RuledOut(why, len(names), tuple(sorted(names)[:EXPLAINED_MACHINES]))
        for why, names in sorted(machines.items(), key=lambda each: -len(each[1]))[:EXPLAINED_REASONS]
    ]
    seconds = {} if start.site else start.seconds(api.core.now())
    members = await api.read_records([each.name for each in start.new_members()]) if start.group else []
    decisions = tuple(f"rank {each.rank}: {why}" for each in members for why in each.decisions)
    decisions = (*(decisions or start.decisions), *_deadlines_of(api, start))
    return views.Explanation(api.render.endpoint(start), decisions, seconds, tuple(others), start.delays)


def _deadlines_of(api: Api, start: Start) -> list[str]:
    machines = filter(None, map(api.state.machines.get, () if start.ended_at else start.machines))
    return [
        f"{each.name} is draining, and has {max(0, each.deadline.at - api.core.now()):.0f} s left"
        for each in machines
        if each.deadline
    ]


@routes("GET /v1/starts/{id}/logs", "read", Lane.READ)
async def read_logs(api: Api, id: str, query: LogsQuery) -> views.Logs:
    """Read the end of a server's output, from its machine. `rank` chooses among a replica's members."""
    [start] = await known_starts(api, [id])
    if not start.machines or start.placed_at is None:
        raise WeightlineError(Code.CONFLICT, f"{id} has no logs: it is {start.state} and was never launched")
    if query.rank >= len(start.machines):
        message = f"{id} has no rank {query.rank}; its highest is {len(start.machines) - 1}"
        raise WeightlineError(Code.BAD_REQUEST, message)
    answer = await ask_server(api, start, query.rank, lambda server: ReadLogs(server, query.max_bytes))
    return views.Logs(id, start.machines[query.rank], answer.text)


async def ask_server(api: Api, start: Start, rank: int, about: Callable[[str], Query]) -> Answer:
    server = member_id(start.server_id, rank) if start.group else start.server_id
    answer = await api.core.ask(start.machines[rank], about(server))
    if answer.refusal:
        raise WeightlineError.of(answer.refusal)
    return answer


async def known_starts(api: Api, ids: Sequence[str], viewer: Viewer = WHOLE_FLEET) -> list[Start]:
    await api.catch_up()
    starts = list(filter(viewer.has, await api.read_starts(ids)))
    if unknown := set(ids).difference(start.name for start in starts):
        more = f", nor are {len(unknown) - 1} more" if len(unknown) > 1 else ""
        raise WeightlineError(Code.UNKNOWN_START, f"{shown(min(unknown))} is not a known start{more}")
    return starts


async def page_of(api: Api, starts: Iterable[Start]) -> Page[StartView]:
    """Just after an outage, a replica shows as well only once its machines have said so."""
    starts = list(starts)
    await api.await_reports_of(api.render.doubts.replicas & {start.name for start in starts})

    def view_of(start: Start) -> StartView:
        view, latest = api.render.start(start), api.state.starts.get(start.name)
        if not api.render.doubts.covers(start):
            return view
        return replace(view, reason=(latest and latest.reason) or UNREPORTED)

    return Page(await api.pacer.collect(map(view_of, starts)))


def states_in(listed: str | None) -> set[State]:
    try:
        return {state for name in (listed or "live,ended").split(",") for state in _STATE_NAMES[name.strip()]}
    except KeyError as error:
        raise WeightlineError(
            Code.BAD_REQUEST, f"{shown(error.args[0])} is not a state; use {', '.join(_STATE_NAMES)}"
        ) from None
