"""An event loop on a fake clock, whose callbacks belong to processes that can be paused and killed."""

import asyncio
import contextvars
from collections import deque
from collections.abc import Callable, Coroutine
from dataclasses import dataclass, field
from types import SimpleNamespace
from typing import Any

PROCESS: contextvars.ContextVar["Process | None"] = contextvars.ContextVar("process", default=None)


@dataclass(eq=False)
class Process:
    """One run of a node. It also serves as that node's partition switch."""

    node: str
    credential: str = ""
    """In its certificate. By default that is its name."""
    site: str = ""
    trust: Any = None
    """A controller's, with which it checks callers from other sites."""
    dead: bool = False
    paused: bool = False
    can_send: bool = True
    can_receive: bool = True
    deferred: list[asyncio.Handle] = field(default_factory=list)

    def __post_init__(self) -> None:
        self.context = contextvars.Context()
        self.context.run(PROCESS.set, self)

    def spawn(self, work: Coroutine) -> asyncio.Task:
        return asyncio.get_running_loop().create_task(work, context=self.context.copy())

    def call_soon(self, callback: Callable, *args: object) -> None:
        asyncio.get_running_loop().call_soon(callback, *args, context=self.context)

    def resume(self) -> None:
        self.paused = False
        asyncio.get_running_loop()._ready.extend(self.deferred)
        self.deferred.clear()


class _ReadyQueue(deque):
    """Sets aside what belongs to a process that is not running."""

    def popleft(self) -> asyncio.Handle:
        handle = super().popleft()
        process = handle._context.get(PROCESS)
        if not (process and (process.paused or process.dead)):
            return handle
        process.deferred.append(handle)
        return SimpleNamespace(_cancelled=True)


class FakeTimeLoop(asyncio.BaseEventLoop):
    def __init__(self) -> None:
        super().__init__()
        self._now = 0.0
        self._selector = self
        self._ready = _ReadyQueue()
        self._clock_resolution = 1e-7

    def time(self) -> float:
        return self._now

    def select(self, timeout: float) -> list:
        self._now += timeout
        return []

    def run_in_executor(self, executor: object, func: Callable, *args: object) -> asyncio.Future:
        """Without a thread, whose timing no seed could repeat."""

        async def call() -> object:
            return func(*args)

        return self.create_task(call())

    def _process_events(self, events: list) -> None:
        pass

    def _write_to_self(self) -> None:
        pass
