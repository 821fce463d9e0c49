"""Long work that other sites ask for again and again, until it is done."""

import asyncio
from collections.abc import Awaitable, Callable

from msgspec.structs import replace

from weightline.records.proofs import FRESH_S, Turn
from weightline.records.reasons import Code, WeightlineError

HOLD_S = 1.0
"""A question is kept for this long before its asker is told to wait."""
KEPT_S = 3.0
"""An outcome is given to whoever asks within this time."""


class Polled:
    """All who ask under one name share one run."""

    def __init__(self) -> None:
        self._running: dict[str, asyncio.Task[tuple[Turn, float] | WeightlineError]] = {}
        self._progress: dict[str, int] = {}

    async def answer(self, name: str, work: Callable[[Callable[[int], None]], Awaitable[Turn]]) -> Turn:
        """`work` is given a function to which it tells its progress."""
        now = asyncio.get_running_loop().time

        async def run() -> tuple[Turn, float] | WeightlineError:
            """With the time since which the files have been seen."""
            try:
                began_at = now()
                turn = await work(lambda progress: self._progress.update({name: progress}))
                return turn, max(began_at, now() - FRESH_S)
            except Exception as error:  # Nothing that the origin answers may stop the controller.
                return WeightlineError(Code.ORIGIN_UNAVAILABLE, str(error) or repr(error))
            finally:
                self._progress.pop(name, None)
                asyncio.get_running_loop().call_later(KEPT_S, self._running.pop, name)

        if name not in self._running:
            self._running[name] = asyncio.create_task(run())
        running = self._running[name]
        if not (await asyncio.wait([running], timeout=HOLD_S))[0]:
            return Turn(wait=True, progress=self._progress.get(name, 0))
        if isinstance(outcome := running.result(), WeightlineError):
            raise outcome
        turn, seen_at = outcome
        return replace(turn, age_s=now() - seen_at)
