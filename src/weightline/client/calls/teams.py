"""The calls about teams, their tokens, and who changed what."""

from collections.abc import Iterator

from msgspec import UNSET, UnsetType
from msgspec.structs import replace

from weightline.client.calls.base import Caller, segment
from weightline.records.changes import ChangeView
from weightline.records.teams import (
    RevokedTokens,
    Role,
    TeamBody,
    TeamView,
    TokenBody,
    TokenView,
    hash_of,
    new_secret,
)
from weightline.records.views import Page


class TeamCalls(Caller):
    """Teams and tokens."""

    def set_team(self, name: str, gpus: int | UnsetType | None = UNSET) -> TeamView:
        """Makes a team, or changes its quota. None is no limit."""
        return self._change("PUT", f"/v1/teams/{segment(name)}", TeamView, TeamBody(gpus))

    def teams(self) -> Iterator[TeamView]:
        """Lists the teams."""
        return self._pages("/v1/teams", Page[TeamView], {})

    def make_token(
        self, name: str, role: Role, *, team: str | None = None, days: float | None = None
    ) -> TokenView:
        """The reply's `token` is the secret, which is made here and which no later call can give."""
        secret = new_secret()
        body = TokenBody(name, role, team, days, hash_of(secret))
        return replace(self._change("POST", "/v1/tokens", TokenView, body), token=secret)

    def revoke_token(self, name: str) -> TokenView:
        """Revokes a named token for good."""
        return self._change("DELETE", f"/v1/tokens/{segment(name)}", TokenView)

    def revoke_all_tokens(self) -> RevokedTokens:
        """Revokes every named token at once, and voids the site's invitations."""
        return self._change("DELETE", "/v1/tokens", RevokedTokens)

    def tokens(self) -> Iterator[TokenView]:
        """Lists the named tokens, also those that have expired or been revoked."""
        return self._pages("/v1/tokens", Page[TokenView], {})

    def changes(
        self, *, deployment: str | None = None, principal: str | None = None, newest_first: bool = False
    ) -> Iterator[ChangeView]:
        """Lists who made each write, apart from starts and stops."""
        filters = {
            "deployment": deployment,
            "principal": principal,
            "newest_first": "true" if newest_first else None,
        }
        return self._pages("/v1/changes", Page[ChangeView], filters)
