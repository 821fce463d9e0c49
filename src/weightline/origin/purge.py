"""Deleting files that no version needs.

A purge and a publish of the same bytes may overlap, and either may pause anywhere. Each writes before it
looks: a publish writes a hold and then looks for marks, a purge writes marks and then looks for holds.
So at least one sees the other, and either the purge spares the copy or the publish uploads another.
"""

import asyncio
from collections.abc import Sequence
from contextlib import suppress

import msgspec

from weightline.origin import layout
from weightline.origin.bucket import Bucket, Gone
from weightline.origin.copies import Copies
from weightline.origin.layout import ABANDONED_S, Kind, StoredCopy
from weightline.origin.tasks import in_parallel
from weightline.records.manifests import Manifest

_VERSIONS_AT_A_TIME = 500


class Purge:
    """The deletion of those files of a version that no other version needs."""

    def __init__(self, bucket: Bucket, copies: Copies) -> None:
        self._bucket = bucket
        self._copies = copies

    async def run(self, manifest: Manifest, others: Sequence[Manifest]) -> int:
        used: set[str] = set()
        known: set[str] = set()
        for count, other in enumerate(others, 1):
            used.update(file.sha256 for file in other.files)
            known.add(layout.holds_folder(other.version))
            if count % _VERSIONS_AT_A_TIME == 0:
                await asyncio.sleep(0)
        await in_parallel(
            self._bucket.delete, await self._bucket.sizes(layout.holds_folder(manifest.version))
        )
        doomed = await self._unused(used, {file.sha256 for file in manifest.files})
        freed = await self._clear_unrecorded()
        if not doomed:
            return freed
        await in_parallel(lambda copy: self._bucket.put(copy.mark_key, b""), doomed)
        holds = [key for key in await self._bucket.sizes(layout.HOLDS) if key.rpartition("/")[0] not in known]
        held = set[str]().union(*await in_parallel(self._held_by, holds))
        unheld = [copy for copy in doomed if copy.sha256 not in held]
        return freed + sum(await in_parallel(self._delete, unheld))

    async def _clear_unrecorded(self) -> int:
        """Deletes the bytes of uploads that ended before their record was written.

        A publisher with a wrong clock may be about to write it, so these too are marked before the last look.
        """
        sizes: dict[str, int] = {}
        async for page in self._bucket.pages(layout.DATA):
            ids = {layout.id_in(one["path"]): one["size"] for one in page}
            sizes |= {id_: size for id_, size in ids.items() if id_ and layout.age_s(id_) > ABANDONED_S}
        if not (unrecorded := await self._without_record(set(sizes))):
            return 0
        await in_parallel(lambda copy_id: self._bucket.put(layout.data_mark_key(copy_id), b""), unrecorded)
        unrecorded = await self._without_record(unrecorded)
        for key_of in (layout.data_key, layout.data_mark_key):
            await in_parallel(self._bucket.delete, map(key_of, unrecorded))
        return sum(sizes[copy_id] for copy_id in unrecorded)

    async def _without_record(self, ids: set[str]) -> set[str]:
        if ids:
            async for page in self._bucket.pages(layout.FILES):
                ids = ids - {layout.id_in(one["path"]) for one in page if not layout.is_mark(one["path"])}
        return ids

    async def _unused(self, used: set[str], purged: set[str]) -> list[StoredCopy]:
        """The purged version's own copies, and those of publishes that never finished."""
        sizes: dict[str, int] = {}
        async for page in self._bucket.pages(layout.FILES):
            sizes |= {one["path"]: one["size"] for one in page if one["path"].split("/")[-2] not in used}
        copies = (copy for found in layout.copies_in(sizes).values() for copy in found)
        return [copy for copy in copies if copy.sha256 in purged or layout.age_s(copy.id) > ABANDONED_S]

    async def _held_by(self, hold: str) -> list[str]:
        try:
            return msgspec.json.decode(await self._bucket.get(hold), type=list[str])
        except Gone:
            return []

    async def _delete(self, copy: StoredCopy) -> int:
        """Deletes a copy's objects, in an order that lets a repeated purge finish the job."""
        with suppress(Gone):
            await in_parallel(self._bucket.delete, (await self._copies.record(copy)).hints)
        if copy.kind is Kind.STORED:
            await self._bucket.delete(layout.data_key(copy.id))
        await self._bucket.delete(copy.key)
        await self._bucket.delete(copy.mark_key)
        return 0 if copy.kind is Kind.LINKED else copy.bytes
