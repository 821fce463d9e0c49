"""Telling the other clusters on the origin that this one is at work, and which versions it has."""

import asyncio
import logging
from collections import defaultdict

from weightline.controller.basics import Basics
from weightline.etcd.lasting import Lasting
from weightline.origin import neighbours
from weightline.origin.neighbours import LISTED, OUTLIVED, TAKEN_OVER, key_of
from weightline.origin.tasks import in_parallel

LOOK_EVERY_S = 5.0
TICK_S = 0.2

log = logging.getLogger(__name__)


async def keep_telling_neighbours(core: Basics) -> None:
    catalog, told = core.catalog, defaultdict[object, set[str]](set)
    looked: object = None
    while True:
        await asyncio.sleep(TICK_S)
        leads = catalog.loaded and core.leader() == core.config.name
        occasion = catalog.generation, catalog.recovering, core.monotonic() // LOOK_EVERY_S
        if leads and occasion != looked and not (core.recovery.is_drill or core.names.is_guest):
            looked = occasion
            try:
                await _tell(core, told[core.origin])
            except Exception as error:  # Nothing that the origin answers may stop the controller.
                log.debug("cannot tell other clusters of this one yet: %s", error)


async def _tell(core: Basics, told: set[str]) -> None:
    catalog, cluster, bucket = core.catalog, core.catalog.cluster, core.origin.bucket
    facts = await neighbours.read(bucket, cluster)
    heirs = facts[TAKEN_OVER].get(cluster, set()) - facts[OUTLIVED].get(cluster, set())
    for heir in sorted(heirs):
        await bucket.put(key_of(cluster, OUTLIVED, heir), b"")
    if core.recovery.epoch not in facts[LISTED].get(cluster, ()):
        await core.recovery.vouch_for_list()
    if takeovers := {key_of(lost, TAKEN_OVER, cluster) for lost in catalog.predecessors if lost} - told:
        told |= {
            key_of(lost, TAKEN_OVER, cluster) for lost in await neighbours.inherited_by(bucket, [cluster])
        }
        takeovers -= told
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
        for key in sorted(takeovers):
            await bucket.put(key, b"")
        told |= takeovers
        core.recovery.remember(Lasting(cluster, has_noted_all=True))
