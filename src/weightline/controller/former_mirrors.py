"""Closing the own origins that were mirrors, which would otherwise serve what is later purged or revoked."""

import asyncio
from contextlib import closing, suppress
from functools import cache, partial

from weightline.controller.basics import Basics
from weightline.controller.origin_tokens import token_mark
from weightline.controller.roll_call import outsiders
from weightline.origin.errors import Gone
from weightline.origin.every_store import StoreTasks
from weightline.origin.listing import exists
from weightline.origin.machine_tokens import CLOSED, reopened_key
from weightline.origin.roll import read_roll
from weightline.origin.store import Origin
from weightline.origin.stores import MirrorStore
from weightline.records.mirrors import FIRST_NAME, FormerMirror, Mirror

TICK_S = 0.5
LOOK_EVERY_S = 5.0


async def keep_closing_former_mirrors(core: Basics) -> None:
    looked: object = None
    store_at = cache(lambda url: core.stores.open(Mirror(FIRST_NAME, url)))
    with closing(StoreTasks()) as tasks:
        while True:
            await asyncio.sleep(TICK_S)
            records = list(core.catalog.state.mirrors.values())
            used = [each for each in core.stores.every if each.bucket.access.token_file]
            if (occasion := (records, used, core.monotonic() // LOOK_EVERY_S)) == looked:
                continue
            looked, urls = occasion, {each.bucket.access.url.rstrip("/") for each in used}
            found = {store_at(e.url): e for record in records for e in record.former if e.url not in urls}
            # A host that was given up is never sent a token that it did not have.
            former = {store: each for store, each in found.items() if each.token == token_mark(store)}
            core.origin_tokens.tell_too(former)
            if core.sites.home.leads and not (core.catalog.recovering or core.recovery.is_drill):
                await tasks.run({each: partial(_reopen, each) for each in used}, wait_s=0)
                await tasks.run({each: partial(_close, core, each, former[each]) for each in former}, 0)


async def _close(core: Basics, store: Origin, former: FormerMirror) -> None:
    """A separate cluster may still use it."""
    if not (await exists(store.bucket, CLOSED) or await exists(store.bucket, reopened_key(former.id))):
        roll = await read_roll(store.bucket)
        if not outsiders(core, roll, roll.named, core.recovery.saver_ids()):
            await store.bucket.put(CLOSED, former.id.encode())


async def _reopen(store: Origin) -> None:
    """It may be in use under another address, so the mark keeps it from being closed again."""
    with suppress(Gone):
        closed_as = (await store.bucket.get(CLOSED)).decode(errors="replace")
        # Otherwise this site has yet to hear of the removal.
        if not (isinstance(store, MirrorStore) and store.id == closed_as):
            await store.bucket.put(reopened_key(closed_as), b"")
            await store.bucket.delete(CLOSED)
