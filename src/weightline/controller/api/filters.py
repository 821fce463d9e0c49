"""Telling a caller that a list is empty because its filter names nothing.

That is no error: programs ask about a version before it is published, and a machine after it has gone.
"""

from msgspec.structs import replace

from weightline.controller.api.context import Api
from weightline.records.deployments import Deployment
from weightline.records.machines import Machine
from weightline.records.names import check_version, shown
from weightline.records.reasons import WeightlineError
from weightline.records.versions import Version
from weightline.records.views import Item, Page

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
    return name in api.state.tables[_RECORDS[kind]]


def _absence(kind: str, name: str) -> str:
    if kind == "version":
        try:
            check_version(name)
        except WeightlineError as error:
            return str(error)
    return f"there is no {kind} called {shown(name)}"
