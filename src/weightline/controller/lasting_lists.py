"""The copies of a cluster's lasting facts at the origin. A guest has a trusted site keep its own there."""

from collections import ChainMap
from collections.abc import Callable, Collection, Iterator
from contextlib import contextmanager
from copy import copy as shallow_copy
from functools import reduce
from typing import NamedTuple

from weightline.common import checked_json
from weightline.etcd import lasting
from weightline.etcd.lasting import Lasting, Written
from weightline.origin import layout
from weightline.origin.bucket import Bucket, Gone
from weightline.origin.listing import read_listed, whole_sizes
from weightline.origin.roll import COPIED
from weightline.origin.stores import Stores
from weightline.origin.tasks import in_parallel
from weightline.records.reasons import Code, WeightlineError
from weightline.records.sites import Site
from weightline.sites import Call, Sites
from weightline.sites.calls import MAX_BODY_BYTES
from weightline.sites.peers import ask_any

_LISTINGS = 10
_COPIES = 2
"""A cluster may have only one controller, and one damaged object must not undo a revocation."""

KEEP = Call("keep_facts", Lasting, bool, from_guests=True)
RECALL = Call("recall_facts", str, Lasting, from_guests=True)


class _Folder(NamedTuple):
    """What a controller has left in its folder."""

    facts: Lasting
    """All that it was asked to keep. An earlier process may have left more."""
    whole: Written
    sizes: dict[str, int]
    supplements: list[str]


