"""Whether the stores have a version's files so surely that a site's last copy may go.

A look comes first. It is enough if a store checks itself, or if two on different devices have each had their
bytes hashed. Otherwise one store's bytes are hashed now, by that store if it can.
"""

import asyncio
import math
import time
from collections.abc import Callable, Sequence

from weightline.origin.checks import Haste
from weightline.origin.examiner import Examiner
from weightline.origin.proof import Prover
from weightline.origin.store import Origin
from weightline.origin.stores import ANSWER_S, Stores
from weightline.origin.tasks import drop
from weightline.records.manifests import FileEntry
from weightline.records.reasons import Code, WeightlineError
from weightline.records.versions import Damage

LATE_FOR_S = 30.0
"""A store that failed or was late for a look is still asked, but for so long it is not waited for."""

_Finding = list[Damage] | WeightlineError


def plain_examiner(store: Origin) -> Examiner:
    return Examiner(store.bucket, store.copies, ranges_at_once=8)


class Evidence:
    """As a `Prover`, for the origin and its mirrors. Damage is what no store has."""

    def __init__(
        self,
        stores: Stores,
        examiner_of: Callable[[Origin], Examiner] = plain_examiner,
        keeps_reads: bool = False,
    ) -> None:
        self._stores, self._examiner_of, self._keeps_reads = stores, examiner_of, keeps_reads
        self._provers: dict[Origin, Prover] = {}
        self._late_at: dict[Origin, float] = {}

    def ranges_read(self, files: Sequence[FileEntry]) -> int:
        return sum(each.ranges_read(files) for each in tuple(self._provers.values()))

    async def look(self, files: Sequence[FileEntry]) -> list[Damage]:
        return await self.damage_in(files, None)

    async def damage_in(
        self,
        files: Sequence[FileEntry],
        haste: Haste | None = Haste.USUAL,
        on_reading: Callable[[], object] = lambda: None,
    ) -> list[Damage]:
        """Without `haste` it only looks. `on_reading` hears that the look was not enough."""
        stores, findings = self._stores.every, list[_Finding]()
        for store in set(stores) - self._provers.keys():
            self._provers[store] = Prover(self._examiner_of(store), self._keeps_reads)
        looks = {store: asyncio.create_task(self._find(store, files, None)) for store in stores}
        try:
            if await self._are_enough(looks, files, haste is None):
                return []
            for store in sorted(stores, key=lambda each: (not looks[each].done(), not each.bucket.is_own)):
                if not (found := await looks[store]) and haste:
                    on_reading()
                    found = await self._find(store, files, haste)
                if not found:
                    return []
                findings.append(found)
        finally:
            drop(*looks.values())
        return _lost_everywhere(findings)

    async def _are_enough(
        self, looks: dict[Origin, asyncio.Task[_Finding]], files: Sequence[FileEntry], only_look: bool
    ) -> bool:
        """Once one store has the files, it waits only a little for the others."""
        until = math.inf
        while True:
            whole = [store for store, look in looks.items() if look.done() and not look.result()]
            out = [store for store, look in looks.items() if not look.done()]
            if whole and (only_look or await self._need_no_read(whole, files)):
                return True
            if whole:
                until = min(until, time.monotonic() + ANSWER_S)
                out = [
                    each for each in out if time.monotonic() > self._late_at.get(each, -math.inf) + LATE_FOR_S
                ]
            if not out:
                return False
            patience_s = until - time.monotonic() if whole else None
            if not (
                await asyncio.wait(
                    map(looks.__getitem__, out), timeout=patience_s, return_when="FIRST_COMPLETED"
                )
            )[0]:
                self._late_at |= dict.fromkeys(out, time.monotonic())
                return False

    async def _need_no_read(self, whole: list[Origin], files: Sequence[FileEntry]) -> bool:
        devices = set()
        for store in whole:
            if await (examiner := self._provers[store].examiner).need_no_read(files):
                return True
            if examiner.were_hashed(files, store.hashed_as):
                devices.add(examiner.checks.device if store.bucket.is_own else await store.device())
        return len(devices - {""}) > 1

    async def _find(self, store: Origin, files: Sequence[FileEntry], haste: Haste | None) -> _Finding:
        prover = self._provers[store]
        try:
            damage = await (prover.damage_in(files, haste) if haste else prover.look(files))
        except WeightlineError as error:
            self._late_at[store] = time.monotonic()
            return error
        # What a look misses in a mirror may merely not have been copied yet.
        for each in damage if self._stores.mirrors and (haste or store is self._stores.origin) else ():
            self._stores.on_lost(each.sha256)
        return damage


def _lost_everywhere(findings: list[_Finding]) -> list[Damage]:
    lost: list[Damage] | None = None
    for found in findings:
        if isinstance(found, WeightlineError):
            raise found
        hashes = {each.sha256 for each in found}
        lost = found if lost is None else [each for each in lost if each.sha256 in hashes]
    if not lost:
        raise WeightlineError(
            Code.ORIGIN_UNAVAILABLE, "each store lacks another of its files, until they are mended"
        )
    return lost
