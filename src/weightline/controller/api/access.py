"""The one place that keeps a team's token from what is not its team's.

A call is refused unless its handler takes a `viewer`, or it is listed in `OPEN`. Then each name among its
arguments is checked, by what that argument is called.
"""

from collections.abc import Iterator
from contextlib import suppress
from typing import Any

from msgspec.structs import asdict, replace

from weightline.controller.api.context import Api
from weightline.controller.api.refusals import using_up
from weightline.controller.api.routes import Route
from weightline.controller.api.starts import known_starts
from weightline.controller.api.viewer import Viewer
from weightline.records.headers import TERMS_HEADER
from weightline.records.names import check_deployment, shown
from weightline.records.reasons import Code, WeightlineError
from weightline.records.teams import own_key

OPEN = frozenset(
    {
        # These tell of nothing that a team can own.
        *("read_openapi", "list_machines", "get_machine", "list_sites", "make_origin_pass"),
        # These concern only what they name.
        *("get_start", "explain_start", "read_logs", "stop_start"),
        *("list_cache", "read_cache", "share_cache"),
        *("get_version", "warm_version", "retire_version", "purge_version"),
        *("set_retention", "apply_retention", "delete_retention"),
        *("get_deployment", "set_deployment", "change_deployment", "delete_deployment"),
        *("list_releases", "roll_back", "promote", "list_endpoints"),
        *("attach_to_deployment", "detach_from_deployment", "attach_to_start", "detach_from_start"),
        *("get_deployment_attachment", "list_deployment_attachments"),
        *("get_start_attachment", "list_start_attachments"),
    }
)
_OWNED_PATHS = ("/v1/deployments/", "/v1/retention/")


def is_open(route: Route) -> bool:
    return "viewer" in route.takes or route.handler.__name__ in OPEN


def require_open(route: Route | None, team: str) -> None:
    if not (route and is_open(route)):
        message = f"this concerns the whole fleet, and the token is only for the team {team}"
        raise WeightlineError(Code.FORBIDDEN, message, "not_for_teams")


async def confine(api: Api, route: Route, viewer: Viewer, arguments: dict[str, Any]) -> None:
    """Refuses names that the team may not use, and makes the call's keys the team's own."""
    if "viewer" in route.takes:
        arguments["viewer"] = viewer
    if arguments.get("key"):
        arguments["key"] = own_key(arguments["key"], viewer.team)
    if key := getattr(arguments.get("body"), "key", None):
        arguments["body"] = replace(arguments["body"], key=own_key(key, viewer.team))
    parts = [arguments, *(asdict(arguments[part]) for part in ("query", "body") if part in arguments)]
    for name in _to_own(route, parts):
        if not viewer.owns(name):
            raise _not_its_own(name, viewer)
    # A version that is new to this site may bring word of the team that owns it.
    doubtful = (name for name in _versions(parts) if "/" in name and not viewer.owns(name))
    await api.core.names.make_known(filter(viewer.may_use, doubtful))
    for version in _versions(parts):
        if not viewer.may_use(version):
            raise _not_its_own(version, viewer)
    # A read leaves out the ids that it does not know.
    listed = [id for part in parts for id in part.get("ids", ()) if route.role != "read"]
    if ids := [*filter(None, [arguments.get("id")]), *listed]:
        async with using_up(api, arguments.get("key")):
            await known_starts(api, ids, viewer)


def _to_own(route: Route, parts: list[dict[str, Any]]) -> Iterator[str]:
    in_path = parts[0]
    if route.path.startswith(_OWNED_PATHS) and not _gives_up_a_key(route, in_path["name"]):
        yield from filter(None, (part.get("name") for part in parts))
    # A publisher's first read states the terms of the version that it is about to upload.
    is_to_publish = "request" in in_path and TERMS_HEADER in in_path["request"].headers
    if "version" in in_path and (route.method != "GET" or is_to_publish):
        yield in_path["version"]
    yield from filter(None, (part.get("deployment") for part in parts))


def _gives_up_a_key(route: Route, name: str) -> bool:
    """Callers do that by deleting a deployment that cannot exist."""
    with suppress(WeightlineError):
        check_deployment(name)
        return False
    return route.handler.__name__ == "delete_deployment"


def _versions(parts: list[dict[str, Any]]) -> Iterator[str]:
    for part in parts:
        further = (part.get("with_versions") or {}).values()
        yield from filter(None, (part.get("version"), part.get("base"), *further))


def _not_its_own(name: str, viewer: Viewer) -> WeightlineError:
    subject = shown(name) if viewer.may_use(name) else "a name in this call"
    message = f"{subject} does not belong to this token's team, whose names begin with {viewer.team}/"
    return WeightlineError(Code.FORBIDDEN, message, "not_its_own")
