"""Attachments, from the command line and the API to what the servers have loaded."""

import pytest

from tests.support.clusters.api import Http
from tests.support.clusters.local import (
    PATIENCE_S,
    Up,
    eventually,
    publish,
    restart_agent,
    run_replicas,
    sha256_of_files,
    weightline,
    weightline_json,
)
from tests.support.servers.adapter_server import loaded_by, write_runtimes
from weightline.client import WeightlineError
from weightline.lab.cluster import LocalCluster


@pytest.fixture(scope="module")
def cluster(shared_up: Up, tmp_path_factory: pytest.TempPathFactory) -> LocalCluster:
    runtimes = write_runtimes(tmp_path_factory.mktemp("runtimes"))
    cluster = shared_up(sites=[{"name": "s0"}, {"name": "s1"}], machines=2, controllers=1, runtimes=runtimes)
    publish(cluster, "m:1")
    return cluster


def adapter(cluster: LocalCluster, version: str) -> str:
    return sha256_of_files(publish(cluster, version, warm=0))["a.bin"]


def test_a_deployments_attachment_from_attach_to_purge(cluster: LocalCluster) -> None:
    first, second, client = adapter(cluster, "sql:1"), adapter(cluster, "sql:2"), cluster.client()
    client.scale("chat", "m:1", 2, runtime="web", drain_s=0.2)
    shown = weightline_json("attach", "chat", "team/sql=sql:1", "--wait", cluster=cluster)
    assert (shown["state"], shown["version"]) == ("attached", "sql:1")
    replicas = eventually(lambda: len(found := client.endpoints("chat", attached="team/sql")) == 2 and found)
    assert [loaded_by(each) for each in replicas] == [{"team/sql": first}] * 2
    expected = {"team/sql": {"version": "sql:1", "state": "attached", "reason": None}}
    assert Http(cluster)("GET", f"/v1/starts/{replicas[0].id}").body["attachments"] == expected
    assert {id for copy in client.copies(version="sql:1") for id in copy.pins} == {
        each.id for each in replicas
    }
    assert client.endpoints("chat", attached="other") == []
    assert "attached as team/sql" in weightline("retire", "sql:1", cluster=cluster).stderr

    restart_agent(cluster, replicas[1].machine)
    client.stop(replicas[0].id)
    eventually(lambda: len(client.endpoints("chat", attached="team/sql")) == 2)
    client.wait_for_attachment("chat", client.attach("chat", "team/sql", "sql:2"), PATIENCE_S)
    eventually(lambda: [loaded_by(each) for each in client.endpoints("chat")] == [{"team/sql": second}] * 2)
    assert replicas[1].id in [each.id for each in client.endpoints("chat")]
    assert "sql:2" in weightline("attachments", "chat", cluster=cluster).stdout
    with Http(cluster).open("GET", "/metrics") as metrics:
        assert b'weightline_attachments{state="attached"} 2.0' in metrics.read()

    assert weightline_json("detach", "chat", "team/sql", "--wait", cluster=cluster)["state"] == "detached"
    assert not any(loaded_by(each) or each.attachments for each in client.endpoints("chat"))
    client.retire("sql:2")
    client.purge("sql:2")
    client.delete_deployment("chat")


def test_refusals_and_failures_say_why(cluster: LocalCluster) -> None:
    adapter(cluster, "lora:1")
    (web,), (plain,) = (run_replicas(cluster, "m:1", runtime=name) for name in ("web", "plain"))
    for words, cause in (
        (("attach", plain.id, "x=lora:1"), "the runtime plain"),
        (("attach", web.id, "lora:1"), "write NAME=VERSION"),
        (("attach", web.id, "a b=lora:1"), "cannot name an attachment"),
        (("attach", web.id, "x=lora:7"), "unknown_version"),
        (("attach", web.id, "x=lora:1", "--replicas", 2), "is for a deployment"),
        (("attach", "chta", "x=lora:1"), "no deployment called"),
        (("attach", web.id, "bad=lora:1", "--wait"), "400"),
        (("detach", web.id, "x"), "has no attachment"),
    ):
        result = weightline(*words, cluster=cluster)
        assert result.returncode == (2 if "NAME=" in cause else 1) and cause in result.stderr, result.stderr
    client = cluster.client()
    assert client.get_start(web.id).state == "running"
    client.stop([web.id, plain.id])
    with pytest.raises(WeightlineError, match="is stopping or has ended"):
        client.attach(web.id, "x", "lora:1")


