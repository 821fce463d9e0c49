"""For the readers of formats, which block on a thread while the event loop reads their source."""

import asyncio
from collections.abc import Coroutine
from concurrent.futures import Future
from typing import Any, Self, TypeVar

T = TypeVar("T")


class LoopCaller:
    """Make it on the loop. Leaving it cancels the call that is under way, and any later one."""

    def __init__(self) -> None:
        self._loop = asyncio.get_running_loop()
        self._stopped: Future[None] = Future()
        self._latest: Future[Any]

    def wait_for(self, work: Coroutine[None, None, T]) -> T:
        self._latest = call = asyncio.run_coroutine_threadsafe(work, self._loop)
        # A callback that named `call` would keep every result in memory.
        self._stopped.add_done_callback(lambda _: self._latest.cancel())
        return call.result()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self._stopped.cancel()
