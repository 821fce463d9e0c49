"""A stand-in for etcd with its guarantees and no more: calls are late, lost, or land after timing out."""

import asyncio
import contextvars
from collections.abc import Callable, Sequence

from tests.support.simulation.clockwork import Process
from tests.support.simulation.network import RETRY_S, Network
from weightline.catalog.catalog import Catalog
from weightline.etcd.client import UnavailableError
from weightline.records.catalog import Change, Deletion, Fence, Record


class Consensus:
    def __init__(self, network: Network, on_commit: Callable[[Sequence[Change]], None]) -> None:
        self.network = network
        self.has_quorum = True
        self.is_flaky = True
        self.fence: Fence | None = None
        self.log: list[tuple[Fence, Sequence[Change]]] = []
        self.records: dict[type, dict[str, Record]] = {}
        self.followers: list[asyncio.Event] = []
        self._on_commit = on_commit

    def transact(self, expected: Fence | None, new: Fence, changes: Sequence[Change]) -> int | None:
        if self.fence != expected:
            return None
        keys = [
            (change.kind if isinstance(change, Deletion) else type(change), change.name) for change in changes
        ]
        assert len(keys) == len(set(keys)), "etcd refuses a transaction that names a key twice"
        for (kind, name), change in zip(keys, changes, strict=True):
            table = self.records.setdefault(kind, {})
            table[name] = change
            if isinstance(change, Deletion):
                del table[name]
        self.fence = new
        self.log.append((new, changes))
        self._on_commit(changes)
        for follower in self.followers:
            follower.set()
        return len(self.log)


class FakeCatalog(Catalog):
    """The real image, fed from `Consensus`."""

    def __init__(self, consensus: Consensus, replica: object, process: Process) -> None:
        super().__init__(replica)
        self._consensus = consensus
        self._process = process

    async def run(self) -> None:
        consensus, news = self._consensus, asyncio.Event()
        consensus.followers.append(news)
        self.revision = await self._latest()
        self.generation, self.fence = 1, consensus.log[self.revision - 1][0] if self.revision else None
        changes = [change for _, batch in consensus.log[: self.revision] for change in batch]
        saved = {(getattr(change, "kind", type(change)), change.name): change for change in changes}
        self.loaded = True
        self._announce([record for (kind, _), record in saved.items() if kind in self.state.tables])
        while await news.wait():
            news.clear()
            await self._reach_quorum()
            while self.revision < len(consensus.log):
                self._advance(self.revision + 1, *consensus.log[self.revision])

    async def barrier(self, timeout_s: float = 1.0) -> None:
        await self.reach(await self._within(timeout_s, self._latest()), timeout_s)

    async def commit(self, expected, new, changes, timeout_s=1.0) -> int | None:
        consensus, rng, loop = self._consensus, self._consensus.network.rng, asyncio.get_running_loop()
        reply: asyncio.Future[int | None] = loop.create_future()

        def land() -> None:
            revision = consensus.transact(expected, new, changes)
            if not reply.done() and not (consensus.is_flaky and rng.random() < 0.005):
                reply.set_result(revision)

        async def propose() -> int | None:
            await self._reach_quorum()
            late = consensus.is_flaky and rng.random() < 0.005
            loop.call_later(rng.uniform(0.5, 5) if late else 0.002, land, context=contextvars.Context())
            return await reply

        if revision := await self._within(timeout_s, propose()):
            self._advance(revision, new, changes)
        return revision

    async def read(self, kind, names, *, revision=0) -> dict:
        await asyncio.sleep(self._consensus.network.delay_s())
        table = self._consensus.records.get(kind, {})
        return {name: table[name] for name in names if name in table}

    async def scan(self, kind, after, limit, *, prefix="", revision=0) -> list:
        table = self._consensus.records.get(kind, {})
        return [table[name] for name in sorted(table) if name.startswith(prefix) and name > (after or "")][
            :limit
        ]

    async def _latest(self) -> int:
        await self._reach_quorum()
        return len(self._consensus.log)

    async def _reach_quorum(self) -> None:
        await asyncio.sleep(self._consensus.network.delay_s())
        process, severed = self._process, self._consensus.network.severed
        while not (self._consensus.has_quorum and process.can_send and process.can_receive) or (
            (process.node, "catalog") in severed
        ):
            await asyncio.sleep(RETRY_S)

    async def _within(self, timeout_s: float, call):
        try:
            async with asyncio.timeout(timeout_s):
                return await call
        except TimeoutError:
            raise UnavailableError("no quorum answers") from None
