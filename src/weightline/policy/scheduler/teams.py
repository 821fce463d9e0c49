"""Making teams, and making and revoking tokens."""

from msgspec import UNSET
from msgspec.structs import replace

from weightline.policy.scheduler.cache import SchedulerCache
from weightline.records.commands import MakeToken, RevokeToken, SetTeam
from weightline.records.names import shown
from weightline.records.ordering import place_after
from weightline.records.reasons import Code, WeightlineError
from weightline.records.teams import MAX_LIVE_TOKENS, MAX_TEAMS, NamedToken, Team


def set_team(cache: SchedulerCache, command: SetTeam) -> None:
    known = cache.state.teams.get(command.name)
    if not known and len(cache.state.teams) >= MAX_TEAMS:
        raise WeightlineError(Code.TOO_LARGE, f"a fleet may have {MAX_TEAMS:,} teams")
    if command.gpus is not UNSET:
        place = place_after(known, command.cluster, cache.generation, cache.now)
        cache.write(Team(command.name, command.gpus, *place))
    elif not known:
        cache.write(Team(command.name))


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
    # The clock of an earlier revocation may have been ahead of this one.
    made_at = max([now, *(each.revoked_at for each in _called(cache, token.principal))])
    expires_at = None if command.valid_s is None else now + command.valid_s
    cache.write(replace(token, made_at=made_at, expires_at=expires_at))


def revoke_token(cache: SchedulerCache, command: RevokeToken) -> None:
    """Sites that were cut apart may each have made one of that name."""
    if not (tokens := _called(cache, command.principal)):
        message = f"there is no token called {shown(command.principal)}; `weightline tokens` lists them"
        if len(cache.state.sites) > 1:
            message += ". A site that cannot be reached may have one, so revoke that there"
        raise WeightlineError(Code.NOT_FOUND, message, "unknown_token")
    for token in tokens:
        if not token.revoked or token is tokens[-1]:
            cache.write(replace(token, revoked=True, revoked_at=max(cache.now, token.revoked_at)))


def _called(cache: SchedulerCache, principal: str) -> list[NamedToken]:
    return [each for each in cache.state.tokens.values() if each.principal == principal]
