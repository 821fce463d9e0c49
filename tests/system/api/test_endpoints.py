"""What routers are told: the lists of endpoints, their stream, and filtered events."""

import json
from collections.abc import Iterator
from http.client import HTTPResponse

from tests.support.clusters.api import Http
from tests.support.clusters.local import PATIENCE_S, eventually, publish, run_replicas, weightline
from weightline.lab.cluster import LocalCluster


def events_in(response: HTTPResponse) -> Iterator[tuple[str, dict]]:
    for line in response:
        if line.startswith(b"event: "):
            yield line[7:].strip().decode(), json.loads(response.readline().removeprefix(b"data: "))


def test_a_replica_on_a_silent_machine_is_shown_apart_in_every_list_and_stream(cluster: LocalCluster) -> None:
    publish(cluster, "m:1")
    client, http = cluster.client(), Http(cluster)
    run_replicas(cluster, "m:1")
    for name in ("chat", "code"):
        client.wait_for_deployment(client.scale(name, "m:1", 3, drain_s=0), PATIENCE_S)
    everyone, (cut, *_) = client.endpoints(), client.endpoints("chat")
    silent = {each.id for each in everyone if each.machine == cut.machine}
    assert len(everyone) == 6 and everyone.unconfirmed == []
    with (
        http.open("GET", "/v1/endpoints?deployment=chat", Accept="text/event-stream") as response,
        client.follow_endpoints() as stream,
    ):
        kind, first = next(events := events_in(response))
        assert (kind, len(first["items"]), first["unconfirmed"]) == ("endpoints", 3, [])
        of_cut = (kind for kind, start in events if start["id"] == cut.id or start["deployment"] != "chat")
        cluster.fault("cut", cut.machine)
        assert next(of_cut) == "unconfirmed"
        followed = next(each for each in stream if silent <= {start.id for start in each.unconfirmed})
        assert silent.isdisjoint(start.id for start in followed)
        assert cut.id in [each.id for each in client.endpoints("chat").unconfirmed]
        assert client.get_deployment("chat").unconfirmed
        assert "unconfirmed" in weightline("endpoints", cluster=cluster).stdout
        assert silent <= {each.id for each in client.at("all").endpoints().unconfirmed}
        pages, cursor = [], ""
        while cursor is not None:
            page = http("GET", f"/v1/endpoints?limit=1&cursor={cursor}").body
            pages.append([start["id"] for start in page["items"] + page["unconfirmed"]])
            cursor = page["next"]
        assert pages[:6] == [[each.id] for each in everyone]
        client.delete_deployment("chat")
        assert next(kind for kind in of_cut if kind != "unconfirmed") == "gone"
    cluster.fault("heal", cut.machine)
    eventually(lambda: len(found := client.endpoints()) == 3 and not found.unconfirmed)


def test_events_are_filtered_as_starts_are(cluster: LocalCluster) -> None:
    publish(cluster, "x:1")
    publish(cluster, "y:1")
    client = cluster.client()
    eventually(lambda: all(machine.state == "ready" for machine in client.machines()))
    with (
        client.events(version="y:1", state="running,ended") as of_version,
        client.events(machine="m1", version="x:1") as of_machine,
        client.events(deployment="late") as of_deployment,
    ):
        run_replicas(cluster, "x:1", machine="m0")
        (x,), (y,) = run_replicas(cluster, "x:1", machine="m1"), run_replicas(cluster, "y:1")
        client.scale("late", "x:1", 1)
        assert next((each.id, each.state) for each in of_version) == (y.id, "running")
        assert next(iter(of_machine)).id == x.id
        assert next(iter(of_deployment)).deployment == "late"
    assert Http(cluster)("GET", "/v1/events?state=runing").refusal == (400, "bad_request")
