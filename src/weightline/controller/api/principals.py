"""Finds out who makes a call: by `tokens.toml`, by a named token, or on the word of a trusted site."""

from collections import ChainMap
from typing import Any

from aiohttp import web

from weightline.controller.api.connections import Connection, Forwarded
from weightline.controller.api.viewer import Viewer
from weightline.controller.core import Core
from weightline.records.reasons import Code, WeightlineError
from weightline.records.teams import NamedToken, Principal, hash_of


class Principals:
    def __init__(self, core: Core) -> None:
        self._core = core
        self._state = core.catalog.state
        self._file = core.tokens

    def of(self, request: web.Request) -> Principal | None:
        """By the image as it is."""
        if forwarded := forwarded_by(request):
            return forwarded.principal
        if (secret := token_of(request)) is None:
            return None
        if role := self._file.role_of(secret):
            return None if role == "join" else Principal(role)
        token = self.named(secret)
        return Principal(token.role, token.principal, token.team) if token else None

    def require(self, request: web.Request) -> Principal:
        if principal := self.of(request):
            return principal
        problem = "the token is not valid" if "Authorization" in request.headers else "no token was sent"
        if known := self._state.tokens.get(hash_of(token_of(request) or "")):
            problem = f"the token {known.principal} has {'been revoked' if known.revoked else 'expired'}"
        raise WeightlineError(Code.UNAUTHORIZED, f"{problem}; send `Authorization: Bearer TOKEN`")

    async def identify(self, request: web.Request) -> Principal:
        """Like `require`, but it also knows a token that has just been made through another controller."""
        if principal := self.of(request):
            return principal
        # A caller may have made the secret itself, so nothing in it shows whether it is a named token's.
        if token_of(request):
            await self._core.barrier()
        return self.require(request)

    async def confirm(self, request: web.Request) -> None:
        """For each call with a named token. The image then has every earlier revocation and team."""
        if not await self.look_up(token_of(request) or ""):
            self.require(request)

    def named(self, secret: str) -> NamedToken | None:
        token = self._state.tokens.get(hash_of(secret))
        return token if token and token.state(self._core.now()) == "valid" else None

    async def look_up(self, secret: str) -> NamedToken | None:
        await self._core.barrier()
        may_be_revoked = self._core.catalog.recovering or self._state.deleted_deployments.awaits_facts
        if (token := self.named(secret)) and may_be_revoked:
            message = (
                "the catalog was restored, and has yet to learn from the origin which tokens are revoked"
            )
            raise WeightlineError(Code.CATALOG_UNAVAILABLE, message, "recovering_tokens")
        if token and self._core.recovery.may_have_forgotten_its_fleet:
            message = (
                "a guest takes named tokens only once it has joined, since its folders may be old copies"
            )
            raise WeightlineError(Code.CATALOG_UNAVAILABLE, message, "recovering_tokens")
        return token

    def team_of(self, request: web.Request) -> str:
        if forwarded := forwarded_by(request):
            return forwarded.principal.team
        token = self.named(token_of(request) or "") if self._state.teams else None
        return token.team if token else ""

    def viewer(self, request: web.Request, team: str) -> Viewer:
        forwarded, known = forwarded_by(request), self._state.teams
        teams = ChainMap[str, Any](known, dict.fromkeys(forwarded.teams)) if forwarded else known
        return Viewer(team, teams, self._state.starts)


def forwarded_by(request: web.Request) -> Forwarded | None:
    return request.protocol.forwarded if isinstance(request.protocol, Connection) else None


def token_of(request: web.Request) -> str | None:
    scheme, _, token = request.headers.get("Authorization", "").partition(" ")
    return token.strip() if scheme.lower() == "bearer" else None
