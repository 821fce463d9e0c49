"""A bucket that is slow or fails holds up no check of the versions that lie elsewhere."""

import asyncio
import time
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from tests.support.agent.fake_agent import manifest_of
from weightline.controller.api.versions import _verify_origin
from weightline.controller.leader.audit import Audit
from weightline.origin.proof import Prover
from weightline.policy.scheduler.cache import SchedulerCache
from weightline.records.reasons import Code, WeightlineError
from weightline.records.versions import Damage, Version
from weightline.records.views import VerifyBody

FAR, NEAR = (manifest_of(f"{name}:1", **{name: 10**9}) for name in ("far", "near"))


async def test_a_proof_waits_for_no_read_of_another_bucket():
    begun = asyncio.Event()

    async def damage_in(files, *_, **__):
        if files == FAR.files:
            begun.set()
            await asyncio.Future()
        return []

    prover = Prover(SimpleNamespace(damage_in=damage_in, linked_in={FAR.files[0].sha256: "s3://far"}))
    slow = asyncio.create_task(prover.damage_in(FAR.files))
    await begun.wait()
    try:
        assert await asyncio.wait_for(prover.damage_in(NEAR.files), 10) == []
    finally:
        slow.cancel()


@pytest.mark.parametrize("damage", [[Damage("near", "")], []])
async def test_verify_checks_the_other_versions_and_does_not_pass(damage):
    cache = SchedulerCache()
    for manifest in (FAR, NEAR):
        cache.write(Version(manifest.version, manifest, 1, 0.0))

    async def damage_in(files, *_, **__):
        if tuple(files) == FAR.files:
            raise WeightlineError(Code.ORIGIN_UNAVAILABLE, "it answered 503")
        await asyncio.sleep(0.01)
        return damage

    catalog, examiner = SimpleNamespace(state=cache.state, cluster=""), SimpleNamespace(damage_in=damage_in)
    audit = Audit(catalog, lambda _: examiner, AsyncMock(), lambda: True, time.time, {}, AsyncMock())
    (item,) = (await _verify_origin(SimpleNamespace(core=SimpleNamespace(audit=audit)), VerifyBody())).items
    assert item.damaged == ("near:1",) * len(damage)
    assert item.reason.code == (Code.ORIGIN_CHANGED if damage else Code.ORIGIN_UNAVAILABLE)
    assert "not checked: it answered 503" in item.reason.message
