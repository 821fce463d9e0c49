"""Reading records from all stores, and writing them to all. One that fails or hangs holds up no other."""

import asyncio
import logging
from collections.abc import Awaitable, Callable, Mapping, Sequence
from functools import partial
from typing import TypeVar

from weightline.origin.errors import Gone
from weightline.origin.store import Origin
from weightline.origin.stores import MirrorStore
from weightline.origin.tasks import drop
from weightline.records.reasons import Code, WeightlineError

T = TypeVar("T")
Failures = dict[Origin, WeightlineError]

log = logging.getLogger(__name__)


def name_of(store: Origin) -> str:
    return f"mirror {store.record.name}" if isinstance(store, MirrorStore) else "the origin"


async def outcome_of(store: Origin, work: Awaitable[T], limit_s: float | None = None) -> T | WeightlineError:
    """Every way in which a store can fail is returned as an error."""
    try:
        async with asyncio.timeout(limit_s):
            return await work
    except WeightlineError as error:
        return error
    except (Gone, TimeoutError) as error:
        problem = "answers 404" if isinstance(error, Gone) else "does not answer"
        return WeightlineError(Code.ORIGIN_UNAVAILABLE, f"{store.bucket.access.url} {problem}")


async def ask_each(
    stores: Sequence[Origin], ask: Callable[[Origin], Awaitable[T]], limit_s: float | None = None
) -> tuple[dict[Origin, T], Failures]:
    """The answers and the failures, both in the order of `stores`."""
    outcomes = await asyncio.gather(*(outcome_of(each, ask(each), limit_s) for each in stores))
    pairs = list(zip(stores, outcomes, strict=True))
    answers = {store: each for store, each in pairs if not isinstance(each, WeightlineError)}
    return answers, {store: each for store, each in pairs if isinstance(each, WeightlineError)}


class StoreTasks:
    """Gives each store a task of its own, which goes on for as long as that store needs."""

    def __init__(self) -> None:
        self.problems: dict[str, str] = {}
        """By a store's id: why its last task failed."""
        self._tasks: dict[Origin, asyncio.Task[object]] = {}

    async def run(self, work: Mapping[Origin, Callable[[], Awaitable[object]]], wait_s: float) -> None:
        """A store that is still busy gets no more. It returns once all are done, or after `wait_s`."""
        begun = {
            store: asyncio.create_task(outcome_of(store, each()))
            for store, each in work.items()
            if store not in self._tasks
        }
        self._tasks |= begun
        for store, task in begun.items():
            task.add_done_callback(partial(self._ended, store))
        if begun:
            await asyncio.wait(begun.values(), timeout=wait_s)

    def close(self) -> None:
        drop(*self._tasks.values())

    def _ended(self, store: Origin, task: asyncio.Task[object]) -> None:
        del self._tasks[store]
        outcome = None if task.cancelled() else task.exception() or task.result()
        if isinstance(outcome, Exception) and not isinstance(outcome, WeightlineError):
            log.error("a task for %s failed", name_of(store), exc_info=outcome)
        self.problems[store.id] = (str(outcome) or repr(outcome)) if isinstance(outcome, Exception) else ""
