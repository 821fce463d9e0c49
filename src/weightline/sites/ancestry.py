"""A site that has skipped releases imports those too, since their deltas lead on from what it holds."""

import asyncio
from collections.abc import Awaitable, Callable

from weightline.policy.lineage import MOST_HOPS
from weightline.policy.state import CatalogState
from weightline.records.names import model_of


class Ancestry:
    def __init__(
        self, state: Callable[[], CatalogState], make_known: Callable[[str], Awaitable[object]]
    ) -> None:
        self._state = state
        self._make_known = make_known
        self._tracing: set[asyncio.Task[None]] = set()

    async def trace(self, versions: list[str], patience_s: float) -> None:
        """For versions that have just been imported. It goes on beyond the caller's patience."""
        tasks = [asyncio.create_task(self._trace(name)) for name in versions if self._is_worth_it(name)]
        for task in tasks:
            self._tracing.add(task)
            task.add_done_callback(self._tracing.discard)
        if tasks:
            await asyncio.wait(tasks, timeout=max(patience_s, 0))

    async def _trace(self, name: str) -> None:
        for _ in range(MOST_HOPS - 1):
            if not (name := self._unknown_base(name)):
                return
            await self._make_known(name)

    def _is_worth_it(self, name: str) -> bool:
        base, holders = self._unknown_base(name), self._state().holders
        return bool(base) and any(on and model_of(held) == model_of(base) for held, on in holders.items())

    def _unknown_base(self, name: str) -> str:
        known = self._state().versions
        delta = (
            known[name].delta if name in known and not (known[name].purged or known[name].barred) else None
        )
        return delta.base if delta and delta.base not in known else ""
