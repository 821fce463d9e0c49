"""The forms in which the bridge gives its list."""

import asyncio
import json
from pathlib import Path

import pytest
from dns import asyncquery, message, rcode

from tests.support.bridge.scripted import directory_of, until
from tests.support.publish.stores import free_port
from weightline.bridge import discovery
from weightline.bridge.directory import Directory, Replica
from weightline.bridge.name_server import NameServer


async def test_srv_records_lead_to_the_replicas_and_not_knowing_is_no_empty_list():
    directory, port = Directory(), free_port()

    async def ask(name: str, kind: str = "SRV") -> message.Message:
        query = message.make_query(name, kind)
        return (await asyncquery.udp_with_fallback(query, "127.0.0.1", 60, port))[0]

    async def found(name: str) -> set[str]:
        records = (await ask(name)).answer[0]
        hosts = [await ask(str(r.target), "AAAA" if r.port == 6 else "A") for r in records]
        return {f"{host.answer[0][0]} {record.port}" for host, record in zip(hosts, records, strict=True)}

    async with NameServer(directory).listening("127.0.0.1", port):
        assert (await ask("_chat._tcp.weightline")).rcode() == rcode.SERVFAIL
        many = [f"127.0.0.1:{1000 + n}" for n in range(100)]
        listed = {"chat": many, "Chat": ["127.0.0.2:1"], "Team/v3.1": ["localhost:4", "[::1]:6"], "none": []}
        directory_of(listed, directory)
        assert await found("_chat._tcp.weightline") == {each.replace(":", " ") for each in many}
        assert await found("_v3.1._tcp.team.weightline") == {"127.0.0.1 4", "::1 6"}
        for name in ("_none._tcp.weightline", "_unknown._tcp.weightline"):
            assert (await ask(name)).rcode() == rcode.NXDOMAIN
        assert (await ask("example.com", "A")).rcode() == rcode.REFUSED


async def test_files_follow_the_list_and_name_no_replica_of_a_deleted_deployment(tmp_path: Path):
    def read(name: str) -> list | None:
        path = tmp_path / f"{name}.yaml"
        return json.loads(path.read_bytes())["endpoints"] if path.exists() else None

    (tmp_path / "envoy.yaml").write_text("the user's own")
    directory = directory_of({"team/v1.5": ["localhost:1"], "chat": ["127.0.0.1:2"], "old": ["127.0.0.1:3"]})
    writer = asyncio.create_task(discovery.write_files(directory, tmp_path))
    await until(lambda: read("team/v1.5"))
    labels = {"deployment": "team/v1.5", "version": "m:1", "machine": "m0"}
    assert read("team/v1.5") == [
        {"name": "idlocalhost:1", "address": "127.0.0.1", "port": "1", "labels": labels}
    ]
    directory_of({"team/v1.5": ["localhost:1"], "old": ["127.0.0.1:3"]}, directory)
    await until(lambda: read("chat") == [])
    writer.cancel()

    writer = asyncio.create_task(discovery.write_files(directory_of({}), tmp_path))
    await until(lambda: read("old") == read("team/v1.5") == [])
    writer.cancel()
    assert (tmp_path / "envoy.yaml").read_text() == "the user's own"


def test_prometheus_is_given_the_port_of_metrics_and_never_the_bridge():
    directory = directory_of({"asleep": []})
    directory.stand_ins["asleep"] = Replica("bridge", "", "", "127.0.0.1:9")
    directory.take_replicas({"chat": [Replica("a", "m:1", "m0", "[::1]:1", 2)]})
    labels = {"deployment": "chat", "version": "m:1", "machine": "m0"}
    assert discovery.prometheus(directory) == [{"targets": ["[::1]:2"], "labels": labels}]


def test_a_path_that_two_deployments_could_mean_reaches_neither():
    names = ("search", "search/v1", "ads/v1")
    http = discovery.traefik(directory_of({name: ["127.0.0.1:1"] for name in names}))["http"]
    reached = {name: http["services"][http["routers"][name]["service"]] for name in names}
    assert [name for name in names if not reached[name]["loadBalancer"]["servers"]] == ["search/v1"]
    assert http["services"]["search/v1"]["loadBalancer"]["servers"]


@pytest.mark.parametrize(("host", "most"), [("10.0.0.1", 1800), ("[2001:db8::1]", 1100)])
async def test_one_answer_holds_as_many_replicas_as_the_guide_says(host: str, most: int):
    directory, port = directory_of({"chat": [f"{host}:{50_000 + n}" for n in range(most)]}), free_port()
    async with NameServer(directory).listening("127.0.0.1", port):
        query = message.make_query("_chat._tcp.weightline", "SRV")
        answer, _ = await asyncquery.udp_with_fallback(query, "127.0.0.1", 60, port)
    assert len(answer.answer[0]) == most


async def test_an_answer_comes_from_the_address_that_was_asked():
    async with NameServer(directory_of({})).listening("0.0.0.0", port := free_port()):
        answer = await asyncquery.udp(message.make_query("_a._tcp.weightline", "SRV"), "127.0.0.2", 20, port)
    assert answer.rcode() == rcode.NXDOMAIN


async def test_a_new_replica_gets_requests_once_it_has_what_the_others_serve(monkeypatch: pytest.MonkeyPatch):
    directory = Directory()

    def routed(**states: str) -> str:
        has = {"has": (("sql",), ()), "loads": ((), ("sql",)), "failed": ((), ())}
        listed = [Replica(id, "m:1", "m0", f"{id}:1", None, *has[state]) for id, state in states.items()]
        directory.take_replicas({"chat": listed})
        assert len(discovery.prometheus(directory)) == len(states)
        return "".join(each.id for each in directory.route("chat"))

    assert routed(a="loads", b="loads") == "ab"
    assert routed(a="has", b="loads", c="loads", d="loads", e="loads") == "ab"
    assert routed(a="has", b="loads", c="has", d="failed", e="loads") == "abcd"
    assert routed(e="loads") == "e"
    monkeypatch.setattr("weightline.bridge.directory.ATTACHING_S", 0.01)
    assert routed(e="has", f="loads") == "e"
    await until(lambda: len(directory.route("chat")) == 2)
    assert routed(e="has", f="loads") == "ef"
