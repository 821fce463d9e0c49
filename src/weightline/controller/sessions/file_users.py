"""Which of the catalog's versions have certain files. An index of every file would cost too much memory."""

import asyncio
from collections import defaultdict
from collections.abc import Collection

from weightline.catalog.catalog import Catalog
from weightline.records.manifests import FileEntry

VERSIONS_A_TURN = 500

_Uses = dict[str, list[tuple[str, FileEntry]]]
"""By SHA-256."""


class FileUsers:
    """Callers who ask during one pass over the catalog share the next, so a thousand purges take two."""

    def __init__(self, catalog: Catalog) -> None:
        self._catalog = catalog
        self._next: tuple[set[str], asyncio.Task[_Uses]] | None = None
        self._passing = asyncio.Lock()

    async def of(self, hashes: Collection[str]) -> list[tuple[str, FileEntry]]:
        """The versions that are not purged, each with its entry for one of these SHA-256s."""
        if self._next is None:
            self._next = (wanted := set[str]()), asyncio.create_task(self._pass(wanted))
        wanted, found = self._next
        wanted.update(hashes)
        uses = await asyncio.shield(found)
        return [use for sha256 in sorted(hashes) for use in uses.get(sha256, ())]

    async def _pass(self, wanted: set[str]) -> _Uses:
        uses: _Uses = defaultdict(list)
        async with self._passing:
            self._next, hashes = None, set(map(hash, wanted))
            for count, version in enumerate(list(self._catalog.state.versions.values()), 1):
                is_candidate = not version.purged and version.packed.may_have(hashes)
                for file in version.manifest.files if is_candidate else ():
                    if file.sha256 in wanted:
                        uses[file.sha256].append((version.name, file))
                if not count % VERSIONS_A_TURN:
                    await asyncio.sleep(0)
        return uses
