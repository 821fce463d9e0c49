"""The catalog's live records in memory, fed by a watch that is checked for gaps."""

import asyncio
import logging
import time
from collections import deque
from collections.abc import AsyncGenerator, Awaitable, Callable, Sequence
from contextlib import aclosing
from typing import Any

from weightline.etcd import codec, staging
from weightline.etcd.client import Etcd, slices, trim_heap
from weightline.etcd.reads import read_records
from weightline.etcd.watch import watch
from weightline.policy.state import CatalogState, Transition
from weightline.records.catalog import CATALOG_FORMAT, Change, Deletion, Fence
from weightline.records.starts import EndedStart, Start

Revisions = AsyncGenerator[tuple[int, list[Any]], None]

_MOST_EARLY_BYTES = 128 * 1024 * 1024
log = logging.getLogger(__name__)


class CatalogImage:
    """Loads the catalog's live records, and keeps them current by watching etcd."""

    def __init__(self) -> None:
        self.state = CatalogState()
        self.revision = 0
        self.generation = 0
        self.restored_at = 0.0
        """The time of day at which this generation replaced another. Its number tells when it was ordered."""
        self.format = CATALOG_FORMAT
        self.cluster = ""
        self.predecessors: frozenset[str] = frozenset()
        self.serials: dict[str, str] = {}
        self.recovering = False
        """Whether versions that were saved may be missing still, after a restore."""
        self.has_lost_writes = False
        self.fence: Fence | None = None
        self.loaded = False
        self.loads = 0
        self.on_change: Callable[[list[Transition]], None] = lambda _: None
        """Once for each revision. A reload comes as one difference, and the first load in slices."""
        self.on_ended: Callable[[list[Start]], None] = lambda _: None
        self.on_expired: Callable[[list[str]], None] = lambda _: None
        self._waiters: dict[asyncio.Future[None], int] = {}
        self._proposed: tuple[bytes, Fence, Sequence[Change]] | None = None
        """This controller's latest commit and its receipt. The watch often shows it before etcd answers."""

    async def _follow(self, etcd: Etcd) -> None:
        """Loads, then watches. Ends by raising UnavailableError."""

        async def load() -> None:
            async with etcd.image_load:
                await self._load(etcd, first)

        try:
            first = await staging.finish(etcd)
            async with aclosing(_behind(load, watch_revisions(etcd, first))) as later:
                async for revision, events in later:
                    fence, changes = await self._decode(revision, events)
                    if revision > self.revision:
                        self._apply(revision, fence, changes)
        finally:
            self.loaded = False

    async def _decode(self, revision: int, events: Sequence[Any]) -> tuple[Fence | None, Sequence[Change]]:
        last = events[-1].kv
        if self._proposed and (last.key, last.value) == (codec.RECEIPT_KEY, self._proposed[0]):
            return self._proposed[1:]
        fence, changes = None, list[Change]()
        async for part in slices(events):
            if revision <= self.revision:
                # This controller's own commit, which is applied already.
                break
            for event in part:
                pair = event.kv
                kind, name = codec.parse_key(pair.key)
                if kind in self.state.tables or kind is EndedStart:
                    changes.append(
                        Deletion(kind, name) if event.type else codec.decode(kind, pair.key, pair.value)
                    )
                elif pair.key == codec.FENCE_KEY:
                    fence = codec.decode_fence(pair.value)
                elif pair.key == codec.HEADER_KEY:
                    self._note(codec.decode_header(pair.value))
        return fence, changes

    def _note(self, header: codec.Header) -> None:
        self.format, self.cluster, self.recovering = header.format, header.cluster, header.recovering
        self.serials, self.predecessors = header.serials, header.predecessors
        self.has_lost_writes = header.has_lost_writes

    def _advance(self, revision: int, fence: Fence | None, changes: Sequence[Change]) -> None:
        """Applies a commit without waiting for the watch, if it is the next."""
        if revision == self.revision + 1:
            self._apply(revision, fence, changes)

    def _apply(self, revision: int, fence: Fence | None, changes: Sequence[Change]) -> None:
        self.revision, self.fence = revision, fence or self.fence
        self._announce(changes)

    def _announce(self, changes: Sequence[Change]) -> None:
        transitions = [pair for pair in map(self.state.apply, changes) if pair != (None, None)]
        if ended := [change.start for change in changes if type(change) is EndedStart]:
            self.on_ended(ended)
        if expired := [c.name for c in changes if type(c) is Deletion and c.kind is EndedStart]:
            self.on_expired(expired)
        self.on_change(transitions)
        self._release_waiters()

    def _release_waiters(self) -> None:
        for waiter, revision in self._waiters.items():
            if revision <= self.revision and not waiter.done():
                waiter.set_result(None)

    async def _load(self, etcd: Etcd, revision: int = 0) -> None:
        began, revision = time.monotonic(), revision or await staging.finish(etcd)
        header = codec.decode_header(await etcd.get(codec.HEADER_KEY, revision) or b"")
        fence = await etcd.get(codec.FENCE_KEY, revision)
        changes = await self._difference(etcd, revision)
        first: list[Transition] = []
        if not self.loads:
            # Nobody has seen the state yet, so it need not change all at once.
            async for part in slices(changes):
                first += map(self.state.apply, part)
            changes = []
        if header.generation != self.generation:
            self.restored_at = time.time() if self.generation else header.generation
        self.revision, self.generation = revision, header.generation
        self._note(header)
        self.fence = codec.decode_fence(fence) if fence else None
        self.loads += 1
        async for transitions in slices(first):
            self.on_change(list(transitions))
        self.loaded = True
        log.info("loaded the catalog in %.1f s", time.monotonic() - began)
        self._announce(changes)

    async def _difference(self, etcd: Etcd, revision: int) -> list[Change]:
        changes: list[Change] = []
        gone: list[Deletion] = []
        for kind, table in self.state.tables.items():
            missing = dict(table)
            async for page in etcd.pages(codec.prefix_range(codec.PREFIXES[kind]), revision):
                async for part in slices(page):
                    records = (codec.decode(kind, pair.key, pair.value) for pair in part)
                    changes += [record for record in records if missing.pop(record.name, None) != record]
            gone += [Deletion(kind, name) for name in missing]
        names = [deletion.name for deletion in gone if deletion.kind is Start]
        ended = await read_records(etcd, EndedStart, names, revision, revision)
        # Starts go first, so that their GPUs are free before others take them.
        starts = [deletion for deletion in gone if deletion.kind is Start]
        return [*starts, *changes, *(d for d in gone if d.kind is not Start), *ended.values()]