def test_every_member_of_a_group_gets_it(cluster: LocalCluster) -> None:
    adapter(cluster, "wide:1")
    (group,), client = run_replicas(cluster, "m:1", machines=2, runtime="checksum"), cluster.client()
    with client.events(version="m:1", state="running") as events:
        client.attach(group.id, "x", "wide:1")
        assert any(each.id == group.id and each.attachments["x"].state == "attached" for each in events)
    eventually(lambda: [copy.pins for copy in client.copies(version="wide:1")] == [(group.id,)] * 2)
    assert all("loaded wide:1" in client.logs(group.id, rank=rank).text for rank in (0, 1))
    client.wait_for_attachment(group.id, client.detach(group.id, "x"), PATIENCE_S)
    assert not any(copy.pins for copy in client.copies(version="wide:1"))
    client.stop(group.id)


def test_through_another_site(cluster: LocalCluster) -> None:
    digest, client = adapter(cluster, "far:1"), cluster.client()
    client.manage("cordon", ["m0", "m1"])
    try:
        eventually(lambda: any(each.site == "s1" for each in client.estimate("m:1", anywhere=True)))
        (start,) = run_replicas(cluster, "m:1", runtime="web", anywhere=True)
    finally:
        client.manage("uncordon", ["m0", "m1"])
    client.wait_for_attachment(start.id, client.attach(start.id, "x", "far:1"), PATIENCE_S)
    assert (start.site, loaded_by(start)) == ("s1", {"x": digest})
    eventually(
        lambda: [each.state for each in client.get_start(start.id).attachments.values()] == ["attached"]
    )

    with client.at("s1").follow_endpoints(attached="y") as stream:
        client.at("s1").scale("remote", "m:1", 2, runtime="web")
        weightline_json("attach", "remote", "y=far:1", "--replicas", 1, "--site", "s1", cluster=cluster)
        (replica,) = next(filter(None, stream))
    assert loaded_by(replica) == {"y": digest}
    merged = weightline_json("endpoints", "--attached", "y", "--site", "all", cluster=cluster)
    assert [(each["id"], each["site"]) for each in merged["items"] + merged["unconfirmed"]] == [
        (replica.id, "s1")
    ]


def test_a_detach_is_not_complete_while_a_lost_server_has_the_attachment(up: Up, tmp_path) -> None:
    cluster = up(machines=1, controllers=1, dead_after_s=5, runtimes=write_runtimes(tmp_path))
    publish(cluster, "m:1")
    adapter(cluster, "sql:1")
    client = cluster.client()
    client.scale("chat", "m:1", 1, runtime="web", drain_s=0)
    client.wait_for_attachment("chat", client.attach("chat", "sql", "sql:1"), PATIENCE_S)
    (replica,) = client.endpoints("chat")
    cluster.fault("cut", replica.machine)
    detached = client.detach("chat", "sql")
    with pytest.raises(WeightlineError, match=f"lost server {replica.id}"):
        client.wait_for_attachment("chat", detached, PATIENCE_S)
    assert "sql" in loaded_by(replica)
    cluster.fault("heal", replica.machine)
    eventually(lambda: not client.get_start(replica.id).may_still_have)
    assert client.wait_for_attachment("chat", detached, PATIENCE_S).state == "detached"


def test_a_detach_waits_for_the_servers_of_a_deleted_deployment(cluster: LocalCluster) -> None:
    adapter(cluster, "last:1")
    client = cluster.client()
    client.scale("going", "m:1", 1, runtime="web", drain_s=3)
    client.wait_for_attachment("going", client.attach("going", "sql", "last:1"), PATIENCE_S)
    detached = client.detach("going", "sql")
    (replica,) = client.delete_deployment("going")
    client.wait_for_attachment("going", detached, PATIENCE_S)
    assert not client.get_start(replica.id).attachments


def test_a_deployment_is_found_when_a_proxy_has_decoded_the_slashes_in_its_name(
    cluster: LocalCluster,
) -> None:
    http, path = Http(cluster), "/v1/deployments/search/chat"
    cluster.client().scale("search/chat", "m:1", 0, runtime="web")
    assert http("GET", path).body["name"] == "search/chat"
    assert cluster.client().attach("search/chat", "sql", "m:1")
    assert http("GET", f"{path}/attachments/sql").body["version"] == "m:1"
    assert [http("GET", f"{path}/{word}").status for word in ("releases", "endpoints")] == [200, 200]
    assert http("DELETE", f"{path}/cache").status == 405
    assert http("DELETE", path).status == 200
