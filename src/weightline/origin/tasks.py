"""Doing many requests at once, but not all at once."""

import asyncio
from collections import Counter
from collections.abc import Awaitable, Callable, Iterable
from typing import Any, Generic, TypeVar

T = TypeVar("T")
R = TypeVar("R")


async def in_parallel(work: Callable[[T], Awaitable[R]], items: Iterable[T], width: int = 32) -> list[R]:
    """The results in the order of `items`. The first failure cancels the rest and is raised as it is."""
    waiting = list(enumerate(items))[::-1]
    results: dict[int, R] = {}

    async def lane() -> None:
        while waiting:
            index, item = waiting.pop()
            results[index] = await work(item)

    await together(*(lane() for _ in range(min(width, len(waiting)))))
    return [results[index] for index in range(len(results))]


async def together(*work: Awaitable[object]) -> None:
    """Like a TaskGroup, but raises the first failure bare."""
    tasks = [asyncio.ensure_future(one) for one in work]
    try:
        # Not gather, whose cancellation would reach each task twice and so cut short its clean-up.
        if tasks:
            done, _ = await asyncio.wait(tasks, return_when=asyncio.FIRST_EXCEPTION)
            for task in done:
                task.result()
    finally:
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)


def drop(*tasks: "asyncio.Future[Any]") -> None:
    for task in tasks:
        task.cancel()
        task.add_done_callback(lambda ended: ended.cancelled() or ended.exception())


class SharedCalls(Generic[T, R]):
    """Callers that want the same thing at the same time, on the same event loop, wait for one call."""

    def __init__(self, call: Callable[[T], Awaitable[R]]) -> None:
        self._call = call
        self._running: dict[tuple[asyncio.AbstractEventLoop, T], asyncio.Future[R]] = {}
        self._waiting: Counter[asyncio.Future[R]] = Counter()

    async def __call__(self, wanted: T) -> R:
        key = asyncio.get_running_loop(), wanted
        if key not in self._running or self._running[key].done():
            self._running[key] = asyncio.ensure_future(self._call(wanted))
        running = self._running[key]
        self._waiting[running] += 1
        try:
            return await asyncio.shield(running)
        finally:
            self._waiting[running] -= 1
            if not self._waiting[running]:
                del self._waiting[running]
                running.cancel()
                if self._running.get(key) is running:
                    del self._running[key]


class NextCall(Generic[R]):
    """Each caller gets a call that began after it asked. Those who come during one call share the next."""

    def __init__(self, call: Callable[[], Awaitable[R]]) -> None:
        self._call = call
        self._turn = asyncio.Lock()
        self._next: asyncio.Future[R] | None = None

    async def __call__(self) -> R:
        if self._next is None:
            self._next = asyncio.ensure_future(self._take_turn())
            self._next.add_done_callback(lambda done: done.cancelled() or done.exception())
        return await asyncio.shield(self._next)

    async def _take_turn(self) -> R:
        async with self._turn:
            self._next = None
            return await self._call()