class LastingLists:
    """Guests' lists lie apart from those of other clusters, so nobody else ever believes them."""

    def __init__(self, stores: Stores, sites: Sites) -> None:
        self._store: Callable[[], Bucket] = lambda: stores.origin.bucket
        self._sites = sites
        self._written = ""
        self._folders: dict[tuple[Bucket, str], _Folder] = {}
        sites.serve(KEEP, self._keep_for)
        sites.serve(RECALL, self._recall_for)

    async def read(
        self, clusters: Collection[str] | None = None, but: Collection[str] = ()
    ) -> dict[str, Lasting]:
        """The facts of those clusters, or of all but some, by their ids."""
        if clusters is None:
            return await self._read(layout.CATALOGS, lambda key: key.split("/")[2] not in but)
        folders = [f"{layout.CATALOGS}/{each}" for each in sorted(clusters) if each and each not in but]
        return dict(ChainMap(*await in_parallel(self._read, folders)))

    async def write(self, controller: str, facts: Lasting) -> None:
        folder = f"{layout.CATALOGS}/{facts.cluster}/{controller}"
        await self._update(self._store(), folder, facts)
        self._written = folder

    async def copy_to(self, mirror: Bucket, controller: str, facts: Lasting) -> None:
        """For a promotion. It costs one listing while nothing has changed."""
        await self._update(mirror, f"{layout.CATALOGS}/{facts.cluster}/{COPIED}{controller}", facts)

    async def copied_at(self, clusters: Collection[str]) -> float:
        """When this store last got one of their lists as a mirror, or 0."""
        keys = [k for each in clusters for k in await whole_sizes(self._store(), f"{layout.CATALOGS}/{each}")]
        ids = (layout.id_in(key) for key in keys if key.split("/")[3].startswith(COPIED))
        return max(map(layout.made_at, filter(None, ids)), default=0.0)

    def at(self, store: Bucket) -> "LastingLists":
        lists = shallow_copy(self)
        lists._store = lambda: store
        return lists

    async def is_as_written(self) -> bool:
        """It is not if the origin has been restored from a backup, has lost its disk, or is a new one."""
        left = self._folders.get((store := self._store(), self._written))
        return await store.sizes(self._written) == left.sizes if left else not self._written

    async def read_as_guest(self, cluster: str) -> Lasting:
        return await ask_any(self._sites, RECALL, cluster) or Lasting()

    async def write_as_guest(self, facts: Lasting) -> None:
        await ask_any(self._sites, KEEP, facts)

    async def _keep_for(self, guest: Site, facts: Lasting) -> bool:
        folder = _folder_of(guest)
        await self._rewrite(folder, await _sizes(self._store(), folder), facts, MAX_BODY_BYTES)
        return True

    async def _recall_for(self, guest: Site, cluster: str) -> Lasting:
        return (await self._read(_folder_of(guest))).get(cluster, Lasting())

    async def _read(self, folder: str, is_wanted: Callable[[str], bool] = bool) -> dict[str, Lasting]:
        lists: dict[str, Lasting] = {}
        read: set[str] = set()
        # A live cluster writes a longer list and then deletes the old one, perhaps just after it was listed.
        for _ in range(_LISTINGS):
            sizes = await whole_sizes(self._store(), folder)
            keys = [key for key in sizes if key not in read and is_wanted(key)]
            found = await in_parallel(self._download, [(key, sizes[key]) for key in keys])
            read.update(keys)
            for facts in found:
                if facts and facts.cluster:
                    lists[facts.cluster] = lists.get(facts.cluster, Lasting()).merged(facts)
            if None not in found:
                return lists
        raise WeightlineError(Code.ORIGIN_UNAVAILABLE, f"the lists in {folder} keep changing; try again")

    async def _update(self, store: Bucket, folder: str, facts: Lasting) -> None:
        """While the folder is as it was left, a long list only gets a new supplement."""
        sizes, left = await _sizes(store, folder), self._folders.get((store, folder))
        if left and left.sizes == sizes:
            if left.facts is facts:
                return
            if text := left.whole.supplement(facts):
                new = await _replace(store, folder, text, left.supplements)
                kept = {key: size for key, size in sizes.items() if key not in left.supplements}
                self._folders[store, folder] = _Folder(facts, left.whole, kept | new, [*new])
                return
        sizes = await self.at(store)._rewrite(folder, sizes, facts)
        self._folders[store, folder] = _Folder(facts, Written(facts, max(sizes.values())), sizes, [])

    async def _rewrite(
        self, folder: str, old: dict[str, int], facts: Lasting, most_bytes: int | None = None
    ) -> dict[str, int]:
        """Returns the sizes by key. The old list may be longer."""
        found = await in_parallel(self._download, list(old.items()))
        merged = reduce(Lasting.merged, [*filter(None, found), facts], Lasting())
        if found.count(merged) >= _COPIES:
            return old
        content = checked_json.encode(merged)
        if most_bytes and len(content) > most_bytes:
            raise WeightlineError(Code.TOO_LARGE, f"a guest's list holds at most {most_bytes:,} bytes")
        return await _replace(self._store(), folder, content, old)

    async def _download(self, listed: tuple[str, int]) -> Lasting | None:
        """None if it has been deleted. One that is damaged counts as empty."""
        if (content := await read_listed(self._store(), *listed)) is None:
            return None
        try:
            return lasting.decode(content)
        except ValueError:
            return Lasting()


async def _sizes(store: Bucket, folder: str) -> dict[str, int]:
    with _answering(store):
        return await store.sizes(folder)


async def _replace(store: Bucket, folder: str, content: bytes, old: Collection[str]) -> dict[str, int]:
    """The keys are new, since the origin replaces no object."""
    keys = [f"{folder}/{layout.new_id()}.json" for _ in range(_COPIES)]
    with _answering(store):
        await in_parallel(lambda key: store.put(key, content), keys)
        await in_parallel(store.delete, old)
    return dict.fromkeys(keys, len(content))


@contextmanager
def _answering(store: Bucket) -> Iterator[None]:
    try:
        yield
    except Gone:
        raise WeightlineError(Code.ORIGIN_UNAVAILABLE, f"{store.access.url} answers 404") from None


def _folder_of(guest: Site) -> str:
    return f"{layout.FLEETS}/{guest.fleet}/guests/{guest.name}.{guest.tenure}"
