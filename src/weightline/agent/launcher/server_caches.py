"""Gets a server's cache folder ready for its launch, and reports the folders that are filled."""

import asyncio
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path

from weightline.agent.launcher.caches import Caches
from weightline.agent.launcher.launch_specs import mount_of
from weightline.agent.launcher.runtimes import Runtime, RuntimesWatcher
from weightline.agent.launcher.supervision import EXPLAIN_AFTER_S
from weightline.common.threads import in_thread
from weightline.policy.agent import events
from weightline.records.reasons import Code, Reason, WeightlineError
from weightline.records.starts import CACHE, Start


class ServerCaches:
    def __init__(
        self, caches: Caches, root: Path, watcher: RuntimesWatcher, emit: Callable[[events.Event], None]
    ) -> None:
        self._caches = caches
        self._root = root
        self._watcher = watcher
        self._emit = emit
        self.doubt = caches.doubt

    async def prepare(self, start: Start, name: str, runtime: Runtime, held: ExitStack) -> str:
        """Returns the folder. Raises WeightlineError or OSError."""
        if self._caches.root.is_relative_to(self._root):
            raise WeightlineError(
                Code.BAD_CONFIG, "set the agent's `cache_dir` to a folder outside its `dir`"
            )
        message = f"its cache folder in {self._caches.root} is still being prepared"
        slow = Reason(Code.NOT_READY, message, "filling_cache")
        trouble = events.ServerTrouble(start.name, slow)
        timer = asyncio.get_running_loop().call_later(EXPLAIN_AFTER_S, self._emit, trouble)
        try:
            async with asyncio.timeout(runtime.ready_timeout_s):
                return await self._make(start, name, runtime, held)
        except TimeoutError:
            raise WeightlineError.of(slow) from None
        finally:
            timer.cancel()

    def hold(self, folder: str, held: ExitStack) -> None:
        self._caches.hold(folder)
        held.callback(self._caches.release, folder)

    async def review(self, trim: bool) -> None:
        if trim:
            await self._caches.trim()
        heirs = [name for name, runtime in self._watcher.runtimes.items() if runtime.inherit_cache]
        self._emit(events.CachesFound(await in_thread("cache", self._caches.filled, heirs)))

    async def _make(self, start: Start, name: str, runtime: Runtime, held: ExitStack) -> str:
        filling = start.spec.with_versions.get(CACHE)
        own = self._caches.folder(name, start.spec.version, filling)
        cache = await self._caches.unmixed(own)
        self.hold(cache, held)
        contents = mount_of(self._root, filling)[1] if filling else None
        if runtime.inherit_cache and start.cache_from:
            ancestor = self._caches.folder(name, start.cache_from, filling)
            self._caches.bequeath(await self._caches.fit_for(start.spec.version, ancestor), cache)
        await self._caches.prepare(cache, contents)
        return cache
