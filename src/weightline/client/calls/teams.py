"""The calls about teams, their tokens, and who changed what."""

from collections.abc import Iterator

from msgspec import UNSET, UnsetType

from weightline.client.calls.base import Caller, segment
from weightline.records.teams import TeamBody, TeamView
from weightline.records.views import Page


class TeamCalls(Caller):
    def set_team(self, name: str, gpus: int | UnsetType | None = UNSET) -> TeamView:
        """Makes a team, or changes its quota. None is no limit."""
        return self._change("PUT", f"/v1/teams/{segment(name)}", TeamView, TeamBody(gpus))

    def teams(self) -> Iterator[TeamView]:
        return self._pages("/v1/teams", Page[TeamView], {})
