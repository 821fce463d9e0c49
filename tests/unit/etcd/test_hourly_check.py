"""The check of every value that each replica makes now and then."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from weightline.etcd.client import UnavailableError
from weightline.etcd.supervisor import upkeep


async def test_a_check_that_was_interrupted_is_made_again_at_the_next_turn(monkeypatch):
    host, checks = SimpleNamespace(now=0.0), []

    async def sleep(seconds: float) -> None:
        host.now += seconds
        if host.now > 7_000:
            raise asyncio.CancelledError

    async def checked_pairs(_):
        checks.append(host.now)
        yield []
        if len(checks) == 1:
            raise UnavailableError("no answer in time")

    monkeypatch.setattr(upkeep, "monotonic", lambda: host.now)
    monkeypatch.setattr(upkeep, "asyncio", SimpleNamespace(sleep=sleep))
    etcd = SimpleNamespace(checked_pairs=checked_pairs, status=AsyncMock(side_effect=UnavailableError("")))
    with pytest.raises(asyncio.CancelledError):
        await upkeep.keep_up(etcd, upkeep.Limits(), lambda: None, list)
    assert checks == [3_610, 3_620]
