"""The versions that only the origin remembers, whose files may lie in a purged version's copy."""

import asyncio
from contextlib import suppress
from pathlib import Path

from weightline.catalog.archive import with_files
from weightline.catalog.catalog import Catalog
from weightline.common.waiting import within
from weightline.controller import notes
from weightline.origin.stores import Stores
from weightline.policy.state import Transition
from weightline.records.base import Data
from weightline.records.manifests import Manifest
from weightline.records.reasons import Code, WeightlineError
from weightline.records.versions import Version

PAUSE_S = 1.0
RETRY_S = 5.0
NEWER_LIST_S = 1.0


class Listing(Data):
    """What the origin had beyond one generation of one cluster's catalog."""

    cluster: str = ""
    generation: int = 0
    manifests: tuple[Manifest, ...] = ()


class OtherVersions:
    """Lists them at the start and adds to that after a purge, so purged copies can go with the origin away.

    They are a lost cluster's, so any list that was made for this catalog will do if no newer can be had.
    A site among others makes none, and asks the other sites instead.
    """

    def __init__(self, catalog: Catalog, stores: Stores) -> None:
        self._catalog = catalog
        self._stores = stores
        self._latest = self._recalled = Listing()
        self._unlisted: set[str] = set()
        """The versions that have been purged since the latest listing began."""
        self._listing: asyncio.Task[str] | None = None
        self._due = asyncio.Event()

    def catalog_changed(self, transitions: list[Transition]) -> None:
        for old, new in transitions:
            if type(new) is Version and new.purged and not (type(old) is Version and old.purged):
                self._unlisted.add(new.name)
        if self._unlisted or not self._is_of_this_catalog(self._latest):
            self._due.set()

    async def run(self, note: Path) -> None:
        """Keeps the latest listing in `note`, which serves after a restart until the origin answers."""
        self._recalled = noted = await asyncio.to_thread(notes.recall, note, Listing)
        while await self._due.wait():
            if self._is_site() or (self._is_of_this_catalog(self._latest) and not self._unlisted):
                self._due.clear()
            elif self._catalog.loaded and not self._catalog.recovering:
                try:
                    await self._list()
                except WeightlineError:
                    await asyncio.sleep(RETRY_S)
            if self._latest.cluster and self._latest != noted:
                await asyncio.to_thread(notes.remember, note, noted := self._latest)
            if self._due.is_set():
                await asyncio.sleep(PAUSE_S)

    async def beside(self, purged: str) -> list[Manifest]:
        """Raises only if the origin has never answered since the catalog was founded or restored."""
        if self._is_site():
            return []
        known = next(filter(self._is_of_this_catalog, (self._latest, self._recalled)), None)
        if known is None:
            await self._list()
        elif purged in self._unlisted:
            with suppress(WeightlineError, TimeoutError):
                await within(self._list(), NEWER_LIST_S)
        listing = self._latest if known is None or self._is_of_this_catalog(self._latest) else known
        return [each for each in listing.manifests if each.version not in self._catalog.state.versions]

    def _is_site(self) -> bool:
        return len(self._catalog.state.sites) > 1

    def _is_of_this_catalog(self, listing: Listing) -> bool:
        catalog = self._catalog
        return catalog.loaded and (listing.cluster, listing.generation) == (
            catalog.cluster,
            catalog.generation,
        )

    async def _list(self) -> None:
        """All callers share one listing, which outlasts any of them."""
        if self._listing is None or self._listing.done():
            self._listing = asyncio.create_task(self._read())
        if problem := await asyncio.shield(self._listing):
            raise WeightlineError(Code.ORIGIN_UNAVAILABLE, problem)

    async def _read(self) -> str:
        catalog, purged = self._catalog, frozenset(self._unlisted)
        cluster, generation = catalog.cluster if catalog.loaded else "", catalog.generation
        earlier, having, state = self._latest, None, catalog.state
        try:
            if self._is_of_this_catalog(earlier):
                new = [await with_files(catalog, state.versions[name]) for name in purged]
                having = {file.sha256 for version in new for file in version.manifest.files}
            holding = purged.union(state.current)
            claims = await self._stores.origin.claims_beyond(state.versions, False, False, having, holding)
        except Exception as error:  # Nothing that the origin answers may stop the controller.
            return str(error) or repr(error)
        kept = (
            m
            for m in earlier.manifests
            if having is not None and having.isdisjoint(f.sha256 for f in m.files)
        )
        manifests = {each.version: each for each in (*kept, *(manifest for manifest, _ in claims))}
        self._latest = Listing(cluster, generation, tuple(manifests.values()))
        self._unlisted -= purged
        return ""
