"""Preemption, from the command line to the servers."""

import time

from tests.support.clusters.api import Http
from tests.support.clusters.local import (
    PATIENCE_S,
    eventually,
    publish,
    restart_agent,
    run_replicas,
    weightline,
    weightline_json,
)
from weightline.client import State


def test_batch_work_serves_until_a_higher_priority_has_its_copy_and_then_gives_way(up):
    cluster = up(machines=1, gpus=2)
    for version in ("batch:1", "chat:1"):
        publish(cluster, version, warm=0)
    with cluster.client() as client:
        scale = "scale", "evals", "--version", "batch:1", "--replicas", 1, "--wait"
        shown = weightline_json(*scale, "--priority", -1, "--preemptible", cluster=cluster)
        assert (shown["priority"], shown["preemptible"]) == (-1, True)
        ids = [start.id for start in client.starts(deployment="evals")]
        ids += [start.id for start in run_replicas(cluster, "batch:1", preemptible=True)]
        assert client.start("chat:1", gpus=2)[0].state is State.REFUSED
        assert not weightline_json("scale", "evals", "--no-preemptible", cluster=cluster)["preemptible"]
        assert client.start("chat:1", gpus=2, priority=1)[0].state is State.REFUSED
        assert client.update_deployment("evals", preemptible=True).priority == -1

        cluster.fault("pause", "origin")
        (gone,) = client.start("chat:1", gpus=2, priority=1)
        client.stop([gone.id])
        words = "start", "chat:1", "--gpus", 2, "--priority", 1, "--no-wait"
        (winner,) = weightline_json(*words, cluster=cluster)["items"]
        assert (winner["state"], winner["gpus"], winner["priority"]) == ("queued", [], 1)
        restart_agent(cluster)
        cluster.fault("kill", eventually(lambda: client.cluster().leader))
        eventually(lambda: [(s.state, s.reason) for s in client.lookup(ids)] == [(State.RUNNING, None)] * 2)
        resumed_at = time.time()
        cluster.fault("resume", "origin")

        (running,) = client.wait(client.lookup([winner["id"]]), PATIENCE_S)
        assert (running.state, running.gpus) == (State.RUNNING, (0, 1))
        for loser in client.lookup(ids):
            assert (loser.state, loser.reason.cause) == (State.STOPPED, "preempted")
            assert resumed_at + 4 < loser.ended_at <= running.placed_at and running.id in loser.reason.message
        explained = weightline("explain", running.id, cluster=cluster).stdout
        assert "priority is 1" in explained and all(id in explained for id in ids)
        eventually(lambda: (reason := client.get_deployment("evals").reason) and reason.code == "no_capacity")
        client.stop([running.id])
        eventually(lambda: client.get_deployment("evals").serving == 1)


def test_preemptions_are_counted_and_bad_priorities_are_refused(up):
    cluster = up(machines=1, gpus=1, controllers=1)
    publish(cluster, "m:1")
    http, body = Http(cluster), {"version": "m:1", "replicas": 1}
    for bad in {"priority": 2**31}, {"priority": "high"}, {"priority": 0.5}, {"preemptible": "yes"}:
        reply = http("POST", "/v1/starts", body | bad)
        assert reply.status == 400 and next(iter(bad)) in reply.body["reason"]["message"]
    run_replicas(cluster, "m:1", preemptible=True)
    run_replicas(cluster, "m:1", priority=1)
    eventually(lambda: "weightline_starts_preempted_total 1.0" in str(http("GET", "/metrics").body))
