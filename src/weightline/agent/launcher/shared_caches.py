"""Fetches the cache that a deployment shares, for a machine that has none of its own.

It is read straight from the origin, outside the store, since a server can always compile instead.
"""

import asyncio
import logging
import os
import shutil
from collections.abc import AsyncIterator, Callable, Coroutine
from concurrent.futures import Future
from contextlib import asynccontextmanager
from pathlib import Path
from typing import Any
from weakref import WeakValueDictionary

from weightline.agent.launcher.caches import Caches
from weightline.common.threads import in_thread
from weightline.origin.download import download, manifest_of
from weightline.origin.stores import Stores
from weightline.records.reasons import Code, WeightlineError
from weightline.records.shared_caches import SharedCache

STALL_S = 5.0

log = logging.getLogger(__name__)


class SharedCaches:
    def __init__(
        self,
        cache_of: Callable[[str], SharedCache | None],
        stores: Stores,
        submit: Callable[[Coroutine[Any, Any, None]], Future[None]],
        most_bytes: int,
    ) -> None:
        """`submit` runs a read on the event loop that the stores belong to."""
        self._cache_of, self._stores, self._submit, self._most_bytes = cache_of, stores, submit, most_bytes
        self._turns = WeakValueDictionary[str, asyncio.Lock]()

    @asynccontextmanager
    async def fetched(
        self, start_id: str, folder: str, caches: Caches, incoming: Path, patience_s: float
    ) -> AsyncIterator[Path | None]:
        """Gives the files that the folder is to begin with, if any. Starts that share it fetch them once."""
        if (cache := self._cache_of(start_id)) is None:
            yield None
            return
        async with self._turns.setdefault(folder, asyncio.Lock()):
            files = incoming / os.urandom(8).hex()
            try:
                is_there = await caches.is_unmade(folder) and await self._fetch(cache, files, patience_s)
                yield files if is_there else None
            finally:
                await in_thread("cache-share", shutil.rmtree, files, True)

    async def _fetch(self, cache: SharedCache, files: Path, patience_s: float) -> bool:
        async def read() -> None:
            async with asyncio.timeout(patience_s), asyncio.timeout(STALL_S) as stall:
                manifest = await manifest_of(self._stores, cache.version, cache.digest)
                if manifest.bytes > self._most_bytes:
                    raise WeightlineError(Code.TOO_LARGE, "it is larger than `cache_bytes`")
                targets = {files / file.path: file for file in manifest.files}

                def advance(*_: object) -> None:
                    if not stall.expired():
                        stall.reschedule(asyncio.get_running_loop().time() + STALL_S)

                await download(self._stores, targets, advance)

        try:
            await asyncio.wrap_future(self._submit(read()))
        except (WeightlineError, OSError) as error:
            log.warning("a server compiles for itself, since %s cannot be fetched: %r", cache.version, error)
            return False
        return True
