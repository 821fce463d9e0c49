"""The versions that only the origin remembers, whose files may lie in a purged version's copy."""

import asyncio

from weightline.catalog.catalog import Catalog
from weightline.origin.store import Origin
from weightline.policy.state import Transition
from weightline.records.manifests import Manifest
from weightline.records.reasons import Code, WeightlineError
from weightline.records.versions import Version

PAUSE_S = 1.0
RETRY_S = 5.0


class OtherVersions:
    """Lists them after each purge, so that the purged version's copies can go while the origin is away.

    They are a lost cluster's, so a list that was begun after a purge stays good for that version.
    """

    def __init__(self, catalog: Catalog, origin: Origin) -> None:
        self._catalog = catalog
        self._origin = origin
        self._manifests: list[Manifest] = []
        self._good_for: set[str] = set()
        self._listing: asyncio.Task[str] | None = None
        self._due = asyncio.Event()

    def catalog_changed(self, transitions: list[Transition]) -> None:
        if any(type(new) is Version and new.purged for _, new in transitions):
            self._due.set()

    async def run(self) -> None:
        while await self._due.wait():
            if self._purged() <= self._good_for:
                self._due.clear()
                continue
            try:
                if self._catalog.loaded and not self._catalog.recovering:
                    await self._list()
            except WeightlineError:
                await asyncio.sleep(RETRY_S)
            await asyncio.sleep(PAUSE_S)

    async def beside(self, purged: str) -> list[Manifest]:
        """Raises if the origin has not answered since the catalog has had that version as purged."""
        versions = self._catalog.state.versions
        while purged not in self._good_for:
            if purged not in versions or not versions[purged].purged:
                raise WeightlineError(Code.CATALOG_UNAVAILABLE, "the catalog was restored meanwhile; retry")
            await self._list()
        return [each for each in self._manifests if each.version not in versions]

    def _purged(self) -> set[str]:
        return {name for name, version in self._catalog.state.versions.items() if version.purged}

    async def _list(self) -> None:
        """All callers share one listing, which outlasts any of them."""
        if self._listing is None or self._listing.done():
            self._listing = asyncio.create_task(self._read())
        if problem := await asyncio.shield(self._listing):
            raise WeightlineError(Code.ORIGIN_UNAVAILABLE, problem)

    async def _read(self) -> str:
        purged = self._purged()
        try:
            claims = await self._origin.claims_beyond(set(self._catalog.state.versions), note_damage=False)
        except Exception as error:  # Nothing that the origin answers may stop the controller.
            return str(error) or repr(error)
        self._manifests, self._good_for = [manifest for manifest, _ in claims], purged
        return ""
