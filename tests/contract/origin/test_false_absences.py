"""An object is gone only if its store says so."""

import pytest
from aiohttp import web

from tests.support.origin.fake_bucket import fake_bucket
from weightline.common.config import OriginAccess
from weightline.origin.bucket import Bucket, Gone
from weightline.records.reasons import Code, WeightlineError


@pytest.mark.parametrize("failing", ["/data/", "/"])
async def test_a_gateways_own_404_is_no_loss(failing):
    async def gateway(request):
        return web.Response(status=404, text="no route") if failing in request.path else None

    async with fake_bucket() as fake:
        bucket = Bucket(OriginAccess(url="s3://b", options=fake.options))
        await bucket.put("data/kept", b"weights")
        fake.fault = gateway
        for read in (lambda: bucket.get("data/kept"), lambda: bucket.check_size("data/kept", 7)):
            with pytest.raises(WeightlineError) as refusal:
                await read()
            assert refusal.value.reason.code is Code.ORIGIN_UNAVAILABLE
        failing = "/data/"
        with pytest.raises(Gone):
            await bucket.get("data/lost")
