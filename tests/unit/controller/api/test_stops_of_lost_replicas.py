"""A stop reaches a lost replica's server if, and only if, the leader has accepted it."""

from unittest.mock import AsyncMock, Mock

import pytest
from msgspec.structs import replace

from weightline.controller.api.stops import stop_starts
from weightline.records.commands import Outcome
from weightline.records.reasons import Code, WeightlineError
from weightline.records.starts import Start, StartSpec, State
from weightline.records.views import StopBody

LOST = Start("s-1", StartSpec("a:1"), State.LOST, 0.0, "m0", deployment="chat")


def never_adopted(api: AsyncMock) -> list[str]:
    return [server for call in api.core.submit.await_args_list for server in call.args[0].lost]


@pytest.mark.parametrize("version", [None, "typo:1"])
async def test_one_that_is_refused_changes_nothing(version):
    async def submit(command, key=None):
        if key:
            raise WeightlineError(Code.KEY_CONFLICT, "this key was already used")

    api = AsyncMock(**{"read_starts.return_value": [LOST], "core.submit.side_effect": submit})
    with pytest.raises(WeightlineError, match="already used"):
        await stop_starts(api, StopBody((LOST.name,), version), "used")
    assert not never_adopted(api)


@pytest.mark.parametrize("key", [None, "key"])
async def test_one_that_meets_the_machines_death_holds(key):
    api = AsyncMock(render=Mock(), **{"core.submit.return_value": Outcome()})
    api.render.doubts.replicas = set()
    api.read_starts.side_effect = [[replace(LOST, state=State.RUNNING)], [LOST]]
    await stop_starts(api, StopBody((LOST.name,)), key)
    assert never_adopted(api) == [LOST.name]
