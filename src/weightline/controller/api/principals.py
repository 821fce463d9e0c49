"""Finds out who makes a call: by `tokens.toml`, by a named token, or on the word of a trusted site."""

from math import inf

from aiohttp import web

from weightline.controller.api.connections import Connection, Forwarded
from weightline.controller.api.viewer import WHOLE_FLEET, Viewer
from weightline.controller.core import Core
from weightline.records.reasons import Code, WeightlineError
from weightline.records.teams import TOKEN_PREFIX, NamedToken, Principal, hash_of

TRUST_MIRROR_S = 3.0
"""A mirror that has not been found current for this long may lack a revocation."""


class Principals:
    def __init__(self, core: Core) -> None:
        self._core = core
        self._state = core.catalog.state
        self._file = core.tokens
        self._current_at = -inf

    def of(self, request: web.Request) -> Principal | None:
        """By the mirror as it is."""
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

    async def confirm(self, request: web.Request) -> Principal:
        """For a call's beginning. Only `tokens.toml` works without the catalog."""
        principal = self.of(request)
        if principal and (not principal.name or forwarded_by(request)):
            return principal
        if (secret := token_of(request)) and (principal or secret.startswith(TOKEN_PREFIX)):
            await self.look_up(secret)
        return self.require(request)

    def named(self, secret: str) -> NamedToken | None:
        token = self._state.tokens.get(hash_of(secret))
        return token if token and token.state(self._core.now()) == "valid" else None

    async def look_up(self, secret: str) -> NamedToken | None:
        """Like `named`, but it misses no new token, and no revocation older than `TRUST_MIRROR_S`."""
        core, began = self._core, self._core.monotonic()
        if began > self._current_at + TRUST_MIRROR_S or not self.named(secret):
            await core.barrier()
            self._current_at = max(self._current_at, began)
        if (token := self.named(secret)) and core.catalog.recovering:
            message = (
                "the catalog was restored, and has yet to learn from the origin which tokens are revoked"
            )
            raise WeightlineError(Code.CATALOG_UNAVAILABLE, message, "recovering_tokens")
        return token

    def team_of(self, request: web.Request) -> str:
        if forwarded := forwarded_by(request):
            return forwarded.principal.team
        token = self.named(token_of(request) or "") if self._state.teams else None
        return token.team if token else ""

    def viewer(self, request: web.Request, team: str) -> Viewer:
        if not team:
            return WHOLE_FLEET
        forwarded, known = forwarded_by(request), self._state.teams
        return Viewer(team, forwarded.teams.union(known) if forwarded else known)


def forwarded_by(request: web.Request) -> Forwarded | None:
    return request.protocol.forwarded if isinstance(request.protocol, Connection) else None


def token_of(request: web.Request) -> str | None:
    scheme, _, token = request.headers.get("Authorization", "").partition(" ")
    return token.strip() if scheme.lower() == "bearer" else None
