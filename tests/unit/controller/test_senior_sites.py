"""A site relies on another's custodians only once one of them has read its copy."""

from unittest.mock import AsyncMock, MagicMock

import pytest

from tests.support.policy.scheduling import manifest
from weightline.controller.sessions import senior_sites
from weightline.protocol.messages import Proving, ProvingTurn
from weightline.records.proofs import Turn
from weightline.records.sites import Site
from weightline.records.versions import Version


@pytest.mark.parametrize("is_sound", [True, False])
async def test_three_custodians_do_not_stand_in_for_that_read(monkeypatch, is_sound):
    async def ask(site, call, *_):
        return 3 if call is senior_sites.COUNT else Turn(counts_s=0.0 if is_sound else None)

    sites, answers = MagicMock(me=Site("b"), ask=ask), list[ProvingTurn]()
    sites.home.known = {"a": Site("a")}
    sites.home.catalog.state.holdable.return_value = Version("m:1", manifest("m:1"), 1, 0.0)
    monkeypatch.setattr(senior_sites, "nearest_trusted", lambda _: ["a"])
    monkeypatch.setattr(senior_sites, "seniors", lambda asker, copy, trusted: trusted)
    await senior_sites.SeniorSites(sites, MagicMock(), AsyncMock()).answer(
        "m0", Proving(0, "m:1", by="reading"), answers.append
    )
    assert [each.turn.counts_s is not None for each in answers] == [is_sound]
