"""Deleting files that no version needs.

A purge and a publish of the same bytes may overlap, and either may pause anywhere. Each writes before it
looks: a publish writes a hold and then looks for marks, a purge writes marks and then looks for holds.
So at least one sees the other, and either the purge spares the copy or the publish uploads another.
"""

import asyncio
from array import array
from collections.abc import Awaitable, Callable, Collection, Iterable, Sequence
from contextlib import suppress

from weightline.origin import layout, uses
from weightline.origin.bucket import Bucket, Gone
from weightline.origin.copies import Copies
from weightline.origin.layout import ABANDONED_S, Kind, StoredCopy
from weightline.origin.listing import whole_pages, whole_sizes
from weightline.origin.tasks import in_parallel
from weightline.origin.uses import Beside
from weightline.records.manifests import FileEntry, Manifest
from weightline.records.reasons import WeightlineError

VERSIONS_AT_A_TIME = 500
FEW_NAMES = 256
"""A look at each of more would cost as much as a listing of all."""

NeededAmong = Callable[[tuple[FileEntry, ...]], Awaitable[Collection[str]]]


class Purge:
    """The deletion of those files that no version needs.

    Its listings can be strict, since the witness or a purged version's keys sort after them.
    """

    def __init__(
        self, bucket: Bucket, copies: Copies, now: float, holds: "dict[str, array[int]]", beside: Beside = ()
    ) -> None:
        """`holds` remembers those that earlier purges have read. In a fleet there may be very many."""
        self._holds, self._beside = holds, beside
        self._bucket = bucket
        self._copies = copies
        self._swept_since, self._abandoned_before = 0.0, now - ABANDONED_S

    async def run(self, purged: Collection[str], free: Collection[str], saved: Collection[str]) -> int:
        """Deletes those `free` files that nothing holds. The holds of the `saved` versions need no look."""
        await in_parallel(self._give_up, purged)
        freed = await self._delete_unheld(await self._copies_of(free), set(map(layout.holds_folder, saved)))
        await in_parallel(self._bucket.delete, map(layout.purging_key, purged))
        return freed

    async def only_own(self, purged: Manifest, needed: Collection[str]) -> None:
        await self._give_up(purged.version)
        own = {file.sha256 for file in purged.files}
        await self._delete_unheld(await self._copies_of(own.difference(needed)), set())
        await self._bucket.delete(layout.purging_key(purged.version))

    async def sweep(self, others: Iterable[Manifest], needed_among: NeededAmong, since: float) -> int:
        """Deletes what publishes have left that began after `since`, and never finished. It lists all."""
        self._swept_since = since
        used, known = dict[str, int](), set[str]()
        for count, other in enumerate(others, 1):
            used.update((file.sha256, file.bytes) for file in other.files)
            known.add(layout.holds_folder(other.version))
            if count % VERSIONS_AT_A_TIME == 0:
                await asyncio.sleep(0)
        await self._drop_abandoned_holds(known)
        old, unlisted = await self._survey(used)
        freed = await self._clear_unrecorded({used[sha256] for sha256 in unlisted})
        old = await self._unheld(old, known)
        needed = await needed_among(tuple(copy.entry(copy.id) for copy in old)) if old else ()
        return freed + await self._delete_unheld([copy for copy in old if copy.sha256 not in needed], known)

    async def _copies_of(self, hashes: Collection[str]) -> list[StoredCopy]:
        return [copy for copies in (await self._copies.find(hashes)).values() for copy in copies]

    async def _delete_unheld(self, doomed: list[StoredCopy], known: set[str]) -> int:
        # A mark is for good, and the cluster that holds the copy would take it for a sign of damage.
        doomed = await self._unheld(doomed, known)
        await in_parallel(lambda copy: self._bucket.put(copy.mark_key, b""), doomed)
        return sum(await in_parallel(self._delete, await self._unheld(doomed, known)))

    async def _give_up(self, version: str) -> None:
        await self._bucket.put(layout.purged_key(version), b"")
        own_holds = await whole_sizes(self._bucket, layout.holds_folder(version), strict=True)
        await in_parallel(lambda hold: self._drop(*hold), own_holds.items())

    async def _drop(self, hold: str, size: int) -> None:
        hashes = None
        with suppress(WeightlineError):  # An entry with no hold costs a later purge only a look.
            hashes = await uses.read_hold(self._bucket, hold, size)
        await uses.drop_hold(self._bucket, hold, hashes or ())

    async def holds_on(self, hashes: Collection[str], known: Collection[str] = ()) -> dict[str, set[int]]:
        """Each hold on some of these files, with the `hash` of those. It skips the `known` folders."""
        users = await uses.users_of(self._bucket, hashes, self._beside) if hashes else ()
        holds = await holds_of(self._bucket, users)
        unknown, wanted = (
            [key for key in holds if key.rpartition("/")[0] not in known],
            set(map(hash, hashes)),
        )
        held = await in_parallel(lambda key: self._held_by(key, holds[key]), unknown)
        return {
            key: some for key, each in zip(unknown, held, strict=True) if (some := wanted.intersection(each))
        }

    async def _unheld(self, copies: list[StoredCopy], known: set[str]) -> list[StoredCopy]:
        held = set[int]().union(*(await self.holds_on({copy.sha256 for copy in copies}, known)).values())
        return [copy for copy in copies if hash(copy.sha256) not in held]

    async def _drop_abandoned_holds(self, known: set[str]) -> None:
        """Deletes the old holds of publishes that never claimed their name.

        If a clock is wrong one may be about to, so these too are marked before the last look.
        """
        holds = await holds_of(self._bucket, None)
        old = [
            key
            for key in holds
            if key.rpartition("/")[0] not in known and not layout.is_mark(key)
            if (hold_id := layout.id_in(key)) and self._is_old(hold_id)
        ]
        abandoned = await self._unclaimed(old)
        # To a purge that knows no such marks, one is a hold on nothing.
        await in_parallel(lambda hold: self._bucket.put(layout.hold_mark_key(hold), b"[]"), abandoned)
        abandoned = await self._unclaimed(abandoned)
        await in_parallel(lambda hold: self._drop(hold, holds[hold]), abandoned)
        await in_parallel(self._bucket.delete, map(layout.hold_mark_key, abandoned))

    async def _unclaimed(self, holds: list[str]) -> list[str]:
        keys = await whole_sizes(self._bucket, layout.VERSIONS, strict=True) if holds else {}
        keys |= await whole_sizes(self._bucket, layout.SPARES, strict=True) if holds else {}
        purged = {layout.name_hash_in(key) for key in keys if key.endswith(".purged")}
        claimed = set(map(layout.name_hash_in, keys)) - purged
        return [hold for hold in holds if keys and layout.name_hash_in(hold) not in claimed]

    async def _clear_unrecorded(self, spared_sizes: set[int]) -> int:
        """Deletes the bytes of uploads that ended before their record was written.

        If a clock is wrong it may be about to be written, so these too are marked before the last look.
        Bytes of one of `spared_sizes` may be those of a saved file whose record the origin has lost.
        """
        sizes: dict[str, int] = {}
        async for page in whole_pages(self._bucket, layout.DATA, strict=True):
            ids = {layout.id_in(one["path"]): one["size"] for one in page if one["size"] not in spared_sizes}
            sizes |= {id_: size for id_, size in ids.items() if id_ and self._is_old(id_)}
        if not (unrecorded := await self._without_record(set(sizes))):
            return 0
        await in_parallel(lambda copy_id: self._bucket.put(layout.data_mark_key(copy_id), b""), unrecorded)
        unrecorded = await self._without_record(unrecorded)
        for key_of in (layout.data_key, layout.data_mark_key):
            await in_parallel(self._bucket.delete, map(key_of, unrecorded))
        return sum(sizes[copy_id] for copy_id in unrecorded)

    async def _without_record(self, ids: set[str]) -> set[str]:
        if ids:
            async for page in whole_pages(self._bucket, layout.FILES, strict=True):
                ids -= {layout.id_in(one["path"]) for one in page if not layout.is_mark(one["path"])}
        return ids

    async def _survey(self, used: Collection[str]) -> tuple[list[StoredCopy], set[str]]:
        """The old copies of other hashes than `used`, and those of the `used` that have no stored copy."""
        sizes: dict[str, int] = {}
        unlisted = set(used)
        async for page in whole_pages(self._bucket, layout.FILES, strict=True):
            listed = {one["path"]: one["size"] for one in page}
            sizes |= {key: size for key, size in listed.items() if key.split("/")[-2] not in used}
            unlisted.difference_update(
                sha256
                for sha256, found in layout.copies_in(listed).items()
                if any(copy.kind is Kind.STORED and not copy.unfit for copy in found)
            )
        copies = (copy for found in layout.copies_in(sizes).values() for copy in found)
        return [copy for copy in copies if self._is_old(copy.id)], unlisted

    def _is_old(self, made_id: str) -> bool:
        return self._swept_since <= layout.made_at(made_id) < self._abandoned_before

    async def _held_by(self, hold: str, size: int) -> Sequence[int]:
        """Eight bytes for each file, since a collision only spares one. No hold is ever written again."""
        if hold in self._holds or (hashes := await uses.read_hold(self._bucket, hold, size)) is None:
            return self._holds.get(hold, ())
        return self._holds.setdefault(hold, array("q", map(hash, hashes)))

    async def _delete(self, copy: StoredCopy) -> int:
        """Deletes a copy's objects, in an order that lets a repeated purge finish the job."""
        with suppress(Gone):
            await in_parallel(self._bucket.delete, (await self._copies.record(copy)).hints)
        await in_parallel(self._bucket.delete, map(copy.hashed_key, copy.hashed_in))
        if copy.kind is Kind.STORED:
            await self._bucket.delete(layout.data_key(copy.id))
        await self._bucket.delete(copy.key)
        await self._bucket.delete(copy.mark_key)
        return 0 if copy.kind is Kind.LINKED else copy.bytes


async def holds_of(bucket: Bucket, names: Collection[str] | None) -> dict[str, int]:
    """The sizes of the holds of those hashed names, or of all."""
    few = names is not None and len(names) <= FEW_NAMES
    folders = [f"{layout.HOLDS}/{each}" for each in names or ()] if few else [layout.HOLDS]
    found = await in_parallel(lambda folder: whole_sizes(bucket, folder, strict=True), folders)
    return {
        key: size
        for sizes in found
        for key, size in sizes.items()
        if names is None or layout.name_hash_in(key) in names
    }
