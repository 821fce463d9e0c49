"""Shares costly results between callers, so that open consoles take a bounded part of a controller's time."""

import asyncio
import time
from collections.abc import Callable, Coroutine, Hashable
from typing import Any, TypeVar

Result = TypeVar("Result")

REUSE_FACTOR = 20
MOST_RESULTS = 64


class SharedResults:
    """Reuses a result for 20 times as long as it took. A cheap result is thus always fresh."""

    def __init__(self) -> None:
        self._tasks: dict[Hashable, asyncio.Task[Any]] = {}

    async def get(
        self, key: Hashable, compute: Callable[[], Coroutine[Any, Any, Result]], max_age_s: float
    ) -> Result:
        if (task := self._tasks.get(key)) is None:
            if len(self._tasks) >= MOST_RESULTS:
                return await compute()
            began = time.monotonic()

            def expire(done: asyncio.Task[Any]) -> None:
                failed = done.cancelled() or done.exception()
                reuse_s = 0 if failed else min(max_age_s, REUSE_FACTOR * (time.monotonic() - began))
                done.get_loop().call_later(reuse_s, self._tasks.pop, key)

            task = self._tasks[key] = asyncio.create_task(compute())
            task.add_done_callback(expire)
        # The work goes on if this caller gives up, so that a retry finds it done.
        result: Result = await asyncio.shield(task)
        return result
