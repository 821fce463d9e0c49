"""Waiting for a limited time."""

import asyncio
from collections.abc import Awaitable
from typing import TypeVar

T = TypeVar("T")


async def within(awaited: Awaitable[T], seconds: float) -> T:
    """Raises TimeoutError. Python 3.11's `wait_for` drops a cancellation that arrives with the result."""
    async with asyncio.timeout(seconds):
        return await awaited
