"""Who changed what: which calls are logged, and the call that lists them."""

import logging
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from types import UnionType
from typing import Any

from msgspec import to_builtins

from weightline.common.waiting import within
from weightline.controller.api.context import Api
from weightline.controller.api.filters import with_notice
from weightline.controller.api.paging import PageQuery
from weightline.controller.api.routes import Lane, Route, Routes
from weightline.controller.api.viewer import WHOLE_FLEET, Viewer
from weightline.controller.submitter import INTENT, Intent
from weightline.records import commands
from weightline.records.changes import MAX_TEXT, ChangeView, LoggedChange, Subject
from weightline.records.reasons import WeightlineError
from weightline.records.teams import Principal, team_of
from weightline.records.views import Page

ACTIONS: dict[str, tuple[str, type | UnionType | None]] = {
    "save_version": ("publish", commands.SaveVersion),
    "warm_version": ("warm", commands.WarmVersion),
    "retire_version": ("retire", commands.RetireVersion | commands.LetStand),
    "purge_version": ("purge", commands.PurgeVersion | commands.LetStand),
    "verify_copies": ("verify", None),
    "set_retention": ("retain", commands.SetRetention),
    "apply_retention": ("retain-now", None),
    "delete_retention": ("retain-off", commands.SetRetention),
    "set_deployment": ("scale", commands.SetDeployment),
    "change_deployment": ("scale", commands.ChangeDeployment),
    "roll_back": ("rollback", commands.ChangeDeployment),
    "promote": ("promote", commands.ChangeDeployment),
    "delete_deployment": ("delete", commands.DeleteDeployment),
    "share_cache": ("share-cache", commands.ShareCache),
    "attach_to_deployment": ("attach", commands.Attach),
    "attach_to_start": ("attach", commands.Attach),
    "detach_from_deployment": ("detach", commands.Detach),
    "detach_from_start": ("detach", commands.Detach),
    "cordon": ("cordon", commands.SetDuty),
    "uncordon": ("uncordon", commands.SetDuty),
    "drain": ("drain", commands.SetDuty | commands.DrainBy),
    "declare_dead": ("declare-dead", commands.DeclareDead),
    "forget": ("forget", commands.ForgetMachines),
    "make_join_token": ("join-token", None),
    "restore_catalog": ("restore", None),
    "accept_loss": ("accept-loss", None),
    "recover_versions": ("recover-versions", None),
    "replace_controller": ("replace-controller", None),
    "add_controller": ("add-controller", None),
    "add_mirror": ("add-mirror", commands.RecordStores),
    "remove_mirror": ("remove-mirror", commands.RecordStores),
    "promote_mirror": ("promote-mirror", None),
    "set_team": ("team", commands.SetTeam),
    "make_token": ("token", commands.MakeToken),
    "revoke_token": ("revoke", commands.RevokeToken),
    "revoke_all_tokens": ("revoke-all", commands.RevokeToken),
    "describe_site": ("describe-site", commands.DescribeSite),
    "invite_site": ("invite-site", commands.Invite),
    "join_sites": ("join-sites", None),
    "remove_site": ("remove-site", commands.RemoveSite),
    "allow_versions": ("allow-pods", commands.AllowVersions),
    "enrol_node": ("enrol", commands.EnrolMachine),
    "forget_node": ("forget", commands.ForgetMachines),
}
"""By handler: the action, and the command in whose commit it is logged. Without one it is logged after."""
LOG_AFTERWARDS_S = 2.0
_SUBJECTS: dict[str, Subject] = {"deployments": "deployment", "versions": "version", "retention": "version"}
_DETAILS = (
    "alias",
    "version",
    "replicas",
    "canary",
    "standby",
    "priority",
    "preemptible",
    "copies",
    "keep",
    "last",
    "gpus",
    "role",
    "team",
    "force",
    "restart",
    *("runtime", "machines", "same", "reload", "max_surge", "max_unavailable", "min_ready_s", "drain_s"),
    *("with", "params", "labels"),
)
"""Other fields may be long, or hold secrets. So may a table's values, which are left out."""

log = logging.getLogger(__name__)
routes = Routes()


class ChangesQuery(PageQuery):
    deployment: str | None = None
    principal: str | None = None
    newest_first: bool = False


@routes("GET /v1/changes", "read", Lane.LIST)
async def list_changes(api: Api, query: ChangesQuery, viewer: Viewer = WHOLE_FLEET) -> Page[ChangeView]:
    """List who made each write but starts and stops, oldest first."""
    after, backwards = query.after, query.newest_first
    await api.catch_up()

    def view(change: LoggedChange | None) -> ChangeView | None:
        if change is None or not _is_shown(change, query, viewer):
            return None
        by = change.by
        who = by.name or by.role, bool(by.name), by.team or None
        return ChangeView(change.name, change.at, *who, change.action, change.target, change.detail)

    names = (name for name in api.state.changes if (name < after if backwards and after else name > after))
    found = map(api.state.changes.get, sorted(names, reverse=backwards))
    page = await api.pacer.page(map(view, found), query.limit, lambda change: change.id)
    return with_notice(
        api, page, deployment=query.deployment, principal=None if viewer.team else query.principal
    )


def _is_shown(change: LoggedChange, query: ChangesQuery, viewer: Viewer) -> bool:
    is_its_name = change.subject != "other" and viewer.owns(change.target)
    return (
        (viewer.team in ("", change.by.team, change.team) or is_its_name)
        and (not query.deployment or (change.subject, change.target) == ("deployment", query.deployment))
        and query.principal in (None, change.by.name or change.by.role)
    )


@asynccontextmanager
async def logged(
    api: Api, route: Route, by: Principal, arguments: dict[str, Any], backlog: int
) -> AsyncIterator[None]:
    """Surrounds the handler of one of the `ACTIONS`. A team's flood of them waits behind other callers."""
    action, kind = ACTIONS[route.handler.__name__]
    given = to_builtins(arguments.get("query", {})) | to_builtins(arguments.get("body", {})) | arguments
    named = next(filter(given.get, ("name", "id", "version")), None)
    target = given.pop(named) if named else " ".join(given.pop("machines", ())) or "cluster"
    detail = " ".join(f"{field}={_shown(given[field])}" for field in _DETAILS if field in given)
    subject = _SUBJECTS.get(route.path.split("/")[2], "version" if named == "version" else "other")
    team = target if action == "team" else ""
    if named == "id":
        await api.catch_up()
    if named == "id" and (start := api.state.starts.get(target)):
        team = team_of(start, api.state.teams)

    def is_own(command: commands.Command) -> bool:
        is_import = isinstance(command, commands.SaveVersion) and command.manifest.version != target
        return kind is not None and isinstance(command, kind) and not is_import

    intent = Intent(
        LoggedChange("", 0.0, by, action, _brief(target), subject, _brief(detail), team),
        is_own,
        backlog if by.team else 0,
    )
    INTENT.set(intent)
    try:
        yield
        if kind is None:
            intent.is_own = lambda _: True
            try:
                await within(api.core.submit(commands.StopStarts()), LOG_AFTERWARDS_S)
            except (WeightlineError, TimeoutError):
                log.warning("`changes` may lack this: %s", intent.change)
    finally:
        intent.is_over = True  # Tasks that the call began may outlive it.


def _shown(value: object) -> object:
    return ",".join(map(str, value)) if isinstance(value, dict | list | tuple) else value


def _brief(text: str) -> str:
    return text if len(text) <= MAX_TEXT else text[: MAX_TEXT - 3] + "..."
