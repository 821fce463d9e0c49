"""Telling the other clusters on the stores that this one is at work, and which versions it has."""

import asyncio
from contextlib import closing, suppress
from functools import partial

from weightline.controller.basics import Basics
from weightline.controller.questioning import ASKED, answer
from weightline.controller.roll_call import call_roll, note_attendance, outsiders
from weightline.controller.sealing import Sealer
from weightline.etcd.lasting import Lasting
from weightline.origin import neighbours
from weightline.origin.errors import Gone
from weightline.origin.every_store import StoreTasks
from weightline.origin.neighbours import LISTED, OUTLIVED, TAKEN_OVER, key_of
from weightline.origin.roll import Roll, read_roll
from weightline.origin.store import Origin
from weightline.origin.stores import ANSWER_S
from weightline.origin.tasks import in_parallel
from weightline.records.reasons import WeightlineError

LOOK_EVERY_S = 5.0
TICK_S = 0.2
FEW_CLUSTERS = 7
"""Among more, each calls the roll more rarely, so that the stores' load stays the same."""


async def keep_telling_neighbours(core: Basics) -> None:
    catalog, sealers, telling, calling = core.catalog, dict[Origin, Sealer](), StoreTasks(), StoreTasks()
    looked: object = None
    called: object = None

    async def tell(store: Origin) -> None:
        roll = Roll(await neighbours.read(store.bucket, catalog.cluster))
        if store is core.origin:
            await _tell_origin(core, roll)
        if roll.facts[ASKED]:
            await core.barrier()
        if catalog.loaded and not catalog.recovering:
            at_origin = sealers[core.origin].seal if core.origin in sealers else None
            await sealers.setdefault(store, Sealer(core, store)).tend(roll, at_origin)
            await answer(store.bucket, catalog.cluster, roll)

    async def call() -> None:
        await note_attendance(core, await call_roll(core))

    with closing(telling), closing(calling):
        while True:
            await asyncio.sleep(TICK_S)
            if not catalog.loaded or core.recovery.is_drill or core.names.is_guest:
                continue
            crowd = max(1.0, len(catalog.state.sites) / FEW_CLUSTERS) ** 2
            if (turn := core.monotonic() // (LOOK_EVERY_S * crowd)) != called:
                called = turn
                await calling.run({core.origin: call}, 0)
            occasion = (
                catalog.generation,
                catalog.recovering,
                not catalog.state.versions,
                core.origin,
                core.monotonic() // LOOK_EVERY_S,
            )
            if core.leader() != core.config.name:
                sealers.clear()
            elif occasion != looked:
                looked = occasion
                # A mirror is given the serial that the origin has.
                await telling.run({core.origin: partial(tell, core.origin)}, ANSWER_S)
                await telling.run({e: partial(tell, e) for e in core.stores.mirrors if not e.is_away}, 0)


async def await_witnesses(core: Basics) -> None:
    """Follows a cluster's first save. No purge asks a blank cluster, so the others must see its new seal."""
    if not (core.sites.me and not core.sites.me.removed):
        with suppress(Gone, WeightlineError):
            roll = await read_roll(core.origin.bucket)
            if outsiders(core, roll, roll.seals, core.recovery.saver_ids()):
                await asyncio.sleep(LOOK_EVERY_S + 1)


async def _tell_origin(core: Basics, roll: Roll) -> None:
    catalog, cluster, bucket, facts = core.catalog, core.catalog.cluster, core.origin.bucket, roll.facts
    heirs = facts[TAKEN_OVER].get(cluster, set()) - facts[OUTLIVED].get(cluster, set())
    for heir in sorted(heirs):
        await bucket.put(key_of(cluster, OUTLIVED, heir), b"")
    if core.recovery.epoch not in facts[LISTED].get(cluster, ()):
        await core.recovery.vouch_for_list()
    takeovers = [
        key_of(lost, TAKEN_OVER, cluster)
        for lost in sorted(filter(None, catalog.predecessors))
        if cluster not in (await neighbours.read(bucket, lost))[TAKEN_OVER].get(lost, ())
    ]
    if (takeovers or not core.recovery.facts.has_noted_all) and not catalog.recovering:
        unnoted = [
            each.name
            for each in catalog.state.versions.values()
            if not each.purged and (not each.claimant.at or (takeovers and each.claimant.cluster != cluster))
        ]
        await in_parallel(lambda name: core.origin.leave_note(name, cluster), unnoted)
        if takeovers:
            # From these marks on, a restore has only this cluster's own notes and lists to go by.
            await core.recovery.secure()
        for key in takeovers:
            await bucket.put(key, b"")
        core.recovery.remember(Lasting(cluster, has_noted_all=True))
