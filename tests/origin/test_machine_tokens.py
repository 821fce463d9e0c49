"""Each machine reads the own origin with a token of its own, which ends when the machine is forgotten."""

import asyncio
from pathlib import Path

import pytest

from tests.support.clusters import eventually, publish, run_replicas, weightline_json
from tests.support.origin import may_read
from weightline.client import ClusterFile
from weightline.controller.origin_tokens import OriginTokens
from weightline.origin.machine_tokens import machine_token
from weightline.records.machines import Enrolment


@pytest.fixture
async def tokens(origin):
    tokens = OriginTokens(origin.access, origin.writer().bucket)
    running = asyncio.create_task(tokens.run())
    yield tokens
    running.cancel()
    await asyncio.wait([running])


async def test_only_an_unaltered_token_of_a_listed_standing_token_reads(origin, tokens):
    token = await tokens.token_for("c1")
    assert await may_read(origin.url, token)
    for wrong in (
        token.replace("c1", "c2", 1),
        token[:-1],
        machine_token(token, "c2"),
        "machine..",
        "a.b.c.d",
    ):
        assert not await may_read(origin.url, wrong)
    Path(origin.config.read_token_file).write_text("the-next-standing-token\n")
    assert not await may_read(origin.url, token)
    assert await may_read(origin.url, await tokens.token_for("c1"))


async def test_a_revocation_ends_one_machines_token(origin, tokens):
    leaver, other = await tokens.token_for("c1"), await tokens.token_for("c2")
    tokens.catalog_changed([(None, Enrolment("m1", None, ("c1",)))])
    async with asyncio.timeout(30):
        while await may_read(origin.url, leaver):
            await asyncio.sleep(0.01)
    assert await may_read(origin.url, other)


async def test_an_origin_of_an_older_release_is_still_read_until_it_is_upgraded(origin, tokens, monkeypatch):
    with monkeypatch.context() as older:
        older.setattr("weightline.origin.server.credential_in", lambda *_: None)
        assert await may_read(origin.url, await tokens.token_for("c1"))
        assert "upgrade it" in tokens.notices()[0]
    assert await tokens.token_for("c1") != Path(origin.config.read_token_file).read_text()
    assert not tokens.notices()


def test_a_machine_forgotten_while_the_origin_is_down_is_refused_once_it_is_back(up):
    cluster = up(machines=2)
    token = next(cluster.layout.root.glob("**/m0/origin-read.token")).read_text().strip()
    with cluster.client() as client:
        publish(cluster, "m:1", warm=0)
        url = ClusterFile.load(cluster.layout.cluster_file).origin
        assert asyncio.run(may_read(url, token))
        cluster.fault("kill", "origin")
        client.manage("forget", "m0")
        eventually(lambda: "until it is told" in str(weightline_json("status", cluster=cluster)["notices"]))
        cluster.fault("restart", "origin")
        eventually(lambda: not asyncio.run(may_read(url, token)))
    assert [start.machine for start in run_replicas(cluster, "m:1")] == ["m1"]
