"""Work that many changes ask for, and that is done once for all of them."""

import asyncio
from collections.abc import Awaitable, Callable
from contextlib import suppress


class Chore:
    """It rests between turns, unless somebody waits for the next."""

    def __init__(self, rest_s: float, retry_s: float = 0.0) -> None:
        self._rest_s, self._retry_s = rest_s, retry_s
        self._due, self._awaited, self._next_turn = asyncio.Event(), asyncio.Event(), asyncio.Event()
        self._is_done = False

    def request(self) -> None:
        self._due.set()

    async def turn(self) -> bool:
        """Returns at the end of a turn that began after the call, and says whether that succeeded."""
        self._due.set()
        self._awaited.set()
        await self._next_turn.wait()
        return self._is_done

    async def repeat(self, work: Callable[[], Awaitable[bool]]) -> None:
        """If `work` returns False it is tried again, and at once if it is requested."""
        while await self._due.wait():
            self._due.clear()
            self._awaited.clear()
            this_turn, self._next_turn = self._next_turn, asyncio.Event()
            self._is_done = is_done = await work()
            this_turn.set()
            with suppress(TimeoutError):
                async with asyncio.timeout(self._rest_s if is_done else self._retry_s):
                    await (self._awaited if is_done else self._due).wait()
            if not is_done:
                self._due.set()
