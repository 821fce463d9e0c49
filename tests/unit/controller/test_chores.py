"""A chore rests between turns, but never keeps a caller or a new request waiting for that."""

import asyncio

import pytest

from weightline.controller.chores import Chore

LONG_S = 3600.0


@pytest.mark.parametrize("succeeds", [True, False])
async def test_a_caller_gets_a_turn_that_began_after_its_call(succeeds: bool) -> None:
    chore, begun, may_end = Chore(LONG_S, LONG_S), asyncio.Queue[None](), asyncio.Queue[None]()

    async def work() -> bool:
        begun.put_nowait(None)
        await may_end.get()
        return succeeds

    running = asyncio.create_task(chore.repeat(work))
    async with asyncio.timeout(30):
        chore.request()
        await begun.get()
        callers = asyncio.gather(chore.turn(), chore.turn())
        await asyncio.sleep(0)
        may_end.put_nowait(None)
        await begun.get()
        assert not callers.done()
        may_end.put_nowait(None)
        await callers
        if not succeeds:
            chore.request()
            await begun.get()
    running.cancel()
