"""Asking the separate clusters on a store for their own word that it has all of their records.

A store that is set back by seconds can lose a save before anybody else has seen it. It then looks exactly as
if that had never been made, so only the cluster that made it can tell.

    clusters/ID/asked.TIME.ASKER.NONCE      it stands until that cluster has checked its records
    clusters/ID/answered.TIME.ASKER.NONCE   that cluster deletes this at its next look
"""

import asyncio
from collections.abc import Collection
from typing import NamedTuple

from weightline.controller.basics import Basics
from weightline.origin import neighbours
from weightline.origin.bucket import Bucket
from weightline.origin.neighbours import key_of
from weightline.origin.roll import Roll
from weightline.origin.tasks import in_parallel

ASKED, ANSWERED = "asked", "answered"
PATIENCE_S = 8.0
POLL_S = 0.25


class Question(NamedTuple):
    at: int
    """By the asker's clock. It is 0 once an operator has said that the cluster is gone for good."""
    asker: str
    nonce: str

    @property
    def name(self) -> str:
        return f"{self.at}.{self.asker}.{self.nonce}"


Silent = dict[str, list[Question]]
"""The clusters that have not answered, each with its open questions."""


async def question(core: Basics, bucket: Bucket, clusters: Collection[str]) -> Silent:
    """It does not wait again for one that has long left a question open."""

    async def left_open(cluster: str) -> list[Question]:
        give_up_at = core.monotonic() + PATIENCE_S
        if not (asked := _open(await neighbours.read(bucket, cluster), cluster)):
            asked = [await _put(core, bucket, cluster, int(core.now()) + 1)]
        names = {each.name for each in asked}
        while names.isdisjoint((await neighbours.read(bucket, cluster))[ANSWERED].get(cluster, ())):
            if core.monotonic() > give_up_at or core.now() > max(asked).at + PATIENCE_S:
                return asked
            await asyncio.sleep(POLL_S)
        return []

    found = zip(clusters, await in_parallel(left_open, clusters), strict=True)
    return {cluster: asked for cluster, asked in found if asked and min(asked).at}


async def give_up_on_silent(core: Basics, bucket: Bucket, roll: Roll) -> None:
    """Their records count as they are, until they are at work again."""
    for cluster in sorted(roll.facts[ASKED]):
        if (asked := _open(roll.facts, cluster)) and 0 < min(asked).at <= core.now() - PATIENCE_S / 2:
            await _put(core, bucket, cluster, 0)


async def answer(bucket: Bucket, cluster: str, roll: Roll) -> None:
    """Call it once the records have been checked, with the roll that was read before."""
    asked, old = (roll.facts[fact].get(cluster, set()) for fact in (ASKED, ANSWERED))
    await in_parallel(lambda name: bucket.put(key_of(cluster, ANSWERED, name), b""), sorted(asked - old))
    await in_parallel(bucket.delete, [key_of(cluster, ASKED, name) for name in sorted(asked)])
    await in_parallel(bucket.delete, [key_of(cluster, ANSWERED, name) for name in sorted(old)])


async def _put(core: Basics, bucket: Bucket, cluster: str, at: int) -> Question:
    asked = Question(at, core.catalog.cluster, core.sites.home.rng.randbytes(4).hex())
    await bucket.put(key_of(cluster, ASKED, asked.name), b"")
    return asked


def _open(facts: neighbours.Facts, cluster: str) -> list[Question]:
    names = facts[ASKED].get(cluster, set()) - facts[ANSWERED].get(cluster, set())
    parts = (name.split(".") for name in sorted(names))
    return [
        Question(int(each[0]), each[1], each[2]) for each in parts if len(each) == 3 and each[0].isdecimal()
    ]
