"""Each machine reads the own origin with a token of its own, which ends when the machine is forgotten."""

import asyncio
from pathlib import Path
from unittest.mock import Mock

import pytest

from tests.support.clusters import eventually, publish, run_replicas, weightline_json
from tests.support.gates import gate_token
from tests.support.origin import may_read
from weightline.client import Client, ClusterFile, WeightlineError
from weightline.client.kubernetes import KubernetesCalls
from weightline.common.config import OriginConfig, load
from weightline.controller.origin_tokens import OriginTokens
from weightline.net.pki.authority import credential_of, load_key, signing_request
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


async def test_an_origin_of_an_older_release_is_still_read_until_it_is_upgraded(origin, monkeypatch):
    tokens = OriginTokens(origin.access, origin.writer().bucket)
    with monkeypatch.context() as older:
        older.setattr("weightline.origin.server.credential_in", lambda *_: None)
        assert await may_read(origin.url, await tokens.token_for("c1"))
        assert "upgrade it" in tokens.notices()[0]
    assert await tokens.token_for("c1") != Path(origin.config.read_token_file).read_text()
    assert not tokens.notices()


async def test_an_older_origin_is_recognised_before_any_agent_renews(origin, monkeypatch):
    monkeypatch.setattr("weightline.origin.server.credential_in", lambda *_: None)
    tokens = OriginTokens(origin.access, origin.writer().bucket)
    running = asyncio.create_task(tokens.run())
    try:
        async with asyncio.timeout(30):
            while not tokens.notices():
                await asyncio.sleep(0.01)
    finally:
        running.cancel()
    with monkeypatch.context() as outage:
        outage.setattr(tokens, "_is_accepted", Mock(side_effect=TimeoutError))
        token = await tokens.token_for("c1")
    assert await may_read(origin.url, token)


async def test_the_notice_of_an_older_origin_ends_with_its_upgrade(origin, monkeypatch):
    monkeypatch.setattr("weightline.controller.origin_tokens.COMPARE_EVERY_S", 0.05)
    tokens = OriginTokens(origin.access, origin.writer().bucket)
    with monkeypatch.context() as older:
        older.setattr("weightline.origin.server.credential_in", lambda *_: None)
        await tokens.token_for("c1")
    assert tokens.notices()
    running = asyncio.create_task(tokens.run())
    try:
        async with asyncio.timeout(10):
            while tokens.notices():
                await asyncio.sleep(0.01)
    finally:
        running.cancel()


async def test_a_standing_token_that_no_older_origin_took_is_never_handed_out(origin, monkeypatch):
    tokens = OriginTokens(origin.access, origin.writer().bucket)
    with monkeypatch.context() as older:
        older.setattr("weightline.origin.server.credential_in", lambda *_: None)
        await tokens.token_for("c1")

    async def is_away(token: str) -> bool:
        raise TimeoutError

    Path(origin.config.read_token_file).write_text("the-next-standing-token\n")
    monkeypatch.setattr(tokens, "_is_accepted", is_away)
    assert await tokens.token_for("c1") == machine_token("the-next-standing-token", "c1")


def test_the_gates_token_cannot_revoke_a_machine_by_enrolling_its_key_under_another_name(up):
    cluster = up(machines=1)
    token = next(cluster.layout.root.glob("**/m0/origin-read.token")).read_text().strip()
    key = load_key(next(cluster.layout.root.glob("**/m0/**/key.pem")))
    file = ClusterFile.load(cluster.layout.cluster_file)
    with Client(file.api, gate_token(cluster.layout.cluster_file)) as gate:
        with pytest.raises(WeightlineError, match=r"signing_request|credential"):
            gate.call("PUT", "/v1/kubernetes/nodes/free/key", dict, {"credential": token.split(".")[1]})
        calls = KubernetesCalls(gate)
        with pytest.raises(WeightlineError, match="not for the name free"):
            calls.enrol("free", signing_request("m0", key))
        calls.enrol("free", signing_request("free", key))
        calls.forget("free")
    standing = Path(load(cluster.layout.config("origin"), OriginConfig).read_token_file).read_text().strip()
    revoked = machine_token(standing, credential_of("free", key.public_key()))
    eventually(lambda: not asyncio.run(may_read(file.origin, revoked)))
    assert asyncio.run(may_read(file.origin, token))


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
