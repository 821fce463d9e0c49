"""Keeps purges and restores from listing the origin: it completes their indexes, and sweeps once a day."""

import asyncio
import logging
from contextlib import closing
from functools import partial

from weightline.controller.purging import Purger
from weightline.controller.roll_call import call_roll, outsiders, silent_among
from weightline.origin import layout
from weightline.origin.errors import Gone
from weightline.origin.every_store import StoreTasks, ask_each, name_of
from weightline.origin.listing import exists, whole_sizes
from weightline.origin.store import Origin
from weightline.origin.tasks import in_parallel
from weightline.origin.uses import COMPLETE, vouchers
from weightline.publish.abandoned import abort_old_uploads
from weightline.records.deltas import all_stored
from weightline.records.levels import INDEX_LEVEL
from weightline.records.manifests import FileEntry
from weightline.records.reasons import WeightlineError

TICK_S = 0.5
LOOK_EVERY_S = 30.0
DAY_S = 86_400.0

log = logging.getLogger(__name__)


async def keep_sweeping(core: Purger) -> None:
    catalog, swept_on = core.catalog, core.now() // DAY_S
    looked: object = None

    async def tend(store: Origin) -> None:
        nonlocal swept_on
        try:
            if is_origin := store is core.origin:
                await _seal_notes(core)
            await _vouch_for_index(core, store)
            if is_origin and core.now() // DAY_S != swept_on:
                swept_on = core.now() // DAY_S
                await sweep(core)
        except (Gone, WeightlineError) as error:
            log.info("cannot index or sweep %s just now: %s", name_of(store), error)

    with closing(StoreTasks()) as tasks:
        while True:
            await asyncio.sleep(TICK_S)
            is_barred = catalog.recovering or core.recovery.is_drill or core.names.is_guest
            stores = [each for each in core.stores.every if not core.upkeep.is_away(each)]
            occasion = (
                catalog.generation,
                core.names.are_shared,
                [each.id for each in stores],
                core.monotonic() // LOOK_EVERY_S,
            )
            if not core.sites.home.leads or is_barred:
                swept_on = core.now() // DAY_S
            elif occasion != looked and catalog.format >= INDEX_LEVEL:
                looked = occasion
                await tasks.run({each: partial(tend, each) for each in stores}, LOOK_EVERY_S)


async def _seal_notes(core: Purger) -> None:
    """Notes what this site saved under an earlier release, or before it was one."""
    bucket, cluster = core.origin.bucket, core.catalog.cluster
    if (seal := core.recovery.seal(core.recovery.facts)) and not await exists(bucket, seal):
        keys = {layout.saved_key(name, cluster) for name in core.catalog.state.versions}
        missing = keys.difference(await bucket.sizes(seal.rpartition("/")[0]))
        await in_parallel(lambda key: bucket.put(key, b""), sorted(missing), 8)
        await bucket.put(seal, b"")


async def _vouch_for_index(core: Purger, store: Origin) -> None:
    """No controller of this cluster can write a hold without entries any more. A new cluster never has."""
    bucket, cluster, claimants = store.bucket, core.catalog.cluster, core.recovery.facts.claimants
    due = sorted(vouchers({cluster}, await bucket.sizes(f"{layout.CONTROLLERS}/{cluster}")))
    if not all([await exists(bucket, key) for key in due]):
        theirs = vouchers(claimants, await whole_sizes(bucket, layout.CONTROLLERS)) if claimants else ()
        if core.catalog.state.versions or not await whole_sizes(bucket, COMPLETE):
            await store.complete_index()
        for key in (*sorted(theirs), *due):
            await bucket.put(key, b"")


async def sweep(core: Purger) -> None:
    """Deletes what unfinished publishes have left. While a file is known to be lost, any may be its last."""

    async def needed_among(files: tuple[FileEntry, ...]) -> set[str]:
        hashes = frozenset(file.sha256 for file in files)
        uses = await core.shared_files.uses_of(hashes, files) if core.names.are_shared else []
        return {file.sha256 for each in uses for file in each.needed}

    await core.barrier()
    if core.mirrors.site_in_charge(()) or core.audit.broken() or core.audit.found_elsewhere():
        return
    await core.stores.find_promotion(core.mirrors.in_use)
    versions = [each for each in core.catalog.state.versions.values() if not each.purged]
    saved = (all_stored(each.manifest, each.delta) for each in versions)
    with core.promotion.one_origin(deleting=True):
        origin, roll, *_ = called = await call_roll(core)
        apart = outsiders(core, roll, roll.named, core.recovery.saver_ids())
        called = called._replace(silent=await silent_among(core, origin, roll, apart))
        freed = await origin.sweep(saved, core.now(), needed_among, called.in_doubt_until)
    log.info("swept the origin", extra={"freed_bytes": freed})
    await abort_old_uploads(core.origin.bucket.access, core.now())
    _, failures = await ask_each(core.stores.mirrors, Origin.complete_index)
    for mirror, error in failures.items():
        log.info("cannot index %s just now: %s", name_of(mirror), error)
