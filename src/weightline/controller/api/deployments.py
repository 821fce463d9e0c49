"""Calls about deployments."""

from collections.abc import Iterable
from typing import TYPE_CHECKING, Annotated, Any

from msgspec import UNSET, Meta, defstruct
from msgspec.structs import asdict, replace

from weightline.controller.api.context import Api
from weightline.controller.api.paging import PageQuery
from weightline.controller.api.routes import Lane, Routes
from weightline.controller.api.specs import spec_of
from weightline.controller.api.viewer import WHOLE_FLEET, Viewer
from weightline.policy.needs import unheard_machine
from weightline.policy.scheduler.further_versions import notice_of_unused
from weightline.records.commands import Asker, ChangeDeployment, DeleteDeployment, SetDeployment
from weightline.records.deployments import Deployment, DeploymentChanges, RollLimits
from weightline.records.levels import STANDBYS_LEVEL, require_format
from weightline.records.names import check_deployment, shown
from weightline.records.reasons import Code, WeightlineError
from weightline.records.views import (
    Body,
    DeploymentBody,
    DeploymentPatch,
    DeploymentView,
    Name,
    Page,
    ReleaseView,
    StartView,
)

IfMatch = tuple[str, ...] | None

routes = Routes()


class PatchQuery(Body):
    create: bool = False


if TYPE_CHECKING:

    class PutBody(DeploymentBody):
        name: str | None = None

else:
    _IGNORED = Annotated[Any, Meta(extra_json_schema={"readOnly": True})]
    _SHOWN = [
        name for name in DeploymentView.__struct_fields__ if name not in DeploymentBody.__struct_fields__
    ]
    PutBody = defstruct(
        DeploymentBody.__name__,
        [(name, Name | None if name == "name" else _IGNORED, None) for name in _SHOWN],
        bases=(DeploymentBody,),
        module=DeploymentBody.__module__,
        namespace={"__doc__": DeploymentBody.__doc__},
    )


@routes("GET /v1/deployments", "read", Lane.LIST)
async def list_deployments(api: Api, query: PageQuery, viewer: Viewer = WHOLE_FLEET) -> Page[DeploymentView]:
    """List deployments by name."""
    after = query.after
    await api.catch_up_with_replicas()
    _refuse_backups_releases(api, filter(viewer.owns, api.state.deployments))
    records = map(api.state.deployments.get, filter(viewer.owns, api.names.after(Deployment, after)))
    rendered = (api.render.deployment(record) for record in records if record)
    doubt = _doubt_of_list(api)
    page = await api.pacer.page(rendered, query.limit, lambda deployment: deployment.name)
    return replace(page, incomplete=True, notice=doubt) if doubt else page


def _doubt_of_list(api: Api) -> str | None:
    lost, doubt = api.state.deleted_deployments, "deployments may be missing or out of date after the restore"
    if lost.restored and (machine := unheard_machine(api.state)):
        return f"{doubt}, until {machine} reports or an operator declares it dead"
    return f"{doubt}, until the machines have reported" if api.render.is_unknown(lost) else None


@routes("GET /v1/deployments/{name}", "read", Lane.READ)
async def get_deployment(api: Api, name: str) -> DeploymentView:
    """Read a deployment's desired state, and its replicas' counts by state."""
    await api.catch_up_with_replicas()
    _refuse_backups_releases(api, [name])
    return api.render.deployment(api.deployment(name))


def _refuse_backups_releases(api: Api, names: Iterable[str]) -> None:
    """A program that sent back what it had read would roll today's replicas back."""
    awaits_facts = api.state.deleted_deployments.awaits_facts
    for known in filter(None, map(api.state.deployments.get, names)):
        is_outdated = known.stale or (awaits_facts and not known.is_vouched_for)
        if is_outdated and "version" not in known.named and api.render.is_unknown(known):
            message = f"the catalog was just restored, and has yet to hear the release of {known.name}; retry"
            raise WeightlineError(Code.CATALOG_UNAVAILABLE, message)


@routes("GET /v1/deployments/{name}/releases", "read", Lane.READ)
async def list_releases(api: Api, name: str) -> Page[ReleaseView]:
    """List a deployment's recent releases, newest first."""
    await api.catch_up_with_replicas()
    return Page(list(api.render.releases(api.deployment(name))))


