"""Threads that end soon after their work. If the system has none to give, the work waits."""

import asyncio
import logging
import threading
from collections import deque
from collections.abc import Callable, Collection, Iterable, Iterator
from concurrent.futures import Future
from contextlib import suppress
from functools import partial
from operator import length_hint
from queue import Empty, SimpleQueue
from typing import Any, TypeVar
from weakref import WeakKeyDictionary

log = logging.getLogger(__name__)

RETRY_S = 0.2
LINGER_S = 0.25
"""How long a thread waits for more work of its kind. Starting one stops the event loop until it runs."""
BRIEF_FILES, BRIEF_BYTES = 8, 4 * 1024 * 1024
BATCH_JOBS = 32
PATIENCE_S, PATIENCE_S_A_JOB = 0.05, 0.01
"""How long a batch may take before the jobs that it has not begun get threads of their own."""

T = TypeVar("T")
_Job = tuple[Future[Any], Callable[[], object]]
_Inbox = SimpleQueue[_Job]
_idle: WeakKeyDictionary[asyncio.AbstractEventLoop, dict[str, list[_Inbox]]] = WeakKeyDictionary()
_last_batch: WeakKeyDictionary[asyncio.AbstractEventLoop, "_Batch"] = WeakKeyDictionary()


def try_to_start(name: str, work: Callable[[], object]) -> bool:
    try:
        threading.Thread(target=work, name=name, daemon=True).start()
    except RuntimeError:
        return False
    return True


async def start(name: str, work: Callable[[], object]) -> None:
    if not try_to_start(name, work):
        log.warning("waiting for a %s thread; raise kernel.pid_max or this service's limit on tasks", name)
        await asyncio.sleep(RETRY_S)
        while not try_to_start(name, work):
            await asyncio.sleep(RETRY_S)


async def in_thread(name: str, work: Callable[..., T], *arguments: object) -> T:
    """Runs `work` on a thread and returns its result. Cancelling it does not stop work that has begun.

    It never queues behind other work. Later work of that name may get the same thread.
    """
    outcome: Future[T] = Future()
    idle = _idle.setdefault(asyncio.get_running_loop(), {}).setdefault(name, [])
    try:
        inbox = idle.pop()
    except IndexError:
        inbox = SimpleQueue()
        inbox.put((outcome, partial(work, *arguments)))
        await start(name, partial(_serve, inbox, idle))
    else:
        inbox.put((outcome, partial(work, *arguments)))
    return await asyncio.wrap_future(outcome)


async def on_files(sizes: Collection[int], name: str, work: Callable[..., T], *arguments: object) -> T:
    """`in_thread` for work on files of these sizes. If they are few and small, it joins a batch.

    Such work is mostly short system calls, and threads side by side would hand the interpreter lock to
    another core at each. A batch that is slow or hangs holds its jobs up only for a moment.
    """
    if len(sizes) <= BRIEF_FILES and sum(sizes) <= BRIEF_BYTES:
        loop, outcome = asyncio.get_running_loop(), Future[T]()
        if (batch := _last_batch.get(loop)) is None or batch.has_begun or len(batch.jobs) >= BATCH_JOBS:
            batch = _last_batch[loop] = _Batch(batch.task if batch else None)
        batch.jobs.append((outcome, partial(work, *arguments)))
        try:
            await asyncio.shield(batch.task)
        finally:
            is_taken_back = outcome.cancel()
        if not is_taken_back:
            return outcome.result() if outcome.done() else await asyncio.wrap_future(outcome)
    return await in_thread(name, work, *arguments)


class _Batch:
    """Jobs that one thread does in a row, once the batch before has ended or overrun its time."""

    def __init__(self, earlier: asyncio.Task[None] | None) -> None:
        self.jobs: deque[_Job] = deque()
        self.has_begun = False
        self.task = asyncio.create_task(self._run(earlier))

    async def _run(self, earlier: asyncio.Task[None] | None) -> None:
        try:
            if earlier:
                await asyncio.shield(earlier)
            self.has_begun = True
            with suppress(TimeoutError):
                async with asyncio.timeout(PATIENCE_S + PATIENCE_S_A_JOB * len(self.jobs)):
                    await in_thread("batch", self._work)
        finally:
            if _last_batch.get(loop := asyncio.get_running_loop()) is self:
                del _last_batch[loop]

    def _work(self) -> None:
        while self.jobs:
            _settle(*self.jobs.popleft())


async def poll(name: str, every_s: float, look: Callable[[], object]) -> None:
    """Returns once a blocking `look` is true. One thread does them all, which keeps an idle node quiet."""
    ended = threading.Event()

    def work() -> None:
        while not ended.wait(every_s) and not look():
            pass

    try:
        await in_thread(name, work)
    finally:
        ended.set()


def _serve(inbox: _Inbox, idle: list[_Inbox]) -> None:
    """Whoever takes the inbox off the list decides whether the thread goes on."""
    while True:
        try:
            job = inbox.get(timeout=LINGER_S)
        except Empty:
            try:
                return idle.remove(inbox)
            except ValueError:
                continue
        _settle(*job)
        # It may refer to open files.
        del job
        idle.append(inbox)


def _settle(outcome: Future[T], work: Callable[[], T]) -> None:
    if outcome.set_running_or_notify_cancel():
        try:
            outcome.set_result(work())
        except BaseException as error:
            outcome.set_exception(error)


class WorkerPool:
    """A fixed number of helper threads, for all the blocking jobs of one kind together."""

    def __init__(self, name: str, size: int) -> None:
        self._name = name
        self._free = threading.Semaphore(size)

    def share(self, work: Callable[[Iterator[T]], object], items: Iterable[T], threads: int) -> None:
        """Runs `work` here and in up to `threads - 1` helpers, which all draw on the same items.

        The caller needs no helper to finish, and takes them on as they come free.
        """
        queue = iter(list(items))
        helpers: list[Future[object]] = []

        def recruiting() -> Iterator[T]:
            for item in queue:
                while len(helpers) < threads - 1 and length_hint(queue):
                    if not (helper := self._recruit(partial(work, queue))):
                        break
                    helpers.append(helper)
                yield item

        try:
            work(recruiting())
        finally:
            failures = [failure for helper in helpers if (failure := helper.exception())]
        if failures:
            raise failures[0]

    def _recruit(self, work: Callable[[], object]) -> Future[object] | None:
        if not self._free.acquire(blocking=False):
            return None
        outcome: Future[object] = Future()
        outcome.add_done_callback(lambda _: self._free.release())
        if try_to_start(self._name, partial(_settle, outcome, work)):
            return outcome
        self._free.release()
        return None
