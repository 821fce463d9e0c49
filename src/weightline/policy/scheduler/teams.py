"""Making teams, and making and revoking tokens."""

from math import inf, nextafter

from msgspec import UNSET
from msgspec.structs import replace

from weightline.policy.scheduler.cache import SchedulerCache
from weightline.records.commands import MakeToken, RevokeToken, SetTeam
from weightline.records.names import shown
from weightline.records.reasons import Code, WeightlineError
from weightline.records.teams import MAX_LIVE_TOKENS, MAX_TEAMS, Team


def set_team(cache: SchedulerCache, command: SetTeam) -> None:
    known = cache.state.teams.get(command.name)
    if not known and len(cache.state.teams) >= MAX_TEAMS:
        raise WeightlineError(Code.TOO_LARGE, f"a fleet may have {MAX_TEAMS:,} teams")
    if command.gpus is not UNSET:
        at = max(cache.now, nextafter(known.set_at if known else 0.0, inf))
        cache.write(Team(command.name, command.gpus, at))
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
    cache.write(
        replace(token, made_at=now, expires_at=None if command.valid_s is None else now + command.valid_s)
    )


def revoke_token(cache: SchedulerCache, command: RevokeToken) -> None:
    """Sites that were cut apart may each have made one of that name."""
    tokens = [each for each in cache.state.tokens.values() if each.principal == command.principal]
    if not tokens:
        message = f"there is no token called {shown(command.principal)}; `weightline tokens` lists them"
        raise WeightlineError(Code.NOT_FOUND, message, "unknown_token")
    for token in tokens:
        if not token.revoked:
            cache.write(replace(token, revoked=True))
