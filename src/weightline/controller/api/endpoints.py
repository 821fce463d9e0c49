"""What routers ask: which replicas should get traffic, as a list or a stream."""

from collections.abc import Iterable
from typing import Annotated

import msgspec
from aiohttp import web
from msgspec import Meta

from weightline.controller.api.context import Api
from weightline.controller.api.eventlog import Position
from weightline.controller.api.events import EVENT_STREAM, stream
from weightline.controller.api.filters import with_notice
from weightline.controller.api.paging import PageQuery
from weightline.controller.api.routes import Lane, Routes
from weightline.controller.api.viewer import WHOLE_FLEET, Viewer
from weightline.policy.doubts import UNREPORTED
from weightline.policy.telemetry import DEAF
from weightline.records.reasons import Code, WeightlineError
from weightline.records.starts import Start, State
from weightline.records.views import Body, Page, Standing, StartView

Attached = Annotated[str, Meta(description="Only replicas that have loaded the attachment of this name.")]

routes = Routes()


class EndpointsQuery(PageQuery):
    attached: Attached | None = None


class AllEndpointsQuery(EndpointsQuery):
    deployment: str | None = None


class StreamQuery(Body):
    attached: Attached | None = None
    deployment: str | None = None


@routes("GET /v1/deployments/{name}/endpoints", "read", Lane.LIST)
async def list_endpoints(api: Api, name: str, query: EndpointsQuery) -> Page[StartView]:
    """List the replicas that should get traffic now: healthy, not draining, on a machine that answers.

    Those whose machines are silent may well be serving too, and come under `unconfirmed`.
    """
    after = query.after
    await _catch_up(api, name)
    return await _page(api, api.deployment(name).name, query.attached, after, query.limit)


@routes("GET /v1/endpoints", "read", Lane.LIST)
async def list_all_endpoints(
    api: Api, query: AllEndpointsQuery, viewer: Viewer = WHOLE_FLEET
) -> Page[StartView]:
    """List the endpoints of all deployments. With `Accept: text/event-stream`, it is /v1/endpoints/stream."""
    after = query.after
    await _catch_up(api, query.deployment)
    page = await _page(api, query.deployment, query.attached, after, query.limit, viewer)
    return with_notice(api, page, deployment=query.deployment)


@routes("GET /v1/endpoints/stream", "read", Lane.STREAM, EVENT_STREAM)
async def stream_endpoints(
    api: Api, query: StreamQuery, request: web.Request, viewer: Viewer = WHOLE_FLEET
) -> web.StreamResponse:
    """Follow the endpoints of all deployments.

    First comes `event: endpoints`, with the whole list. Each later event is `serving`, `unconfirmed` or
    `gone`, and carries a Start. When the stream ends, keep the list and connect again.
    """
    await _catch_up(api, query.deployment)
    position = api.events.newest
    first = await _page(api, query.deployment, query.attached, "", len(api.state.starts), viewer)
    listed = {view.id for view in (*first.items, *(first.unconfirmed or ()))}
    doubted = {view.id for view in first.unconfirmed or () if view.reason == UNREPORTED}

    def tell(changed: Start) -> bytes:
        # As it is now, since the list may be newer than the event, and a slow listener far behind it.
        start = api.state.starts.get(changed.name)
        standing = _standing(api, start, query.attached)
        if standing is not Standing.GONE:
            listed.add(changed.name)
        elif changed.name in listed:
            listed.remove(changed.name)
        else:
            return b""
        return _event(standing, api.render.endpoint(start or changed))

    def read(position: Position) -> tuple[list[bytes], Position]:
        starts, reached = api.events.starts_after(position)
        if reached != position:
            # A doubt begins and ends with no event of its own, so it goes with the next commit's.
            doubted.symmetric_difference_update(moved := doubted ^ api.render.doubts.replicas)
            starts += filter(None, map(api.state.starts.get, sorted(moved)))
        latest = {s.name: s for s in starts if s.deployment and query.deployment in (None, s.deployment)}
        return list(map(tell, filter(viewer.has, latest.values()))), reached

    opening = [_event("endpoints", with_notice(api, first, deployment=query.deployment))]
    del first  # The stream may last for days.
    return await stream(api, request, viewer, position, read, opening)


