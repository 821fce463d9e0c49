"""Gives out passes for the own origin, and suspends those whose tokens this cluster no longer knows.

A token that a restore has lost, or that was taken out of `tokens.toml`, leaves no record to revoke. So each
holder is noted at the origin before it gets a pass.
"""

import asyncio
import logging
from collections.abc import Iterable
from contextlib import suppress

from msgspec.structs import replace

from weightline.controller.basics import Basics
from weightline.controller.origin_tokens import COMPARE_EVERY_S, RETRY_S
from weightline.origin.bucket import Bucket, Gone
from weightline.origin.every_store import ask_each
from weightline.origin.layout import TEAMS, scope_key, team_key
from weightline.origin.passes import (
    SUSPENDED,
    holder_of,
    holders_folder,
    named_holders_folder,
    suspension_key,
)
from weightline.origin.store import Origin
from weightline.origin.stores import ANSWER_S
from weightline.origin.tasks import in_parallel, together
from weightline.policy.sites.quorum import seat_of, seats_apart
from weightline.records.teams import hash_of

COMPARE_AGAIN_S = 5.0

log = logging.getLogger(__name__)


async def give_pass(core: Basics, token_hash: str, expires_at: float | None) -> str | None:
    """None for object storage, and in a drill, which does not hear what production revokes."""
    await core.barrier()
    seat = seat_of(site) if (site := core.sites.me) and site.removed else ""
    holder, bucket = holder_of(token_hash, seat), core.origin.bucket
    if core.recovery.is_drill or not (sealed := core.origin_tokens.pass_for(holder, expires_at, core.now())):
        return None
    folder_of = named_holders_folder if token_hash in core.catalog.state.tokens else holders_folder
    note = f"{folder_of(core.catalog.cluster)}/{holder}"
    team = token.team if (token := core.catalog.state.tokens.get(token_hash)) else ""
    teams = core.catalog.state.teams
    mirrors = [each for each in core.stores.mirrors if each.bucket.access.token_file and not each.is_away]
    await together(
        bucket.put(note, b""),
        bucket.delete(suspension_key(holder)),
        note_scope(bucket, holder, team, teams),
        ask_each(mirrors, lambda each: note_scope(each.bucket, holder, team, teams), ANSWER_S),
    )
    return sealed


async def origin_as_seen_by(core: Basics, team: str) -> Origin | None:
    """None if the origin hides nothing from that team's publishers, as a bucket cannot."""
    holder, bucket = holder_of(hash_of(f"the team {team}")), core.origin.bucket
    if not (team and (sealed := core.origin_tokens.pass_for(holder, None, core.now()))):
        return None
    await note_scope(bucket, holder, team, core.catalog.state.teams)
    return Origin(replace(bucket.access, token_file=None), bucket.network, token=sealed)


async def note_scope(bucket: Bucket, holder: str, team: str, teams: Iterable[str]) -> None:
    """Tells the origin whose the pass is, and which versions are other teams'."""
    if marks := set(map(team_key, teams if team else ())):
        await in_parallel(lambda key: bucket.put(key, b""), marks.difference(await bucket.sizes(TEAMS)))
    with suppress(Gone):
        if await bucket.get(scope_key(holder)) == team.encode():
            return
        await bucket.delete(scope_key(holder))
    await bucket.put(scope_key(holder), team.encode())


async def keep_suspending_lost_holders(core: Basics) -> None:
    done, due_at = None, 0.0
    while core.origin.bucket.access.token_file:
        await asyncio.sleep(RETRY_S)
        if not core.catalog.loaded or core.recovery.is_drill or core.names.is_guest:
            continue
        try:
            tokens = core.tokens.admin_tokens(), len(core.catalog.state.tokens)
            now = core.catalog.generation, core.recovery.saver_ids(), tokens
            if now != done or core.monotonic() >= due_at:
                rest_s = COMPARE_EVERY_S if await review_holders(core) else COMPARE_AGAIN_S
                done, due_at = now, core.monotonic() + rest_s
        except Exception as error:  # Nothing that the origin answers may stop the controller.
            log.debug("cannot compare the origin's passes with the tokens yet: %r", error)


async def review_holders(core: Basics) -> bool:
    """Also lifts the suspensions of tokens that have come back. False if other sites have yet to be heard."""

    def holders_of(hashes: Iterable[str]) -> set[str]:
        seats = "", *seats_apart(core.catalog.state.sites)
        return {holder_of(each, seat) for each in hashes for seat in seats}

    def lost_among(holders: set[str]) -> set[str]:
        known = (*core.catalog.state.tokens, *map(hash_of, core.tokens.admin_tokens()))
        return set(map(suspension_key, holders.difference(holders_of(known)))) - suspended

    bucket, clusters = core.origin.bucket, [*filter(None, core.recovery.saver_ids())]
    listings = await in_parallel(bucket.sizes, [*map(holders_folder, clusters)])
    if not (notes := [key.rpartition("/") for keys in listings for key in keys]):
        return True
    holders = {holder for _, _, holder in notes}
    named = {holder for folder, _, holder in notes if folder in map(named_holders_folder, clusters)}
    suspended = set(await bucket.sizes(SUSPENDED))
    await core.barrier()
    valid = named & holders_of(t.name for t in core.catalog.state.tokens.values() if not t.revoked)
    await in_parallel(bucket.delete, suspended.intersection(map(suspension_key, valid)))
    await in_parallel(lambda key: bucket.put(key, b""), lost_among(holders - named))
    # A named token that a restore has lost is still valid if another site has it.
    if lost_among(named) and not await core.names.hear_surely():
        return False
    await in_parallel(lambda key: bucket.put(key, b""), lost_among(named))
    return True
