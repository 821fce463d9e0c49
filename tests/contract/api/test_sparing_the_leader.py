"""Only the leader of a large fleet asks its clients to go elsewhere."""

from unittest.mock import MagicMock

import pytest
from aiohttp.test_utils import TestClient, TestServer

from weightline.controller.api import server
from weightline.policy.balance import LARGE_FLEET
from weightline.records.views import LEADING_HEADER


@pytest.mark.parametrize(
    ("leader", "machines", "controllers", "asks"),
    [
        ("c0", LARGE_FLEET, 3, True),
        ("c1", LARGE_FLEET, 3, False),
        ("c0", 100, 3, False),
        ("c0", 9_999, 1, False),
    ],
)
async def test_a_reply_says_whether_its_controller_should_be_spared(leader, machines, controllers, asks):
    core = MagicMock(leader=lambda: leader)
    core.config.name, core.catalog.state.machines = "c0", range(machines)
    core.catalog.members = [MagicMock()] * controllers
    front = server._Front(MagicMock(core=core), MagicMock())
    async with TestClient(TestServer(front.application([]))) as client, client.get("/") as reply:
        assert (LEADING_HEADER in reply.headers) == asks
