"""Waiting for a limited time."""

import asyncio
from collections.abc import Awaitable
from contextvars import ContextVar
from typing import TypeVar

T = TypeVar("T")

CALL_ENDS_AT: ContextVar[float] = ContextVar("call_ends_at", default=0.0)
"""The deadline of the API call in progress, by the event loop's clock."""
_TO_ANSWER_S = 0.3


def time_left(most_s: float) -> float:
    """For a wait whose own error says more than that of the call's deadline would, and so must come first."""
    left_s = CALL_ENDS_AT.get() - asyncio.get_running_loop().time()
    return min(most_s, max(0.0, left_s - _TO_ANSWER_S)) if left_s > 0 else most_s


async def within(awaited: Awaitable[T], seconds: float) -> T:
    """Raises TimeoutError. Python 3.11's `wait_for` drops a cancellation that arrives with the result."""
    async with asyncio.timeout(seconds):
        return await awaited
