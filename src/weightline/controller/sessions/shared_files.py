"""The files of a purged version that other sites' versions have too. Its copy here may be their last."""

import asyncio
from array import array
from collections.abc import Container
from functools import cache

from weightline.controller.sessions.holders import FileUses, Holders
from weightline.origin import layout
from weightline.origin.register import SHELVES, Shelf, shelf_of
from weightline.origin.stores import Stores
from weightline.origin.tasks import SharedCalls, in_parallel
from weightline.policy.sites.quorum import bench_of, is_majority, seat_of
from weightline.records.catalog import STILL_RECOVERING
from weightline.records.deltas import all_stored
from weightline.records.manifests import FileEntry
from weightline.records.reasons import WeightlineError
from weightline.records.sites import Site
from weightline.sites import Call, Sites
from weightline.sites.peers import ask_each, nearest_trusted

ANSWER_S = 3.0

USES = Call("file_uses", frozenset[str], FileUses)


class SharedFiles:
    """Each site answers for itself. For one that is away, its claims at the origin do."""

    def __init__(self, sites: Sites, holders: Holders, stores: Stores) -> None:
        self._sites = sites
        self._catalog = sites.home.catalog
        self._holders = holders
        self._stores = stores
        self._shelves = cache(Shelf)
        self._asking = SharedCalls(self._ask)
        self._claimed: dict[str, array[int]] = {}
        """Eight bytes for each file of the claims that have been read, since a collision only spares one."""
        self._reading = asyncio.Lock()
        sites.serve(USES, self._answer)

    async def uses_of(
        self, hashes: frozenset[str], files: tuple[FileEntry, ...], unaware: Container[str] = ()
    ) -> list[FileUses]:
        """`files` are the purged version's. It raises if both the origin and some site are away.

        The `unaware` sites count as away, since they would answer that this very version needs them.
        """
        answers = {site: each for site, each in (await self._asking(hashes)).items() if site not in unaware}
        me = self._sites.me
        if answers.keys() >= set(nearest_trusted(self._sites)) and not (me and me.removed):
            return list(answers.values())
        known = self._catalog.state.sites
        seats = [seat_of(site) for name, site in known.items() if site.own or name in answers]
        # The origin may have been set back, and then only a majority knows every name.
        can_tell = (me and me.removed) or is_majority(bench_of(known), seats)
        needed = await self._claimed_among(hashes) if can_tell else hashes
        return [*answers.values(), FileUses(tuple(f for f in files if f.sha256 in needed), frozenset())]

    async def _ask(self, hashes: frozenset[str]) -> dict[str, FileUses]:
        peers = filter(self._sites.is_reachable, nearest_trusted(self._sites))
        return (await ask_each(self._sites, peers, USES, hashes, ANSWER_S))[0]

    async def _claimed_among(self, hashes: frozenset[str]) -> frozenset[str]:
        """A name that is taken, and whose claim is lost, may have any file."""
        state = self._catalog.state
        settled = {*state.versions, *(name for name, ruling in state.rulings.items() if ruling.purged)}
        due = state.taken.keys() - settled
        # The origin is listed only if the register has a name that this site has not heard of.
        for among in {layout.hashed(name) for name in due - self._claimed.keys()}, None:
            async with self._reading:
                await self._read_claims(settled, among)
            if due <= self._claimed.keys() and await self._are_all_names(settled | self._claimed.keys()):
                break
        else:
            return hashes
        free = set(map(hash, hashes))
        for name in self._claimed.keys() - settled:
            free.difference_update(self._claimed[name])
        return frozenset(sha256 for sha256 in hashes if hash(sha256) not in free)

    async def _read_claims(self, settled: set[str], among: set[str] | None) -> None:
        for each in await self._stores.origin.saved_beyond(
            settled | self._claimed.keys(), False, among=among
        ):
            manifest = all_stored(each.claim.manifest, each.claim.delta)
            # A version that has lost its hold and a file looks purged too.
            files = (
                ()
                if each.purged and await self._stores.origin.is_purged(manifest.version)
                else manifest.files
            )
            self._claimed[manifest.version] = array("q", (hash(file.sha256) for file in files))

    async def _are_all_names(self, names: set[str]) -> bool:
        """The fleet's register also has those of which this site has never heard."""
        by_shelf: list[list[str]] = [[] for _ in range(SHELVES)]
        for name in names:
            by_shelf[shelf_of(name)].append(name)
        fleet = self._sites.me.fleet if self._sites.me else ""
        return all(
            await in_parallel(
                lambda at: self._shelves(self._stores.origin.bucket, fleet, at).has_only(by_shelf[at]),
                range(SHELVES),
            )
        )

    async def _answer(self, sender: Site, hashes: frozenset[str]) -> FileUses:
        await self._catalog.barrier()
        if self._catalog.recovering:
            raise WeightlineError.of(STILL_RECOVERING)
        return await self._holders.uses_of(hashes)
