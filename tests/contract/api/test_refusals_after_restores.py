"""A restore loses a write's key but may keep its effect, so a call that spans one gets no final refusal."""

import asyncio
import time
from unittest.mock import AsyncMock, MagicMock

import pytest
from aiohttp.test_utils import TestServer

from tests.support.clusters.local import PATIENCE_S
from weightline.client.controllers import Call, Controllers
from weightline.controller.api import server
from weightline.records.reasons import Code, WeightlineError

AWAY = WeightlineError(Code.CATALOG_UNAVAILABLE, "the catalog did not answer")
UNKNOWN = WeightlineError(Code.UNKNOWN_VERSION, "unknown version m:1")
RESTORE = "restore"


async def purge(*events: object) -> bytes:
    """Each try meets the restores that come next, and then gets the next outcome."""
    api, left = MagicMock(), list(events)
    catalog = api.core.catalog
    catalog.generation, catalog.restored_at = 1, time.time() - 60

    async def handle(*_):
        while (event := left.pop(0)) == RESTORE:
            catalog.generation, catalog.restored_at = catalog.generation + 1, time.time() + 0.5
        if isinstance(event, WeightlineError):
            raise event
        return event

    front = server._Front(api, MagicMock())
    front._handle, front._authorise = handle, AsyncMock(return_value=MagicMock(team=""))
    api.principals.confirm = AsyncMock()
    async with TestServer(front.application([])) as listening:
        controllers = Controllers([str(listening.make_url(""))], None)
        call = Call("POST", "/v1/versions/m:1/purge", None, {}, PATIENCE_S)
        try:
            return (await asyncio.to_thread(controllers.ask, call, PATIENCE_S)).body
        finally:
            controllers.close()
            assert not left


async def test_a_write_that_a_restore_interrupts_is_tried_again():
    assert await purge(RESTORE, UNKNOWN, "done") == b'"done"'


@pytest.mark.parametrize("events", [(RESTORE, AWAY, UNKNOWN), (AWAY, RESTORE, UNKNOWN)])
async def test_a_refused_retry_leaves_the_outcome_unknown(events):
    with pytest.raises(WeightlineError, match="may have had its effect") as raised:
        await purge(*events)
    assert (raised.value.reason.code, raised.value.reason.cause) == (AWAY.reason.code, "outcome_unknown")


@pytest.mark.parametrize("events", [(UNKNOWN,), (AWAY, UNKNOWN)])
async def test_a_refusal_stands_if_the_restore_came_before_the_first_try(events):
    with pytest.raises(WeightlineError) as raised:
        await purge(*events)
    assert raised.value.reason == UNKNOWN.reason
