"""Reading a file's bytes from whichever store delivers them.

Callers check what they get, each in its own way, and call `doubt` for a wrong chunk. That chunk is then
checked here, store by store. So wrong bytes are one more failure of the store that sent them.
"""

import asyncio
import math
import time
from collections.abc import AsyncGenerator, Awaitable, Callable, Sequence
from contextlib import aclosing, suppress
from typing import TypeVar

from weightline.common.chunks import Buffer
from weightline.common.waiting import within
from weightline.origin.store import Origin, WrongBytes
from weightline.origin.tasks import drop
from weightline.records.manifests import FileEntry
from weightline.records.reasons import Code, WeightlineError

T = TypeVar("T")

LATE_S = 0.3
"""A request that has taken this long is sent to the next store too."""
RACE_EVERY_S = 3.0
"""Bounds what is read twice: to race a late store, and to see whether one that was given up is back."""
SHUN_S = 60.0
RIGHT_KEPT_S = 10.0
"""A doubted chunk's right bytes wait so long for a reader that had given up on them."""


class Reader:
    """It belongs to one event loop, but any thread may call `doubt`."""

    def __init__(self, origin: Origin, on_lost: Callable[[str], object]) -> None:
        self._on_lost = on_lost
        self._origin, self._preferred = origin, [origin]
        self._ranked = [origin]
        """In the order of their recent speed."""
        self._race_at = self._trial_at = self._took_s = 0.0
        self._trial: asyncio.Task[None] | None = None
        self._shunned: dict[tuple[Origin, str], float] = {}
        """By a store and a file's digest: when it lacked that, or had it wrong."""
        self._doubted: dict[tuple[str, int], asyncio.Task[Buffer] | None] = {}
        """By a file's digest and a chunk: the latest search for its right bytes."""

    def use(self, origin: Origin, preferred: Sequence[Origin]) -> None:
        if (stores := list(dict.fromkeys(preferred))) != self._preferred:
            self._origin, self._preferred, self._ranked = origin, stores, stores

    def doubt(self, file: FileEntry, chunk: int) -> None:
        """The next read of that chunk gives its right bytes, or raises with the reason."""
        self._doubted.setdefault((file.digest, chunk), None)

    def read(
        self, file: FileEntry, offset: int, length: int, at_once: bool, on_head: Callable[[], object]
    ) -> AsyncGenerator[Buffer]:
        chunks = range(offset // file.chunk_bytes, -(-(offset + length) // file.chunk_bytes))
        if self._doubted and length and (doubted := [n for n in chunks if (file.digest, n) in self._doubted]):
            return self._read_around(doubted, file, offset, length, at_once, on_head)
        read = self._read_from_any if len(self._ranked) > 1 and length else self._origin.read
        return read(file, offset, length, at_once, on_head)

    async def chunk_list(self, file: FileEntry) -> bytes:
        if len(self._ranked) == 1:
            return await self._origin.chunk_list(file)
        return (await self._first_of(self._order(file), file, lambda store: store.chunk_list(file)))[1]

    async def _read_around(
        self,
        doubted: list[int],
        file: FileEntry,
        offset: int,
        length: int,
        at_once: bool,
        on_head: Callable[[], object],
    ) -> AsyncGenerator[Buffer]:
        end, right = offset + length, await asyncio.gather(*(self._right_chunk(file, n) for n in doubted))
        on_head()
        for start, data in (*zip((n * file.chunk_bytes for n in doubted), right, strict=True), (end, b"")):
            if start > offset:
                async with aclosing(self.read(file, offset, start - offset, at_once, on_head)) as pieces:
                    async for piece in pieces:
                        yield piece
            if data:
                yield memoryview(data)[max(offset - start, 0) : end - start]
            offset = start + len(data)

    def _right_chunk(self, file: FileEntry, chunk: int) -> Awaitable[Buffer]:
        """The search outlasts its caller, who sees no progress in it and on a slow link may not wait."""

        async def search() -> Buffer:
            hashes = await self.chunk_list(file)
            _, data = await self._first_of(
                self._order(file), file, lambda store: store.right_chunk(file, chunk, hashes)
            )
            asyncio.get_running_loop().call_later(RIGHT_KEPT_S, self._doubted.pop, key, None)
            return data

        task = self._doubted.get(key := (file.digest, chunk))
        if task is None or (task.done() and (task.cancelled() or task.exception())):
            task = self._doubted[key] = asyncio.create_task(search())
            task.add_done_callback(drop)
        return asyncio.shield(task)

    async def _first_of(
        self,
        stores: Sequence[Origin],
        file: FileEntry,
        ask: Callable[[Origin], Awaitable[T]],
        hedges: bool = True,
    ) -> tuple[Origin, T]:
        """Each store is asked once the one before has failed, or is late."""
        waiting, errors = [*stores], dict[Origin, WeightlineError]()
        asking: dict[asyncio.Future[T], Origin] = {}
        try:
            while waiting or asking:
                if waiting:
                    store = waiting.pop(0)
                    asking[asyncio.ensure_future(ask(store))] = store
                patience_s = LATE_S if waiting and hedges else None
                done, _ = await asyncio.wait(asking, timeout=patience_s, return_when="FIRST_COMPLETED")
                for task in done:
                    store = asking.pop(task)
                    try:
                        return store, task.result()
                    except WeightlineError as error:
                        errors[store] = self._failed(store, file, error)
        finally:
            drop(*asking)
        raise self._cause(errors)

    async def _read_from_any(
        self, file: FileEntry, offset: int, length: int, at_once: bool, on_head: Callable[[], object]
    ) -> AsyncGenerator[Buffer]:
        untried, errors = self._order(file), dict[Origin, WeightlineError]()
        self._try_preferred(untried[0], file, offset, length)
        while untried:
            store, began_at = untried.pop(0), time.monotonic()
            pieces = store.read(file, offset, length, at_once, on_head)
            if rivals := [each for each in untried if not self._shuns(each, file)]:
                pieces = self._race(pieces, store, rivals, file, offset, length, on_head)
            try:
                async with aclosing(pieces):
                    async for piece in pieces:
                        offset, length = offset + len(piece), length - len(piece)
                        yield piece
                self._took_s = time.monotonic() - began_at
                return
            except WeightlineError as error:
                errors[store] = self._failed(store, file, error)
        raise self._cause(errors)

    async def _race(
        self,
        pieces: AsyncGenerator[Buffer],
        store: Origin,
        rivals: list[Origin],
        file: FileEntry,
        offset: int,
        length: int,
        on_head: Callable[[], object],
    ) -> AsyncGenerator[Buffer]:
        """The store's pieces, until a rival has sent the whole range in spite of its later start."""

        async def challenge() -> tuple[Origin, Buffer]:
            await asyncio.sleep(LATE_S)
            while (leader := self._order(file)[0]) not in rivals and time.monotonic() < self._race_at:
                await asyncio.sleep(LATE_S / 3)
            self._race_at = time.monotonic() + RACE_EVERY_S
            # Every range that is left at a beaten store comes here at once, so those ask only the winner.
            in_turn, hedges = sorted(rivals, key=lambda each: each is not leader), leader not in rivals
            return await self._first_of(in_turn, file, lambda e: read_range(e, file, offset, length), hedges)

        given, challenger = 0, asyncio.create_task(challenge())
        step = asyncio.ensure_future(anext(pieces, None))
        try:
            while True:
                await asyncio.wait([step, challenger], return_when="FIRST_COMPLETED")
                if not step.done() and not challenger.exception():
                    winner, data = challenger.result()
                    if given < length / 2:
                        self._rank_above(winner, store)
                    on_head()
                    yield memoryview(data)[given:]
                    return
                if (piece := await step) is None:
                    return
                given += len(piece)
                yield piece
                step = asyncio.ensure_future(anext(pieces, None))
        finally:
            drop(step, challenger)

    def _try_preferred(self, leader: Origin, file: FileEntry, offset: int, length: int) -> None:
        """Reads a range there too, which nothing waits for."""

        async def trial() -> None:
            with suppress(TimeoutError):
                try:
                    await within(read_range(preferred, file, offset, length), max(LATE_S, 2 * self._took_s))
                    self._rank_above(preferred, leader)
                except WeightlineError as error:
                    self._failed(preferred, file, error)

        preferred = next((each for each in self._preferred if not self._shuns(each, file)), leader)
        if preferred is not leader and time.monotonic() > self._trial_at:
            self._trial_at, self._trial = time.monotonic() + RACE_EVERY_S, asyncio.create_task(trial())

    def _rank_above(self, winner: Origin, loser: Origin) -> None:
        if loser in (ranked := self._ranked) and winner in ranked[(at := ranked.index(loser)) + 1 :]:
            self._rank([*ranked[:at], winner, *(each for each in ranked[at:] if each is not winner)])

    def _rank(self, stores: list[Origin]) -> None:
        if stores != self._ranked:
            self._ranked, self._race_at, self._trial_at = stores, 0.0, time.monotonic() + RACE_EVERY_S

    def _order(self, file: FileEntry) -> list[Origin]:
        since = time.monotonic() - SHUN_S
        return sorted(self._ranked, key=lambda e: max(self._shunned.get((e, file.digest), since), since))

    def _shuns(self, store: Origin, file: FileEntry) -> bool:
        return self._shunned.get((store, file.digest), -math.inf) > time.monotonic() - SHUN_S

    def _failed(self, store: Origin, file: FileEntry, error: WeightlineError) -> WeightlineError:
        if error.reason.code is not Code.ORIGIN_CHANGED:
            self._rank(sorted(self._ranked, key=lambda each: each is store))
            return error
        now = time.monotonic()
        if len(self._shunned) % 4096 == 4095:
            self._shunned = {key: at for key, at in self._shunned.items() if at > now - SHUN_S}
        self._shunned[store, file.digest] = now
        # A mirror may rightly lack a file.
        if store is self._origin or isinstance(error, WrongBytes):
            self._on_lost(file.sha256)
        return error

    def _cause(self, errors: dict[Origin, WeightlineError]) -> WeightlineError:
        """A file is lost only if every store lacks it or has it wrong."""
        lost, origin = Code.ORIGIN_CHANGED, self._origin
        return errors[min(errors, key=lambda store: (errors[store].reason.code is lost, store is not origin))]


async def read_range(store: Origin, file: FileEntry, offset: int, length: int) -> Buffer:
    whole = [piece async for piece in store.read(file, offset, length, at_once=True)]
    return whole[0] if len(whole) == 1 else b"".join(whole)