def _event(kind: str, data: object) -> bytes:
    return b"event: %s\ndata: %s\n\n" % (kind.encode(), msgspec.json.encode(data))


def _standing(api: Api, start: Start | None, attached: str | None) -> Standing:
    if start is None or start.state is not State.RUNNING or start.deployment not in api.state.deployments:
        return Standing.GONE
    if attached and not api.render.attached.has(start, attached):
        return Standing.GONE
    if api.render.is_confirmed(start):
        return Standing.SERVING
    return Standing.UNCONFIRMED if api.render.is_unconfirmed(start) else Standing.GONE


async def _page(
    api: Api,
    deployment: str | None,
    attached: str | None,
    after: str,
    limit: int,
    viewer: Viewer = WHOLE_FLEET,
) -> Page[StartView]:
    state = api.state

    def shown(id: str) -> StartView | None:
        start = state.starts.get(id)
        return (
            api.render.endpoint(start)
            if start and _standing(api, start, attached) is not Standing.GONE
            else None
        )

    names: Iterable[str] = [deployment] if deployment else filter(viewer.owns, state.deployments)
    ids = sorted(id for name in names for id in state.starts_of_deployment.get(name, ()) if id > after)
    page = await api.pacer.page(map(shown, ids), limit, lambda start: start.id)
    serving = [start for start in page.items if start.reason is None]
    return Page(serving, page.next, unconfirmed=[start for start in page.items if start.reason])


async def _catch_up(api: Api, only: str | None) -> None:
    await api.catch_up_with_replicas()
    _refuse_if_unknowable(api, only)
    if api.core.telemetry.deaf and api.render.doubts.of_deployments:
        raise WeightlineError.of(DEAF)


def _refuse_if_unknowable(api: Api, only: str | None) -> None:
    """A machine of a lost cluster says nothing until it has enrolled again, although its servers run on.

    While that hides most of a deployment, or may hide all, a router is better off with its old list.
    """
    state, may_be_anywhere = api.state, only is None
    unenrolled = state.keyless()
    records = filter(None, (state.machines.get(each.name) for each in unenrolled))
    without_key = {record.name for record in records if not record.dead}

    def refuse_for(keyless: list[str], known_hosts: int) -> None:
        if 2 * len(keyless) > known_hosts:
            message = (
                "the catalog was restored into a new cluster, and does not know the replicas of machines "
                f"that have yet to enrol again, such as {keyless[0]}; enrol them, or `declare-dead` any that "
                "is gone"
            )
            raise WeightlineError(Code.CATALOG_UNAVAILABLE, message, "awaiting_enrolment")

    names = [only] if only else list(state.deployments)
    for name in names if unenrolled else ():
        known, starts = state.deployments.get(name), state.starts_of_deployment.get(name, {}).values()
        hosts = [machine for start in starts if start.state is State.RUNNING for machine in start.machines]
        refuse_for([host for host in hosts if host in without_key], len(hosts))
        # Replicas that were started since the backup may be on any machine.
        may_be_anywhere |= not hosts and (known is None or known.restored or known.replicas > 0)
    if may_be_anywhere:
        awaited = [each.name for each in unenrolled if each.is_awaited]
        refuse_for([*sorted(without_key), *awaited], 0)
    unrecorded = state.deleted_deployments
    if any(api.render.is_unknown(state.deployments.get(name, unrecorded)) for name in (only or "", *names)):
        message = "the catalog was just restored, and machines have yet to say which replicas they run; retry"
        raise WeightlineError(Code.CATALOG_UNAVAILABLE, message)
