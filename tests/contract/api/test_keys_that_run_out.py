"""A large call whose timed key runs out between two slices, as when the caller's clock is slow."""

import asyncio
import time
from itertools import repeat
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import msgspec
import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer

from weightline.client import Client
from weightline.controller.api import fleet, stops
from weightline.records.keys import refusal_for_time, time_told_by, timed
from weightline.records.reasons import Code, WeightlineError
from weightline.records.views import CordonBody, Failure


async def test_the_client_finishes_it_under_a_new_key():
    names = [f"m{number}" for number in range(3 * fleet.SLICE)]
    cordoned: set[str] = set()

    async def submit(command, key):
        # The cluster's clock is 8 s ahead of the caller's, and the first slice takes 1.5 s.
        if late := refusal_for_time(key, began + (9.5 if cordoned else 8)):
            raise WeightlineError.of(late)
        cordoned.update(command.machines)

    async def handle(request):
        catalog = SimpleNamespace(read=AsyncMock(return_value={}))
        api = AsyncMock(core=SimpleNamespace(submit=submit, catalog=catalog), machine=Mock())
        try:
            await fleet.cordon(api, CordonBody(tuple(names)), request.headers["Idempotency-Key"])
        except WeightlineError as error:
            assert error.reason.code is Code.CATALOG_UNAVAILABLE
            return web.json_response(msgspec.to_builtins(Failure(error.reason)), status=503)
        return web.json_response({"items": [], "next": None})

    async with RawTestServer(handle) as server:
        with Client(f"http://127.0.0.1:{server.port}", "token") as client:
            began = time.time()
            with pytest.MonkeyPatch.context() as patch:
                clocks = SimpleNamespace(time=lambda: began, monotonic=time.monotonic)
                patch.setattr("weightline.client.given_up.time", clocks)
                await asyncio.to_thread(client.manage, "cordon", names)
    assert cordoned == set(names)


async def test_a_stop_also_tells_the_time():
    api = AsyncMock()
    api.core.submit.side_effect = WeightlineError.of(refusal_for_time(timed(0, 9, "key"), 10))
    with pytest.raises(WeightlineError, match="only some were stopped") as raised:
        await stops._stop_in_slices(api, ["a"], repeat("key"), begun=True)
    assert (raised.value.reason.code, time_told_by(raised.value.reason)) == (Code.CATALOG_UNAVAILABLE, 10)
