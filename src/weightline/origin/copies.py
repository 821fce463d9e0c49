"""Finding the stored copies of files, and checking that they are whole."""

import time
from bisect import bisect_right
from collections.abc import Collection
from contextlib import suppress
from functools import partial
from itertools import groupby, islice
from typing import TYPE_CHECKING

import msgspec

from weightline.origin import layout
from weightline.origin.bucket import PAGE_KEYS, Bucket, Gone
from weightline.origin.checks import ASK_AGAIN_S, FILES_A_LOOK
from weightline.origin.errors import Denied, right_named_in
from weightline.origin.layout import FILES, FORMAT, Kind, ObjectLink, Record, StoredCopy, copies_in, data_key
from weightline.origin.listing import exists, is_beyond, just_before, whole_pages
from weightline.origin.tasks import SharedCalls, in_parallel
from weightline.records.reasons import Code, WeightlineError

if TYPE_CHECKING:
    from obstore import ObjectMeta

LIST = f"{FILES}/list/"
"""With SHA-256s after it, the own origin answers with the sizes of all objects in those files' folders."""
_FEW_FILES, _LEAST_A_PAGE, _LISTS_AT_ONCE = 48, 8, 4
_WITNESSES = 4
"""So many other objects of a bucket are tried, to tell a denied object from a denied bucket."""


class Place(msgspec.Struct):
    """Where a copy's bytes are."""

    bucket: Bucket
    key: str
    version: str | None = None


