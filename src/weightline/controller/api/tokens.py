"""Calls about named tokens."""

import asyncio

from aiohttp import web
from msgspec import UNSET
from msgspec.structs import replace

from weightline.controller.api.context import Api
from weightline.controller.api.paging import PageQuery, cursor_after
from weightline.controller.api.principals import token_of
from weightline.controller.api.routes import Lane, Routes
from weightline.controller.pass_holders import give_pass
from weightline.policy.sites.quorum import seat_of
from weightline.records.commands import MakeToken, RevokeToken
from weightline.records.joining import DAY_S
from weightline.records.names import check_name
from weightline.records.reasons import Code, WeightlineError
from weightline.records.teams import (
    EVERY_TOKEN,
    TOKEN_PREFIX,
    NamedToken,
    OriginPass,
    RevokedTokens,
    TokenBody,
    TokenView,
    hash_of,
    new_secret,
)
from weightline.records.views import Page

routes = Routes()


@routes("GET /v1/tokens", "admin", Lane.LIST)
async def list_tokens(api: Api, query: PageQuery) -> Page[TokenView]:
    """List the named tokens, also those that have expired or been revoked."""
    after = query.after
    await api.catch_up()
    named = (each for each in api.state.tokens.values() if each.principal != EVERY_TOKEN)
    tokens = sorted((each for each in named if _order(each) > after), key=_order)
    cursor = cursor_after(_order(tokens[query.limit - 1])) if len(tokens) > query.limit else None
    return Page([_view(api, token) for token in tokens[: query.limit]], cursor)


@routes("POST /v1/tokens", "admin", Lane.WRITE)
async def make_token(api: Api, body: TokenBody, key: str | None) -> TokenView:
    """Make a token that works in every trusted site. Only its hash is kept, so no later call can give it."""
    check_name("token", body.name)
    if body.team and body.role == "gate":
        raise WeightlineError(
            Code.BAD_REQUEST, "the gate controller steers all teams' Pods; leave out the team"
        )
    secret = "" if body.sha256 else new_secret()
    await api.catch_up()
    # A revocation that this site had missed would end the new token.
    await api.core.names.hear_all()
    asked = NamedToken(
        body.sha256 or hash_of(secret), body.name, body.role, body.team or "", scope=_scope(api)
    )
    await api.core.submit(MakeToken(asked, body.days and body.days * DAY_S), key)
    made = api.state.tokens[asked.name]
    return replace(_view(api, made), token=secret or UNSET, unheard=await _announce(api, [made]))


@routes("DELETE /v1/tokens/{name}", "admin", Lane.WRITE)
async def revoke_token(api: Api, name: str, key: str | None) -> TokenView:
    """Revoke a token for good. The sites under `unheard` accept it until they can be reached again."""
    check_name("token", name)
    revoked, unheard = await _revoke(api, name, key)
    if not revoked:
        raise WeightlineError(Code.CATALOG_UNAVAILABLE, "the catalog was restored during this call; retry")
    return replace(_view(api, max(revoked, key=_order)), unheard=unheard)


@routes("DELETE /v1/tokens", "admin", Lane.WRITE)
async def revoke_all_tokens(api: Api, key: str | None) -> RevokedTokens:
    """After a theft, revoke every named token, in guests too, and void this site's invitations."""
    await api.catch_up()
    await api.core.names.hear_all()
    revoked, unheard = await _revoke(api, EVERY_TOKEN, key)
    return RevokedTokens(tuple(sorted({token.principal for token in revoked} - {EVERY_TOKEN})), unheard)


@routes("GET /v1/origin-pass", "admin", Lane.READ, also=("publish",))
async def make_origin_pass(api: Api, request: web.Request) -> OriginPass:
    """Get what lets this token's holder upload to Weightline's own origin, for ten minutes."""
    token = api.principals.named(secret := token_of(request) or "")
    if not (token or (secret.startswith(TOKEN_PREFIX) and api.core.tokens.role_of(secret) == "admin")):
        return OriginPass(None)
    return OriginPass(await give_pass(api.core, hash_of(secret), token.expires_at if token else None))


async def _revoke(api: Api, principal: str, key: str | None) -> tuple[list[NamedToken], tuple[str, ...]]:
    await api.catch_up()
    await api.core.submit(RevokeToken(principal, _scope(api), api.core.catalog.cluster), key)
    revoked = [t for t in api.state.tokens.values() if t.revoked and principal in (t.principal, EVERY_TOKEN)]
    unheard, guests, _ = await asyncio.gather(
        _announce(api, revoked),
        api.core.names.hearsay.guest_tokens.announce() if principal == EVERY_TOKEN else asyncio.sleep(0, ()),
        api.core.recovery.secure(),
    )
    return revoked, tuple(sorted((*unheard, *guests)))


async def _announce(api: Api, tokens: list[NamedToken]) -> tuple[str, ...]:
    """The teams go along, since a site that lacked one would take its versions for nobody's."""
    return tuple(sorted(await api.core.names.announce(*api.state.teams.values(), *tokens)))


def _scope(api: Api) -> str:
    """A fleet has the id of its founder, whose earlier tokens and revocations are therefore the fleet's.

    A guest or a removed site exchanges no tokens with the fleet, so it has a scope of its own.
    """
    if (site := api.core.sites.me) is None:
        return api.core.catalog.cluster
    return seat_of(site) if site.removed or site.guest else site.fleet


def _order(token: NamedToken) -> str:
    return f"{token.principal} {token.made_at:020.6f} {token.name[:8]}"


def _view(api: Api, token: NamedToken) -> TokenView:
    state = token.state(api.core.now())
    return TokenView(token.principal, token.role, token.team or None, state, token.made_at, token.expires_at)
