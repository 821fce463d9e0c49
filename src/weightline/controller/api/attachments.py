"""Calls that give running servers further versions, and take them away."""

from weightline.controller.api.attached import count_able, summary
from weightline.controller.api.context import Api, check_could_exist
from weightline.controller.api.paging import PageQuery
from weightline.controller.api.routes import Lane, Routes
from weightline.controller.api.starts import known_starts
from weightline.records.attachment_views import AttachmentBody, AttachmentView
from weightline.records.attachments import START_ENDED, Target
from weightline.records.commands import Attach, Detach
from weightline.records.names import check_attachment
from weightline.records.reasons import Code, WeightlineError
from weightline.records.views import AttachmentState, Page

routes = Routes()


@routes("PUT /v1/deployments/{name}/attachments/{alias}", "start", Lane.WRITE)
async def attach_to_deployment(
    api: Api, name: str, alias: str, body: AttachmentBody, key: str | None
) -> AttachmentView:
    """Have a deployment's replicas, or so many of them, load a version under this name."""
    return await _write(api, Attach(Target(name), alias, body.version, body.replicas), key)


@routes("PUT /v1/starts/{id}/attachments/{alias}", "start", Lane.WRITE)
async def attach_to_start(
    api: Api, id: str, alias: str, body: AttachmentBody, key: str | None
) -> AttachmentView:
    """Have one replica load a version under this name."""
    if (body.replicas or 1) > 1:
        raise WeightlineError(Code.BAD_REQUEST, "a start is one replica; `replicas` is for a deployment")
    return await _write(api, Attach(Target(id, is_start=True), alias, body.version), key)


@routes("DELETE /v1/deployments/{name}/attachments/{alias}", "start", Lane.WRITE)
async def detach_from_deployment(api: Api, name: str, alias: str, key: str | None) -> AttachmentView:
    """Have a deployment's replicas unload an attachment, after its `drain_s`."""
    return await _write(api, Detach(Target(name), alias), key)


@routes("DELETE /v1/starts/{id}/attachments/{alias}", "start", Lane.WRITE)
async def detach_from_start(api: Api, id: str, alias: str, key: str | None) -> AttachmentView:
    """Have one replica unload an attachment."""
    return await _write(api, Detach(Target(id, is_start=True), alias), key)


@routes("GET /v1/deployments/{name}/attachments/{alias}", "read", Lane.READ)
async def get_deployment_attachment(api: Api, name: str, alias: str) -> AttachmentView:
    """Read how far one attachment of a deployment has come."""
    return await _read(api, Target(name), alias)


@routes("GET /v1/starts/{id}/attachments/{alias}", "read", Lane.READ)
async def get_start_attachment(api: Api, id: str, alias: str) -> AttachmentView:
    """Read how far one attachment of a start has come."""
    return await _read(api, Target(id, is_start=True), alias)


@routes("GET /v1/deployments/{name}/attachments", "read", Lane.LIST)
async def list_deployment_attachments(api: Api, name: str, query: PageQuery) -> Page[AttachmentView]:
    """List a deployment's attachments by name."""
    return await _list(api, Target(name), query)


@routes("GET /v1/starts/{id}/attachments", "read", Lane.LIST)
async def list_start_attachments(api: Api, id: str, query: PageQuery) -> Page[AttachmentView]:
    """List a start's own attachments by name. Its `attachments` also has its deployment's."""
    return await _list(api, Target(id, is_start=True), query)


async def _write(api: Api, command: Attach | Detach, key: str | None) -> AttachmentView:
    check_attachment(command.alias)
    if isinstance(command, Attach):
        check_could_exist(command.version)
    if command.target.is_start and command.target.name not in api.state.starts:
        await known_starts(api, [command.target.name])
    await api.core.submit(command, key)
    view = summary(api.state, command.target, command.alias)
    version, replicas = (command.version, command.replicas) if isinstance(command, Attach) else (None, None)
    if (view.version, view.replicas) == (version, replicas):
        return view
    # Something has come since, of which a wait learns with its next read.
    state = AttachmentState.ATTACHING if version else AttachmentState.DETACHING
    return AttachmentView(command.alias, version, replicas, state, 0, int(bool(version)), None)


async def _read(api: Api, target: Target, alias: str) -> AttachmentView:
    await _require_live(api, target)
    if (view := summary(api.state, target, alias)).state is AttachmentState.DETACHED:
        raise WeightlineError.of(target.lacks(alias))
    return view


async def _list(api: Api, target: Target, query: PageQuery) -> Page[AttachmentView]:
    after = query.after
    await _require_live(api, target)
    asked = api.state.attached_to(target)
    aliases = sorted(each.alias for each in asked if each.alias > after)
    able = count_able(api.state, target)
    views = (summary(api.state, target, alias, able) for alias in aliases)
    return await api.pacer.page(views, query.limit, lambda view: view.name)


async def _require_live(api: Api, target: Target) -> None:
    if not target.is_start:
        await api.catch_up()
        api.deployment(target.name)
    elif (start := (await known_starts(api, [target.name]))[0]).ended_at:
        why = f": {start.reason.message}" if start.reason else ""
        raise WeightlineError(Code.CONFLICT, f"{target} is {start.state}{why}", START_ENDED)
