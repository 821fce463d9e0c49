"""Doing many requests at once, but not all at once."""

import asyncio
from collections.abc import Awaitable, Callable, Iterable
from typing import TypeVar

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
