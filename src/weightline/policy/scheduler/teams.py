"""Making teams, and making and revoking tokens."""

from msgspec import UNSET
from msgspec.structs import replace

from weightline.policy.scheduler.cache import SchedulerCache
from weightline.records.catalog import Deletion
from weightline.records.commands import MakeToken, RevokeToken, SetTeam
from weightline.records.names import shown
from weightline.records.ordering import place_after
from weightline.records.reasons import Code, WeightlineError
from weightline.records.sites import Invitation
from weightline.records.teams import (
    EVERY_TOKEN,
    MAX_LIVE_TOKENS,
    MAX_TEAMS,
    NamedToken,
    Revocation,
    Revocations,
    Team,
    latest_of,
)


def set_team(cache: SchedulerCache, command: SetTeam) -> None:
    known = cache.state.teams.get(command.name)
    if not known and len(cache.state.teams) >= MAX_TEAMS:
        raise WeightlineError(Code.TOO_LARGE, f"a fleet may have {MAX_TEAMS:,} teams")
    if command.gpus is not UNSET:
        place = place_after(known, command.cluster, cache.generation, cache.now)
        cache.write(Team(command.name, command.gpus, *place))
    elif not known:
        cache.write(Team(command.name))


def lift_quotas(cache: SchedulerCache) -> None:
    """For a guest that has been removed, and so will hear of no change to them."""
    for name in list(cache.state.teams):
        set_team(cache, SetTeam(name, None))


def make_token(cache: SchedulerCache, command: MakeToken) -> None:
    token, now = command.token, cache.now
    if token.team and token.team not in cache.state.teams:
        message = f"there is no team called {shown(token.team)}; `weightline team NAME` makes one"
        raise WeightlineError(Code.NOT_FOUND, message, "unknown_team")
    live = {each.principal for each in cache.state.tokens.values() if each.state(now) == "valid"}
    if token.principal in live:
        message = f"there is a token called {token.principal} already; revoke it, or choose another name"
        raise WeightlineError(Code.CONFLICT, message, "token_exists")
    if token.name in cache.state.tokens:
        raise WeightlineError(Code.CONFLICT, "that secret has been used before; make another", "token_exists")
    if len(live) >= MAX_LIVE_TOKENS:
        raise WeightlineError(Code.TOO_LARGE, f"a fleet may have {MAX_LIVE_TOKENS:,} valid tokens")
    # Sites of 0.7.0 go by the times, and an earlier revocation's clock may have been ahead of this one.
    made_at = max([now, *(each.revoked_at for each in _called(cache, token.principal))])
    expires_at = None if command.valid_s is None else now + command.valid_s
    seen = _revocations(cache, token.principal, EVERY_TOKEN)
    cache.write(replace(token, made_at=made_at, expires_at=expires_at, seen=seen))


def revoke_token(cache: SchedulerCache, command: RevokeToken) -> None:
    """Sites that were cut apart may each have made one of that name."""
    tokens = _called(cache, command.principal)
    if command.principal == EVERY_TOKEN:
        for name in list(cache.state.invitations):
            cache.write(Deletion(Invitation, name))
        # A revocation is kept on a token's record. No secret has this hash, and no list shows it.
        tokens = tokens or [NamedToken(EVERY_TOKEN, EVERY_TOKEN, "metrics")]
    elif not tokens:
        message = f"there is no token called {shown(command.principal)}; `weightline tokens` lists them"
        if len(cache.state.sites) > 1:
            message += ". A site that cannot be reached may have one, so revoke that there"
        raise WeightlineError(Code.NOT_FOUND, message, "unknown_token")
    by = f"{command.cluster}/{cache.generation}"
    count = max((each.count for each in _revocations(cache, command.principal) if each.by == by), default=0)
    revocation = Revocation(command.principal, command.scope, by, count + 1)
    for token in tokens:
        if not token.revoked or token is tokens[-1]:
            at, revocations = max(cache.now, token.revoked_at), latest_of((*token.revocations, revocation))
            # A controller of 0.7.0 names no scope, so its revocation goes by the clocks.
            timed_at = token.revoked_by_clock_at if command.scope else at
            cache.write(
                replace(token, revoked=True, revoked_at=at, revocations=revocations, timed_at=timed_at)
            )


def _called(cache: SchedulerCache, principal: str) -> list[NamedToken]:
    return [each for each in cache.state.tokens.values() if principal in (each.principal, EVERY_TOKEN)]


def _revocations(cache: SchedulerCache, *principals: str) -> Revocations:
    known = (each for token in cache.state.tokens.values() for each in token.revocations)
    return latest_of(each for each in known if each.principal in principals)
