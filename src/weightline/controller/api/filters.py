"""Telling a caller that a list is empty because its filter names nothing.

That is no error: programs ask about a version before it is published, and a machine after it has gone.
"""

from typing import get_args

from msgspec.structs import replace

from weightline.controller.api.context import Api
from weightline.records.deployments import Deployment
from weightline.records.machines import Machine
from weightline.records.names import check_version, shown
from weightline.records.reasons import WeightlineError
from weightline.records.teams import Role
from weightline.records.versions import Version
from weightline.records.views import Item, Page
from weightline.sites.names import could_exist
from weightline.sites.peers import nearest_trusted

_RECORDS = {"version": Version, "machine": Machine, "deployment": Deployment}


def with_notice(api: Api, page: Page[Item], **filters: str | None) -> Page[Item]:
    if page.items:
        return page
    unknown = [
        _absence(kind, name) for kind, name in filters.items() if name and not _exists(api, kind, name)
    ]
    return replace(page, notice="; ".join(unknown)) if unknown else page


def _exists(api: Api, kind: str, name: str) -> bool:
    if kind == "rack":
        return any(machine.spec.rack == name for machine in api.state.machines.values())
    if kind == "version" and _may_be_saved_elsewhere(api, name):
        return True
    if kind == "principal":
        return name in api.state.tokens or name in get_args(Role)
    return name in api.state.tables[_RECORDS[kind]]


def _may_be_saved_elsewhere(api: Api, version: str) -> bool:
    """A site imports a version only when it is used, and hears of its name only while it is in touch."""
    core = api.core
    if not could_exist(version):
        return False
    is_in_touch = not core.names.is_guest and all(map(core.sites.is_reachable, nearest_trusted(core.sites)))
    return version in api.state.taken or core.catalog.recovering or not is_in_touch


def _absence(kind: str, name: str) -> str:
    if kind == "version":
        try:
            check_version(name)
        except WeightlineError as error:
            return str(error)
    return f"there is no {kind} called {shown(name)}"
