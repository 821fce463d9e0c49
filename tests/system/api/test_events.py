"""Event streams and reads while controllers restart or are cut off."""

from itertools import islice

import pytest

from tests.support.clusters.api import Http, read_events
from tests.support.clusters.local import PATIENCE_S, eventually, publish, run_replicas
from weightline.client import Client, State


@pytest.fixture(scope="module")
def controllers(cluster):
    publish(cluster, "m:1", warm=0)
    return [Http(cluster, index) for index in range(3)]


def resume(http, last_id, count):
    with http.open("GET", "/v1/events", Last_Event_ID=last_id) as stream:
        return list(islice(read_events(stream), count))


def serving(http):
    return http("GET", "/v1/cluster").status == 200


@pytest.mark.parametrize("path", ["/v1/events", "/v1/endpoints/stream"])
def test_a_stream_tells_a_proxy_not_to_hold_it_back(controllers, path):
    with controllers[0].open("GET", path) as stream:
        assert stream.headers["X-Accel-Buffering"] == "no"


def test_a_stream_resumes_exactly_on_any_controller_even_a_restarted_one(cluster, controllers):
    with controllers[0].open("GET", "/v1/events") as stream, cluster.client() as client:
        made = {start.id for start in run_replicas(cluster, "m:1", 4)}
        client.stop(made)
        events = []
        for event in read_events(stream):
            events.append(event)
            if sum(each.start["state"] == "stopped" for each in events) == len(made):
                break
    for id in made:
        states = dict.fromkeys(event.start["state"] for event in events if event.start["id"] == id)
        assert list(states) == ["queued", "placed", "running", "stopping", "stopped"]

    cluster.fault("restart", "c2")
    eventually(lambda: serving(controllers[2]))
    outline = [(event.id, event.start["id"], event.start["state"]) for event in events]
    for http in controllers:
        for seen in (len(events) - 1, 2, 1):
            rest = resume(http, events[seen - 1].id, len(events) - seen)
            assert [(event.id, event.start["id"], event.start["state"]) for event in rest] == outline[seen:]
    assert {start["id"] for start in controllers[2].all("/v1/starts?state=stopped")} >= made


def test_a_gap_is_an_explicit_error(controllers):
    assert controllers[0]("GET", "/v1/events", Last_Event_ID="999-1-1").refusal == (410, "events_expired")
    assert controllers[0]("GET", "/v1/events", Last_Event_ID="soon").refusal == (400, "bad_request")


def test_a_controller_that_is_cut_off_ends_its_streams_and_answers_nothing(cluster, controllers):
    cut = controllers[1]
    with cut.open("GET", "/v1/events") as stream:
        cluster.fault("cut", "c1")
        try:
            [start] = run_replicas(cluster, "m:1")
            assert list(read_events(stream)) == []
            for path in (f"/v1/starts/{start.id}", "/v1/cluster"):
                reply = cut("GET", path)
                assert reply.refusal == (503, "catalog_unavailable")
                assert reply.headers["Retry-After"]
            assert cut("GET", "/metrics").status == 200
        finally:
            cluster.fault("heal", "c1")
    eventually(lambda: serving(cut))
    assert cut("GET", f"/v1/starts/{start.id}").body["state"] == "running"


def test_a_tracker_follows_starts_while_each_controller_is_paused_in_turn(cluster, controllers):
    seen = []
    client = Client.from_file(cluster.layout.cluster_file, timeout_s=PATIENCE_S)
    with client, client.tracker(seen.append) as tracker:
        for index, http in enumerate(controllers):
            cluster.fault("pause", f"c{index}")
            try:
                starts = tracker.wait(client.start("m:1", 2), timeout_s=PATIENCE_S)
                assert [start.state for start in starts] == [State.RUNNING] * 2
                tracker.wait(client.stop(start.id for start in starts), until=(), timeout_s=PATIENCE_S)
            finally:
                cluster.fault("resume", f"c{index}")
            eventually(lambda: serving(http))  # noqa: B023
    assert len({start.id for start in seen}) == 6
    for id in {start.id for start in seen}:
        states = [start.state for start in seen if start.id == id]
        assert states == sorted(states, key=list(State).index)
        assert states[-1] is State.STOPPED


def test_a_listener_that_stops_reading_is_dropped_and_the_others_miss_nothing(controllers):
    http, requests, replicas = controllers[0], 8, 5_000
    body = {"version": "m:1", "replicas": replicas, "gpus": 999}
    with http.open("GET", "/v1/events"), http.open("GET", "/v1/events") as stream:
        events = read_events(stream)
        for _ in range(requests):
            made = [start["id"] for start in http("POST", "/v1/starts", body).body["items"]]
            assert [event.start["id"] for event in islice(events, replicas)] == sorted(made)
        eventually(lambda: 'in_progress{lane="stream"} 1.0' in http("GET", "/metrics").body)
