"""Calls about teams."""

from collections.abc import Iterable

from msgspec import UNSET
from msgspec.structs import replace

from weightline.controller.api.context import Api
from weightline.controller.api.paging import PageQuery, cursor_after
from weightline.controller.api.routes import Lane, Routes
from weightline.controller.api.viewer import WHOLE_FLEET, Viewer
from weightline.policy.state import CatalogState
from weightline.records.commands import SetTeam
from weightline.records.names import check_name
from weightline.records.teams import TeamBody, TeamView
from weightline.records.views import Page
from weightline.sites.survey import Subjects

routes = Routes()


@routes("GET /v1/teams", "read", Lane.LIST)
async def list_teams(api: Api, query: PageQuery, viewer: Viewer = WHOLE_FLEET) -> Page[TeamView]:
    """List the teams."""
    after = query.after
    await api.catch_up()
    names = sorted(name for name in api.state.teams if name > after and viewer.team in ("", name))
    items = team_views(api.state, names[: query.limit])
    return Page(items, cursor_after(items[-1].name) if len(names) > len(items) else None)


@routes("PUT /v1/teams/{name}", "admin", Lane.WRITE)
async def set_team(api: Api, name: str, body: TeamBody, key: str | None) -> TeamView:
    """Make a team, or change its quota. It owns the versions and deployments named `NAME/...`."""
    check_name("team", name)
    await api.core.survey.catch_up(Subjects(teams=(name,)))
    await api.core.submit(SetTeam(name, body.gpus, api.core.catalog.cluster), key)
    team = api.state.teams[name]
    unheard = await api.core.names.spread(team)
    return replace(team_views(api.state, [name])[0], unheard=tuple(sorted(unheard)) or UNSET)


def team_views(state: CatalogState, names: Iterable[str]) -> list[TeamView]:
    preemptible = state.quotas.preemptible()
    return [
        TeamView(name, state.teams[name].gpus, state.quotas.used(name), preemptible[name]) for name in names
    ]