class Copies:
    """Looks up and records the objects that hold each file at the origin."""

    def __init__(self, bucket: Bucket, may_skim: bool = True) -> None:
        """A team's pass sees a file only in a listing that names its hash."""
        self._bucket = bucket
        self._may_skim = may_skim
        self._lacks_list_until = 0.0
        self._linked_buckets: dict[tuple[object, ...], Bucket] = {}
        self._links: dict[str, ObjectLink | None] = {}
        self._shared_record = SharedCalls(self.record)

    async def find(self, hashes: Collection[str], surely: bool = True) -> dict[str, list[StoredCopy]]:
        """Every copy of each SHA-256, the best first.

        Unless `surely` is off, it raises where it cannot show that a hash has none.
        """
        wanted = unsettled = sorted(set(hashes))
        if listings := await self._ask_own_origin(wanted) if wanted[1:] else []:
            unsettled = []
        elif len(wanted) <= _FEW_FILES or not self._may_skim or await self._are_far_apart(wanted):
            listings = await in_parallel(lambda sha256: self._bucket.sizes(f"{FILES}/{sha256}"), wanted)
            unsettled = [one for one, sizes in zip(wanted, listings, strict=True) if surely and not sizes]
            if sure := await self._ask_own_origin(unsettled):
                listings, unsettled = sure + listings, []
        lanes = [list(lane) for _, lane in groupby(unsettled, key=partial(bisect_right, "48c"))]
        listings += await in_parallel(self._skim, lanes)
        found = copies_in({key: size for sizes in listings for key, size in sizes.items()})
        return {sha256: found.get(sha256, []) for sha256 in wanted}

    async def _ask_own_origin(self, wanted: list[str]) -> list[dict[str, int]]:
        """Nothing if the store has no such call. No gateway's page can pass for its answer."""

        async def ask(first: int) -> dict[str, int]:
            answer = await self._bucket.call(LIST + "".join(wanted[first : first + FILES_A_LOOK]))
            return msgspec.msgpack.decode(answer, type=dict[str, int])

        try:
            if self._bucket.is_own and time.monotonic() >= self._lacks_list_until:
                return await in_parallel(ask, range(0, len(wanted), FILES_A_LOOK), _LISTS_AT_ONCE)
        except Gone:
            self._lacks_list_until = time.monotonic() + ASK_AGAIN_S
        except (msgspec.DecodeError, UnicodeDecodeError):
            message = f"cannot use {self._bucket.access.url}: a gateway answers with a page of its own"
            raise WeightlineError(Code.ORIGIN_UNAVAILABLE, message) from None
        return []

    async def _are_far_apart(self, wanted: list[str]) -> bool:
        """Whether a page of a listing passes so few of them that a look at each costs less."""
        page = await anext(self._bucket.pages(FORMAT, just_before(f"{FILES}/{wanted[0]}")), None) or []
        return len(page) >= PAGE_KEYS and page[-1]["path"] < f"{FILES}/{wanted[_LEAST_A_PAGE]}"

    async def _skim(self, wanted: list[str]) -> dict[str, int]:
        """Lists pages, jumping over stretches with none of these hashes: at most a request for each."""
        folders = [f"{FILES}/{sha256}" for sha256 in wanted]
        members = set(folders)
        sizes: dict[str, int] = {}
        after = just_before(folders[0])
        while True:
            page = await anext(self._bucket.pages(FORMAT, after), None) or []
            # Some servers, like Azure's emulator, begin every listing at the first key.
            if not page or page[0]["path"] < after:
                break
            sizes |= {one["path"]: one["size"] for one in page if one["path"].rpartition("/")[0] in members}
            after = page[-1]["path"]
            if is_beyond(after, folders[-1]):
                return sizes
            if len(page) < PAGE_KEYS:
                break
            if after.rpartition("/")[0] not in members:
                after = just_before(folders[bisect_right(folders, after)])
        async for rest in whole_pages(self._bucket, FILES, after=after):
            sizes |= {one["path"]: one["size"] for one in rest if one["path"].rpartition("/")[0] in members}
        return sizes

    async def dependable(self, copies: list[StoredCopy]) -> StoredCopy | None:
        """The first that a new version can count on."""
        trouble = None
        for copy in copies:
            try:
                if not copy.unfit and await self._is_whole(copy):
                    return copy
            except WeightlineError as error:
                # Another link may lead to a bucket that does answer.
                if copy.kind is not Kind.LINKED:
                    raise
                trouble = trouble or error
        if trouble:
            raise trouble
        return None

    async def _is_whole(self, copy: StoredCopy) -> bool:
        if copy.kind is Kind.INLINE:
            return True
        # However new the copy seems here, a purge with another clock may have taken it for abandoned.
        if copy.kind is Kind.STORED and await exists(self._bucket, layout.data_mark_key(copy.id)):
            return False
        try:
            place = await self.place(copy)
            await place.bucket.check_size(place.key, copy.bytes, place.version)
            return True
        except Gone:
            return False

    async def check_served(self, place: Place, size: int) -> "ObjectMeta":
        """Raises Gone if the object is lost, and WeightlineError if that is not known."""
        try:
            return await place.bucket.check_size(place.key, size, place.version)
        except Denied as denial:
            is_lost = False
            with suppress(Gone):  # A bucket that admits that of another object hides nothing.
                is_lost = place.bucket is not self._bucket and await self._hides_a_loss(place, denial)
            raise Gone("is gone") if is_lost else denial from None

    async def _hides_a_loss(self, place: Place, denial: Denied) -> bool:
        """To those who may not list it, a bucket answers a request for a missing object with a denial.

        Any other right that it names is the real cause. If it names none, it must serve other objects.
        """
        if right := right_named_in(denial):
            return right.startswith("s3:ListBucket")
        with suppress(Denied):
            await anext(place.bucket.pages(place.key.rpartition("/")[0]), None)
            return False
        links = filter(None, self._links.values())
        others = (link for link in links if link.key != place.key and self._bucket_of(link) is place.bucket)
        for link in list(islice(others, _WITNESSES)):
            with suppress(Denied):
                await place.bucket.open_object(link.key, {"range": (0, 1), "version": link.version})
                return True
        return False

    async def place(self, copy: StoredCopy) -> Place:
        if copy.kind is Kind.INLINE:
            return Place(self._bucket, copy.key)
        if copy.kind is Kind.LINKED and copy.key not in self._links:
            await self._shared_record(copy)
        if (link := self._links.get(copy.key)) is None:
            return Place(self._bucket, data_key(copy.id))
        return Place(self._bucket_of(link), link.key, link.version)

    def _bucket_of(self, link: ObjectLink) -> Bucket:
        where = (link.bucket_url, *sorted(link.settings.items()))
        if where not in self._linked_buckets:
            self._linked_buckets[where] = self._bucket.elsewhere(link.bucket_url, link.settings)
        return self._linked_buckets[where]

    async def record(self, copy: StoredCopy) -> Record:
        if copy.kind is Kind.INLINE:
            return Record(bytes.fromhex(copy.hash))
        if (record := Record.read(copy.digest, await self._bucket.get(copy.key))) is None:
            raise Gone("has a damaged chunk list")
        if copy.kind is Kind.LINKED:
            self._links[copy.key] = record.link
        return record
