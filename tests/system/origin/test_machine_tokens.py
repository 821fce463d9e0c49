"""Each machine reads the own origin with a token of its own, which ends when the machine is forgotten."""

import asyncio
from pathlib import Path
from unittest.mock import AsyncMock

import pytest
from msgspec.structs import replace

from tests.support.clusters.local import eventually, publish, run_replicas, weightline_json
from tests.support.kubernetes.gates import gate_token
from tests.support.origin.stand_in import may_read, origin_in_loop
from weightline.client import Client, ClusterFile, WeightlineError
from weightline.client.kubernetes import KubernetesCalls
from weightline.common.config import OriginConfig, load
from weightline.controller.origin_tokens import OriginTokens
from weightline.net.pki.authority import credential_of, load_key, signing_request
from weightline.origin.machine_tokens import REVOKED, machine_token, revocation_key
from weightline.origin.store import Origin
from weightline.origin.stores import Stores
from weightline.records.machines import Enrolment
from weightline.records.mirrors import SECOND_FOLDER
from weightline.records.teams import NamedToken


@pytest.fixture
async def tokens(origin):
    tokens = OriginTokens(origin.access, Stores(origin.writer()))
    running = asyncio.create_task(tokens.run())
    yield tokens
    running.cancel()
    await asyncio.wait([running])


async def test_only_an_unaltered_token_of_a_listed_standing_token_reads(origin, tokens):
    token = tokens.token_for("c1")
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
    assert await may_read(origin.url, tokens.token_for("c1"))


async def test_a_revocation_ends_one_machines_token(origin, tokens):
    leaver, other = tokens.token_for("c1"), tokens.token_for("c2")
    tokens.catalog_changed([(None, Enrolment("m1", None, ("c1",)))])
    async with asyncio.timeout(30):
        while await may_read(origin.url, leaver):
            await asyncio.sleep(0.01)
    assert await may_read(origin.url, other)


async def test_a_second_folder_that_is_no_mirror_any_more_refuses_it_too(tmp_path):
    async with origin_in_loop(tmp_path, mirror_dir=str(tmp_path / "second")) as origin, asyncio.timeout(30):
        access = replace(origin.access, token_file=str(tmp_path / "write-token"))
        Path(access.token_file).write_text(origin.admin_token)
        tokens = OriginTokens(origin.access, Stores(Origin(access)))
        running, second = asyncio.create_task(tokens.run()), origin.url + SECOND_FOLDER
        assert await may_read(second, tokens.token_for("c1"))
        tokens.catalog_changed([(None, Enrolment("m1", None, ("c1",)))])
        while await may_read(second, tokens.token_for("c1")):
            await asyncio.sleep(0.01)
        assert await may_read(second, tokens.token_for("c2"))
        running.cancel()
        await asyncio.wait([running])


async def test_a_long_list_is_compared_only_when_the_origin_has_been_put_back(origin, monkeypatch):
    monkeypatch.setattr("weightline.controller.origin_tokens.COMPARE_EVERY_S", 0.01)
    bucket = (writer := origin.writer()).bucket
    tokens, bucket.sizes = OriginTokens(origin.access, Stores(writer)), AsyncMock(wraps=bucket.sizes)
    tokens.lapsed = lambda: frozenset({"lapsed"})
    running = asyncio.create_task(tokens.run())

    async def await_refusals(*credentials: str) -> None:
        async with asyncio.timeout(60):
            for each in credentials:
                while await may_read(origin.url, tokens.token_for(each)):
                    await asyncio.sleep(0.01)

    tokens.catalog_changed([(None, Enrolment("m", None, many := tuple(f"c{n}" for n in range(30))))])
    await await_refusals("lapsed", *many)
    tokens.catalog_changed([(None, Enrolment("n", None, ("last",)))])
    await await_refusals("last")
    assert bucket.sizes.call_count == 1
    for each in ("lapsed", "c3", "last"):
        await bucket.delete(revocation_key(each))
    await await_refusals("lapsed", "c3", "last")
    running.cancel()
    await asyncio.wait([running])


@pytest.mark.parametrize("newer", ["publisher", "machine"])
async def test_an_origin_that_is_put_back_soon_regains_its_newest_revocation(origin, monkeypatch, newer):
    """That may be a publisher's, or a machine's whose time is not the latest, as after a restore."""
    monkeypatch.setattr("weightline.controller.origin_tokens.COMPARE_EVERY_S", 0.01)
    bucket, many = (writer := origin.writer()).bucket, dict.fromkeys((f"c{n}" for n in range(30)), 5.0)
    for each in many:
        await bucket.put(revocation_key(each), b"")
    backup, last = await bucket.sizes(REVOKED), "ab" * 16
    record = {
        "publisher": NamedToken(last * 2, "ci", "publish", revoked=True),
        "machine": Enrolment("n", None, (last,), revoked_at={last: 1.0}),
    }[newer]
    tokens = OriginTokens(origin.access, Stores(writer))
    tokens.catalog_changed([(None, Enrolment("m", None, (*many,), revoked_at=many)), (None, record)])
    running = asyncio.create_task(tokens.run())
    async with asyncio.timeout(30):
        for _ in range(2):
            while revocation_key(last) not in await bucket.sizes(REVOKED) or not tokens._told:
                await asyncio.sleep(0.01)
            # A real origin loses all at once. If the mark went first, it could be back too early.
            await bucket.delete(revocation_key(last))
            for key in (await bucket.sizes(REVOKED)).keys() - backup - {revocation_key(last)}:
                await bucket.delete(key)
    running.cancel()
    await asyncio.wait([running])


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
        with pytest.raises(WeightlineError, match="a restore could undo it"):
            client.manage("forget", "m0")
        eventually(lambda: "until it is told" in str(weightline_json("status", cluster=cluster)["notices"]))
        cluster.fault("restart", "origin")
        eventually(lambda: not asyncio.run(may_read(url, token)))
    assert [start.machine for start in run_replicas(cluster, "m:1")] == ["m1"]