@routes("PUT /v1/deployments/{name}", "start", Lane.WRITE)
async def set_deployment(
    api: Api,
    name: str,
    body: PutBody,
    key: str | None,
    if_match: IfMatch,
    viewer: Viewer = WHOLE_FLEET,
) -> DeploymentView:
    """Keep a number of replicas running. Changing the release begins a roll.

    A reply can be put back. The fields that only it has are ignored, but `name` must be that of the URL.
    With an If-Match header, the answer is 412 unless it holds the deployment's present `etag`.
    """
    check_deployment(name)
    if body.name and body.name != name:
        raise WeightlineError(Code.BAD_REQUEST, f"the URL names {name}, the body {shown(body.name)}")
    limits = RollLimits(body.max_surge, body.max_unavailable, body.drain_s, body.min_ready_s or None)
    limits.check()
    command = SetDeployment(name, spec_of(body), body.replicas, limits, if_match, body.canary, body.reload)
    return await _write(api, viewer, replace(command, standby=body.standby), body.key, key)


@routes("PATCH /v1/deployments/{name}", "start", Lane.WRITE)
async def change_deployment(
    api: Api,
    name: str,
    query: PatchQuery,
    body: DeploymentPatch,
    key: str | None,
    if_match: IfMatch,
    viewer: Viewer = WHOLE_FLEET,
) -> DeploymentView:
    """Change only the fields given. With `create`, a deployment that does not exist is made.

    With an If-Match header, the answer is 412 unless it holds the deployment's present `etag`. That of one
    which does not exist is `absent`, and with it a new deployment needs no `replicas`.
    """
    if query.create:
        check_deployment(name)
    fields = asdict(body)
    del fields["key"]
    restart = fields.pop("restart")
    if isinstance(body.params, dict):
        fields["params"] = {
            param: None if value is None else str(value) for param, value in body.params.items()
        }
    command = ChangeDeployment(name, DeploymentChanges(**fields), query.create, if_match, restart=restart)
    return await _write(api, viewer, command, body.key, key)


@routes("POST /v1/deployments/{name}/rollback", "start", Lane.WRITE)
async def roll_back(
    api: Api, name: str, key: str | None, if_match: IfMatch, viewer: Viewer = WHOLE_FLEET
) -> DeploymentView:
    """Roll to the latest earlier release that served. It honours If-Match."""
    command = ChangeDeployment(name, DeploymentChanges(), if_match=if_match, move="rollback")
    return await _write(api, viewer, command, None, key)


@routes("POST /v1/deployments/{name}/promote", "start", Lane.WRITE)
async def promote(
    api: Api, name: str, key: str | None, if_match: IfMatch, viewer: Viewer = WHOLE_FLEET
) -> DeploymentView:
    """Move the other replicas to the canary's release. It honours If-Match."""
    command = ChangeDeployment(name, DeploymentChanges(), if_match=if_match, move="promote")
    return await _write(api, viewer, command, None, key)


@routes("DELETE /v1/deployments/{name}", "start", Lane.WRITE)
async def delete_deployment(api: Api, name: str, key: str | None, if_match: IfMatch) -> Page[StartView]:
    """Remove a deployment, and return the replicas that this stops. It honours If-Match."""
    outcome = await api.core.submit(DeleteDeployment(name, if_match), key)
    return Page(await api.pacer.collect(map(api.render.start, outcome.starts)))


async def _write(
    api: Api,
    viewer: Viewer,
    command: SetDeployment | ChangeDeployment,
    in_body: str | None,
    in_header: str | None,
) -> DeploymentView:
    """The reply shows this write, even if another has followed it. A wait or an If-Match rests on that."""
    if command.standby if isinstance(command, SetDeployment) else command.changes.standby:
        require_format(api.core.catalog.format, STANDBYS_LEVEL, "`standby`")
    if viewer.team:
        others = tuple(sorted(team for team in viewer.teams if team not in api.state.teams))
        command = replace(command, asker=Asker(viewer.team, others))
    key = in_body or in_header
    second = None if in_header == key else in_header
    written = (await api.core.submit(command, key, unless_used=second)).deployment
    present = api.state.deployments.get(command.name)
    if present and (written is None or written.etag == present.etag):
        return replace(
            api.render.deployment(present), notice=notice_of_unused(api.state, present.spec) or UNSET
        )
    if written is None:
        message = f"the deployment {command.name} was written, and has been deleted since"
        raise WeightlineError(Code.CATALOG_UNAVAILABLE, message)
    return replace(api.render.deployment(written), settled=False)
