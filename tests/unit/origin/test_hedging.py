"""Repeating late requests, and sharing calls."""

import asyncio
from contextlib import closing

import pytest

from tests.support.simulation.clockwork import FakeTimeLoop
from weightline.origin.hedging import EXTRA_SHARE, FIRST_CREDIT_BYTES, LEAST_BYTES, Hedger
from weightline.origin.tasks import SharedCalls


async def test_the_repeat_of_a_late_request_wins_and_the_first_is_cancelled():
    never, replies = asyncio.Future(), []

    async def request():
        replies.append(len(replies))
        return await never if len(replies) == 1 else "repeat"

    assert await Hedger(1, 0.01, 0.01).first(request) == "repeat"
    await asyncio.sleep(0)
    assert never.cancelled()


async def test_an_origin_that_is_slow_for_everybody_gets_few_repeats():
    hedger, asked = Hedger(1, 0.001, 0.001), []

    async def request():
        asked.append(None)
        await asyncio.sleep(0.05)

    await asyncio.gather(*(hedger.first(request) for _ in range(100)))
    assert 100 < len(asked) <= 100 * (1 + EXTRA_SHARE) + FIRST_CREDIT_BYTES / LEAST_BYTES
    assert hedger.usual_s > 0.04


def test_repeats_that_lose_stop_as_on_a_link_whose_queue_makes_answers_late():
    """On a fake clock, since a real pause of 0.1 s lets the answers come before their repeats are sent."""
    hedger = Hedger(0, 0.1, 0.1)

    async def ask():
        attempts = iter([0.2, 60, 60])
        await hedger.first(lambda: asyncio.sleep(next(attempts)), 2**20)

    async def ask_many(count):
        await asyncio.gather(*(ask() for _ in range(count)))

    with closing(FakeTimeLoop()) as loop:
        loop.run_until_complete(ask_many(300))
        repeated_at_first = hedger.repeated_bytes
        loop.run_until_complete(ask_many(100))
    assert 0 < repeated_at_first == hedger.repeated_bytes


async def test_small_requests_earn_no_repeat_of_a_large_one():
    hedger, asked = Hedger(1, 0.001, 0.001), []

    async def request():
        asked.append(None)
        await asyncio.sleep(0.05)

    for _ in range(100):
        await hedger.first(lambda: asyncio.sleep(0))
    await hedger.first(request, 8 * 2**20)
    assert len(asked) == 1


async def test_the_first_range_of_a_large_object_can_be_repeated():
    attempts = iter([asyncio.Future(), asyncio.sleep(0, "repeat")])
    first = Hedger(1, 0.001, 0.001).first(lambda: next(attempts), 8 * 2**20, object_bytes=2**30)
    assert await asyncio.wait_for(first, 30) == "repeat"


async def test_a_shared_call_outlives_one_caller_but_not_the_last():
    calls = []

    async def call(key):
        calls.append(asyncio.Future())
        return await calls[-1]

    shared = SharedCalls(call)
    first, second = (asyncio.create_task(shared("a")) for _ in range(2))
    await asyncio.sleep(0.01)
    first.cancel()
    await asyncio.sleep(0.01)
    calls[0].set_result("found")
    assert await second == "found" and len(calls) == 1
    with pytest.raises(TimeoutError):
        await asyncio.wait_for(shared("a"), 0.05)
    await asyncio.sleep(0.01)
    assert calls[1].cancelled()
