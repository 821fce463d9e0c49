"""Gives out passes for the own origin, and suspends those whose tokens this cluster no longer knows.

A token that a restore has lost, or that was taken out of `tokens.toml`, leaves no record to revoke. So each
holder is noted at the origin before it gets a pass.
"""

import asyncio
import logging
from typing import TYPE_CHECKING

from weightline.controller.origin_tokens import COMPARE_EVERY_S, RETRY_S
from weightline.origin.passes import SUSPENDED, holder_of, holders_folder, suspension_key
from weightline.origin.tasks import in_parallel, together
from weightline.records.teams import hash_of

if TYPE_CHECKING:
    from weightline.controller.core import Core

log = logging.getLogger(__name__)


async def give_pass(core: "Core", token_hash: str, expires_at: float | None) -> str | None:
    """None for object storage, and in a drill, which does not hear what production revokes."""
    holder, bucket = holder_of(token_hash), core.origin.bucket
    await core.barrier()
    if core.recovery.is_drill or not (sealed := core.origin_tokens.pass_for(holder, expires_at, core.now())):
        return None
    note = f"{holders_folder(core.catalog.cluster)}/{holder}"
    await together(bucket.put(note, b""), bucket.delete(suspension_key(holder)))
    return sealed


async def keep_suspending_lost_holders(core: "Core") -> None:
    done, due_at = None, 0.0
    while core.origin.bucket.access.token_file:
        await asyncio.sleep(RETRY_S)
        if not core.catalog.loaded or core.recovery.is_drill or core.names.is_guest:
            continue
        try:
            now = core.catalog.generation, core.recovery.saver_ids(), core.tokens.admin_tokens()
            if now != done or core.monotonic() >= due_at:
                await _suspend_lost_holders(core)
                done, due_at = now, core.monotonic() + COMPARE_EVERY_S
        except Exception as error:  # Nothing that the origin answers may stop the controller.
            log.debug("cannot compare the origin's passes with the tokens yet: %r", error)


async def _suspend_lost_holders(core: "Core") -> None:
    bucket, clusters = core.origin.bucket, filter(None, core.recovery.saver_ids())
    notes = await in_parallel(bucket.sizes, [*map(holders_folder, clusters)])
    if holders := {key.rpartition("/")[2] for keys in notes for key in keys}:
        await core.barrier()
        known = (*core.catalog.state.tokens, *map(hash_of, core.tokens.admin_tokens()))
        if lost := set(map(suspension_key, holders.difference(map(holder_of, known)))):
            await in_parallel(lambda key: bucket.put(key, b""), lost - (await bucket.sizes(SUSPENDED)).keys())
