"""Looks after a server's cache folder from its launch to its end, and reports the folders that are filled."""

import asyncio
import logging
import os
from collections.abc import Callable, Iterable
from contextlib import ExitStack, nullcontext, suppress
from hashlib import sha256
from pathlib import Path

from msgspec import msgpack

from weightline.agent import trees
from weightline.agent.launcher import cache_seals
from weightline.agent.launcher.caches import Caches
from weightline.agent.launcher.keeper_record import Notes
from weightline.agent.launcher.launch_specs import Launched, mount_of
from weightline.agent.launcher.runtimes import BUILT_IN, Runtime, RuntimesWatcher
from weightline.agent.launcher.server_loads import ServerLoads
from weightline.agent.launcher.shared_caches import SharedCaches
from weightline.agent.launcher.supervision import EXPLAIN_AFTER_S
from weightline.agent.launcher.system_paths import KERNELS
from weightline.common.threads import in_thread
from weightline.policy.agent import events
from weightline.records.reasons import Code, Reason, WeightlineError
from weightline.records.shared_caches import Span
from weightline.records.starts import CACHE, Start
from weightline.records.views import CacheListing

log = logging.getLogger(__name__)


class ServerCaches:
    def __init__(
        self,
        caches: Caches,
        root: Path,
        watcher: RuntimesWatcher,
        emit: Callable[[events.Event], None],
        shared: SharedCaches | None,
    ) -> None:
        self._shared = shared
        self._incoming = caches.root / f"weightline-incoming-{sha256(bytes(root)).hexdigest()[:16]}"
        """For shared caches on their way. It is named for the store, which no other agent has."""
        with suppress(OSError):
            trees.remove(str(self._incoming))
        self._caches = caches
        self._root = root
        self._watcher = watcher
        self._emit = emit

    async def prepare(
        self, start: Start, team: str, name: str, runtime: Runtime, held: ExitStack
    ) -> tuple[str | None, tuple[str, ...]]:
        """Returns any folder, and which of KERNELS it stands for. Raises WeightlineError or OSError."""
        has_agents_home = not (name in BUILT_IN or runtime.daemon or "HOME" in runtime.env)
        kernels = await in_thread("home", _kernels_in_home) if has_agents_home else ()
        is_asked_for = "cache_dir" in runtime.placeholders
        try:
            if is_asked_for or kernels:
                return await self._prepare(start, team, name, runtime, held), kernels
        except (WeightlineError, OSError) as error:
            if is_asked_for:
                raise
            log.warning("the kernels that %s compiles will not last: %s", start.name, error)
        return None, ()

    async def _prepare(self, start: Start, team: str, name: str, runtime: Runtime, held: ExitStack) -> str:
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
                return await self._make(start, team, name, runtime, held)
        except TimeoutError:
            raise WeightlineError.of(slow) from None
        finally:
            timer.cancel()

    def hold_again(self, launched: Launched, held: ExitStack) -> None:
        if launched.cache_dir:
            self._caches.hold(launched.start.name, launched.cache_dir, False)
            held.callback(self._caches.release, launched.start.name)

    def follow(self, launched: Launched, notes: Notes) -> None:
        """Call it whenever the server has been adopted, has become ready, or has been given weights."""
        if launched.cache_dir:
            self._caches.hold(launched.start.name, launched.cache_dir, _is_settled(notes))
            for version in notes.reloads:
                self._caches.reloads(launched.cache_dir, version)

    def note_reloads(self, servers: Iterable[ServerLoads]) -> None:
        """Tells each keeper of all reloads on its folder, since the next agent hears only those left."""
        for each in servers:
            if each.launched.cache_dir:
                each.note_reloads(self._caches.reloaded_on(each.launched.cache_dir))

    def ended(self, launched: Launched, notes: Notes, was_needless: bool) -> None:
        if launched.cache_dir and not notes.has_served:
            self._caches.cut_short(launched.cache_dir, has_failed=not was_needless)

    async def review(self, trim: bool, used: str | None = None) -> None:
        if used:
            await self._caches.seal(used)
        if trim:
            await self._caches.trim()
        heirs = [name for name, runtime in self._watcher.runtimes.items() if runtime.inherit_cache]
        self._emit(events.CachesFound(await in_thread("cache", self._caches.filled, heirs)))

    async def read(self, folder: str | None, spans: tuple[Span, ...]) -> bytes:
        """Answers `ReadCache`. Raises WeightlineError or OSError."""
        if not folder:
            raise WeightlineError(Code.CONFLICT, "no server of that start runs with a cache folder")
        if spans:
            data = await in_thread(
                "cache-share", lambda: b"".join(cache_seals.read_span(folder, each) for each in spans)
            )
            if len(data) == sum(each.length for each in spans):
                return data
        elif seal := await self._caches.seal_to_share(folder):
            if not (files := await in_thread("cache-share", cache_seals.sizes, folder)):
                raise WeightlineError(Code.CONFLICT, "the server has written nothing to its cache")
            return msgpack.encode(CacheListing(seal, files))
        message = (
            "its cache is not sealed: a server is starting or writing on it, or has failed or reloaded there"
        )
        raise WeightlineError(Code.CONFLICT, message)

    async def _make(self, start: Start, team: str, name: str, runtime: Runtime, held: ExitStack) -> str:
        filling = start.spec.with_versions.get(CACHE)
        own = self._caches.folder(name, start.spec.version, filling, team)
        contents = mount_of(self._root, filling)[1] if filling else None
        earlier = start.cache_from if runtime.inherit_cache else None
        ancestor = earlier and self._caches.folder(name, earlier, filling, team)
        held.callback(self._caches.release, start.name)
        given = (
            self._shared.fetched(start.name, own, self._caches, self._incoming, runtime.ready_timeout_s / 4)
            if self._shared
            else nullcontext()
        )
        async with given as shared:
            return await self._caches.prepare(start.name, own, start.spec.version, ancestor, contents, shared)


def _kernels_in_home() -> tuple[str, ...]:
    home = os.environ.get("HOME")
    return tuple(name for name in KERNELS.split() if home and os.path.isdir(f"{home}/{name}"))


def _is_settled(notes: Notes) -> bool:
    """Whether it has done the compiling of its start-up, and of its launch if it has had that."""
    return notes.has_served or (notes.start_up_s is not None and not notes.launched)
