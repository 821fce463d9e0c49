"""A mirror that refuses its voucher or hangs stops neither the other stores' nor the origin's sweep."""

import asyncio
from itertools import count
from unittest.mock import AsyncMock, Mock

import pytest

from weightline.controller import sweeping
from weightline.records.levels import LEVEL
from weightline.records.reasons import Code, WeightlineError


@pytest.mark.parametrize("hangs", [False, True])
async def test_one_bad_mirror_holds_up_nothing(monkeypatch, hangs):
    origin, bad, good = stores = [Mock() for _ in range(3)]
    core = Mock(origin=origin, now=count(0, sweeping.DAY_S).__next__, monotonic=lambda: 0.0)
    core.catalog.recovering = core.recovery.is_drill = core.names.is_guest = False
    core.catalog.format, core.stores.every, core.upkeep.is_away = LEVEL, stores, lambda _: False
    vouched, swept = asyncio.Event(), asyncio.Event()

    async def vouch(_, store):
        if store is bad:
            await (asyncio.Future() if hangs else asyncio.sleep(0))
            raise WeightlineError(Code.ORIGIN_UNAVAILABLE, "the disk is full")
        if store is good:
            vouched.set()

    monkeypatch.setattr(sweeping, "TICK_S", 0.0)
    monkeypatch.setattr(sweeping, "_vouch_for_index", vouch)
    monkeypatch.setattr(sweeping, "_seal_notes", AsyncMock())
    monkeypatch.setattr(sweeping, "sweep", AsyncMock(side_effect=lambda _: swept.set()))
    running = asyncio.create_task(sweeping.keep_sweeping(core))
    async with asyncio.timeout(30):
        await asyncio.gather(vouched.wait(), swept.wait())
    running.cancel()
