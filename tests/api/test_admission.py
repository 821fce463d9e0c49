"""Sharing an overloaded controller among its callers."""

import asyncio
from contextlib import ExitStack

from weightline.controller.api.admission import REFUSALS_A_TURN, Places, Turnstile


def test_flooding_callers_share_alike_and_leave_room_for_a_newcomer():
    places, held = Places(120), dict.fromkeys("abc", 0)
    with ExitStack() as calls:
        for caller in "abc" * 200:
            if places.has_room_for(caller):
                calls.enter_context(places.held_by(caller))
                held[caller] += 1
        assert held == dict.fromkeys("abc", 30)
        assert places.has_room_for("newcomer")
    assert places.taken == 0 and places.has_room_for("a")


async def test_refusals_pass_in_order_a_few_in_each_turn_also_when_callers_hang_up():
    turnstile, passed = Turnstile(), []

    async def refuse(number: int) -> None:
        await turnstile.pass_through()
        passed.append(number)

    refusals = [asyncio.create_task(refuse(number)) for number in range(5 * REFUSALS_A_TURN)]
    await asyncio.sleep(0)
    refusals.pop().cancel()
    seen = 0
    while seen < len(refusals):
        assert len(passed) - seen <= REFUSALS_A_TURN
        seen = len(passed)
        await asyncio.sleep(0)
    assert passed == list(range(len(refusals)))
