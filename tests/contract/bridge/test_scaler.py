"""The count follows what Prometheus says, and stays if that is no number."""

import asyncio
from collections.abc import Callable, Sequence
from itertools import chain, repeat

import pytest
from aiohttp import test_utils, web

from tests.support.bridge.scripted import ScriptedClient, deployment, until
from weightline.bridge.directory import Directory
from weightline.bridge.rules import Rule, Scaling
from weightline.bridge.scaler import Scaler
from weightline.records.reasons import Code, Reason


def vector(*series: tuple[str | None, str], **more: object) -> dict:
    result = [{"metric": {"deployment": name} if name else {}, "value": [1, value]} for name, value in series]
    return {"status": "success", "data": {"resultType": "vector", "result": result}} | more


def scraped(up: int, down: int) -> dict:
    counts = {"1": up, "0": down}
    result = [
        {"metric": {"deployment": "chat", "up": k}, "value": [1, str(n)]} for k, n in counts.items() if n
    ]
    return {"status": "success", "data": {"resultType": "vector", "result": result}}


NOTHING = vector()


async def run(
    client: ScriptedClient,
    reply: object,
    bridges: int = 1,
    is_in_use: Callable[[str], bool] = lambda _: False,
    least: int = 0,
    scrapes: Sequence[object] = (NOTHING,),
) -> None:
    """Lets each bridge evaluate for several calm periods."""
    in_turn = chain(scrapes, repeat(scrapes[-1]))

    async def answer(request: web.BaseRequest) -> web.Response:
        return web.json_response(reply if request.query["query"] == "q" else next(in_turn))

    async with test_utils.RawTestServer(answer) as server:
        rules = dict.fromkeys(client.held, Rule(max=9, min=least, query="q", target=0.1, calm_s=0.02))
        scaling = Scaling(str(server.make_url("/")), 0.01, deployments=rules)
        scalers = [Scaler(client, Directory(), scaling, is_in_use) for _ in range(bridges)]
        tasks = [asyncio.create_task(scaler.run()) for scaler in scalers]
        await until(lambda: client.reads > 10 * bridges or any(task.done() for task in tasks))
        assert all(task.cancel() for task in tasks)
        await asyncio.wait(tasks)


@pytest.mark.parametrize(
    "reply",
    [
        vector(),
        vector((None, "NaN")),
        vector((None, "+Inf")),
        vector((None, "-1")),
        vector((None, "0"), (None, "NaN")),
        vector(("another", "0")),
        vector((None, "0"), warnings=["a store did not answer"]),
        {"status": "error", "error": "parse error"},
        {"status": "success", "data": {"resultType": "matrix", "result": [{"metric": {}, "values": []}]}},
        "a proxy's page",
        None,
    ],
)
async def test_the_count_stays_without_a_number(reply: object):
    await run(client := ScriptedClient(deployment(3)), reply)
    assert client.writes == []


async def test_several_bridges_make_each_change_once():
    client = ScriptedClient(*(deployment(5, name) for name in "abcd"))
    await run(
        client, vector(("a", "0.1"), ("a", "0.2"), ("b", "1e308"), ("c", "0"), ("d", "1e-20")), bridges=3
    )
    assert sorted(client.writes) == [("a", 3), ("b", 9), ("c", 0), ("d", 1)]


async def test_a_request_that_passes_through_the_bridge_keeps_one_replica():
    scalar = {"status": "success", "data": {"resultType": "scalar", "result": [1, "0"]}}
    await run(client := ScriptedClient(deployment(3)), scalar, is_in_use=lambda _: True)
    assert client.writes == [("chat", 1)]


async def test_a_count_below_the_bounds_rises_although_no_replica_gives_a_number():
    await run(client := ScriptedClient(deployment(0), deployment(3, "other")), vector(), least=2)
    assert client.writes == [("chat", 2)]


async def test_the_log_says_once_why_a_deployment_does_not_serve(caplog: pytest.LogCaptureFixture):
    reason = Reason(Code.SERVER_EXITED, "there is no such program")
    await run(ScriptedClient(deployment(1, serving=0, reason=reason)), vector())
    assert caplog.messages == ["no replica of chat serves: there is no such program"]


@pytest.mark.parametrize(
    "scrapes",
    [
        [scraped(1, 3)],
        [scraped(0, 4)],
        [scraped(3, 0)],
        [scraped(4, 1)],
        [scraped(4, 0), NOTHING],
        ["a page"],
    ],
)
async def test_a_count_rises_but_does_not_fall_while_a_replica_is_not_scraped(scrapes: list):
    await run(client := ScriptedClient(deployment(4)), vector(("chat", "0.1")), scrapes=scrapes)
    client.reads = 0
    await run(client, vector(("chat", "0.5")), scrapes=scrapes)
    assert client.writes == [("chat", 5)]


async def test_a_count_falls_once_every_replica_is_scraped():
    await run(client := ScriptedClient(deployment(4)), vector(("chat", "0.1")), scrapes=[scraped(4, 0)])
    assert client.writes == [("chat", 1)]


async def test_a_series_with_no_deployment_is_added_and_a_note_is_no_warning():
    reply = vector(("chat", "0.1"), (None, "0.3"), warnings=["PromQL info: metric might not be a counter"])
    await run(client := ScriptedClient(deployment(2), deployment(2, "other")), reply)
    assert sorted(client.writes) == [("chat", 4), ("other", 3)]