async def _behind(load: Callable[[], Awaitable[None]], revisions: Revisions) -> Revisions:
    """Gives the revisions once the load has ended, but takes them in meanwhile.

    etcd is so slow to send a backlog of small records that a watch which began late could seem stuck.
    """
    early, room = deque[tuple[int, list[Any]]](), _MOST_EARLY_BYTES

    async def take_in() -> None:
        nonlocal room
        while room > 0:
            early.append(await anext(revisions))
            room -= sum(event.ByteSize() for event in early[-1][1])

    taking_in = asyncio.create_task(take_in())
    try:
        await load()
        await trim_heap()
        while early or not taking_in.done():
            if early:
                yield early.popleft()
                await asyncio.sleep(0)
            else:
                room = 0
                await taking_in
        await taking_in
        async for each in revisions:
            yield each
    finally:
        if not (taking_in.cancel() or taking_in.cancelled()):
            taking_in.exception()


async def watch_revisions(etcd: Etcd, after: int) -> Revisions:
    """The revisions after `after`, with their events. A staged commit comes whole, as its last revision."""
    held: list[Any] | None = None
    async with aclosing(watch(etcd, after)) as revisions:
        async for revision, events in revisions:
            if held is not None:
                held += events
                if any(event.kv.key == codec.FENCE_KEY for event in events):
                    yield revision, held
                    held = None
            elif events[0].kv.key == staging.MARKER_KEY and not events[0].type:
                held = []
            else:
                yield revision, events
