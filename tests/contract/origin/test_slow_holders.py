"""A holder whose disk is slow vouches all the same, if nothing else can confirm a copy."""

import asyncio
from unittest.mock import AsyncMock

import pytest

from tests.support.origin.audits import WEIGHTS, Fleet
from weightline.controller.sessions import holders
from weightline.origin.proof import Prover
from weightline.protocol.messages import Answer
from weightline.records.reasons import Code, WeightlineError

LOOKS = 20


class SlowFleet(Fleet):
    """A holder gets further at each look. After `LOOKS` of them it answers, or hangs."""

    looks = 0

    async def _ask(self, name: str, question) -> Answer:
        until = self.looks + LOOKS
        while self.looks < until:
            await asyncio.sleep(0)
        return await super()._ask(name, question)

    def look(self, name: str) -> int:
        self.looks += 1
        return min(self.looks, LOOKS) if self.conditions[name] == "hung" else self.looks


@pytest.fixture
async def fleet(origin, tmp_path, monkeypatch):
    monkeypatch.setattr("weightline.controller.departures.WAIT_S", 60.0)
    monkeypatch.setattr(holders, "PATIENCE_S", 0.05)
    monkeypatch.setattr(holders, "ASK_NEXT_S", 0.01)
    fleet = SlowFleet(origin.writer(), tmp_path)
    await fleet.publish("m:1", w=WEIGHTS)
    fleet.add("m0", "m:1", condition="draining")
    monkeypatch.setattr(fleet.holders, "_read_so_far", fleet.look)
    return fleet


@pytest.mark.parametrize(("condition", "holder"), [("sound", "m1"), ("hung", None)])
async def test_a_search_waits_for_as_long_as_the_holder_gets_further(fleet, condition, holder):
    fleet.add("m1", "m:1", condition=condition)
    assert await asyncio.wait_for(fleet.holders.find(fleet.cache.version("m:1"), ["m0"], "m0"), 30) == holder


async def test_a_drain_waits_for_it_only_once_the_origin_has_failed(fleet, monkeypatch):
    fleet.add("m1", "m:1")
    assert await fleet.departures.confirm(["m0"]) == ()

    away = WeightlineError(Code.ORIGIN_UNAVAILABLE, "it is away")
    monkeypatch.setattr(Prover, "look", AsyncMock(side_effect=away))
    assert "it is away" in (await fleet.refusal("m0")).message
    assert await fleet.departures.confirm(["m0"]) == ("m1",)
