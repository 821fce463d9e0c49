"""Starts, lists and their agreement with each other, on every controller."""

from concurrent.futures import ThreadPoolExecutor
from itertools import cycle
from unittest.mock import AsyncMock

import pytest

from tests.support.clusters.api import Http
from tests.support.clusters.local import eventually, publish, run_replicas, sha256_of_files
from weightline.controller.api.stops import stop_start
from weightline.records.commands import Outcome
from weightline.records.reasons import Code, WeightlineError
from weightline.records.starts import Start, StartSpec, State


@pytest.fixture(scope="module")
def controllers(cluster):
    for version in ("org/a:1", "b:1"):
        publish(cluster, version, warm=0)
    return [Http(cluster, index) for index in range(3)]


@pytest.fixture(autouse=True)
def empty_fleet(cluster, controllers):
    yield
    with cluster.client() as client:
        client.stop(start.id for start in client.starts(state="live"))
        eventually(lambda: not list(client.starts(state="live")))


def ids(starts):
    return [start["id"] for start in starts]


def test_a_key_gives_the_same_starts_on_any_controller(controllers):
    body = {"version": "b:1", "replicas": 5, "gpus": 8, "key": "k", "labels": {}}
    with ThreadPoolExecutor() as pool:
        first, *others = pool.map(lambda http: http("POST", "/v1/starts", body).body["items"], controllers)
    assert [ids(other) for other in others] == [ids(first)] * 2
    assert [start["reason"]["code"] for start in first if start["state"] == "refused"] == ["no_capacity"] * 2
    assert controllers[0]("POST", "/v1/starts", body | {"replicas": 4}).refusal == (409, "key_conflict")


def test_requests_without_a_key_are_distinct(controllers):
    made = [controllers[0]("POST", "/v1/starts", {"version": "b:1", "replicas": 1}).body for _ in range(2)]
    [first], [second] = (page["items"] for page in made)
    assert first["id"] != second["id"]
    assert first.keys() >= {"id", "version", "state", "machine", "attempt", "gpus", "endpoint", "reason"}
    assert first["progress"].keys() >= {"phase", "done_bytes", "total_bytes", "eta_s"}


def test_a_late_copy_of_a_write_undoes_nothing(controllers):
    first, second, _ = controllers
    machines = {"machines": ["m0"]}
    assert first("POST", "/v1/fleet/cordon", machines, Idempotency_Key="old").status == 200
    assert first("POST", "/v1/fleet/uncordon", machines, Idempotency_Key="new").status == 200
    assert second("POST", "/v1/fleet/cordon", machines, Idempotency_Key="old").status == 200
    assert first("GET", "/v1/machines/m0").body["state"] != "cordoned"


def test_pins_and_free_gpus_agree_with_the_starts(cluster, controllers):
    starts = run_replicas(cluster, "org/a:1", 5, gpus=3)
    for http in controllers:
        copies = http.all("/v1/copies?version=org/a:1&limit=1")
        pinned = {(copy["machine"], id) for copy in copies for id in copy["pins"]}
        assert pinned == {(start.machine, start.id) for start in starts}
        for machine in http.all("/v1/machines?limit=2"):
            assert machine["free_gpus"] == 8 - 3 * sum(start.machine == machine["name"] for start in starts)
    files = {file["path"]: file["sha256"] for file in http("GET", "/v1/versions/org/a:1").body["files"]}
    assert [sha256_of_files(copy["path"]) for copy in copies] == [files] * len(copies)


def test_small_pages_add_up_to_the_whole_list(cluster, controllers):
    for version in ("org/a:1", "b:1"):
        run_replicas(cluster, version, 3, gpus=4)
    http = controllers[1]
    for path, key in [("copies", "path"), ("versions", "version"), ("machines", "name"), ("starts", "id")]:
        whole = [item[key] for item in http("GET", f"/v1/{path}").body["items"]]
        assert len(whole) > 1
        for limit in (1, 2, 3):
            assert [item[key] for item in http.all(f"/v1/{path}?limit={limit}")] == whole
    assert ids(http.all("/v1/starts?limit=2&newest_first=true")) == whole[::-1]
    assert len(http.all("/v1/starts?version=b:1&state=running&limit=2")) == 3


def test_starts_that_end_between_pages_are_listed_once(cluster, controllers):
    made = [start.id for start in run_replicas(cluster, "b:1", 12)]
    expected = ids(controllers[0].all("/v1/starts?version=b:1"))
    listed, cursor = [], ""
    for http in cycle(controllers):
        page = http("GET", f"/v1/starts?version=b:1&limit=2&cursor={cursor}").body
        listed += ids(page["items"])
        if not (cursor := page["next"]):
            break
        if made:
            stopped = http("DELETE", f"/v1/starts/{made.pop(len(made) // 2)}").body["id"]
            eventually(lambda: http("GET", f"/v1/starts/{stopped}").body["state"] == "stopped")  # noqa: B023
    assert listed == expected


def test_a_start_is_seen_at_once_on_every_controller_and_never_goes_back(controllers):
    order = ["queued", "placed", "running", "stopping", "stopped"]
    for writer in controllers:
        [start] = writer("POST", "/v1/starts", {"version": "b:1", "replicas": 1}).body["items"]
        path, seen = f"/v1/starts/{start['id']}", [start["state"]]
        for http in cycle(controllers):
            seen.append(http("GET", path).body["state"])
            if seen[-1] == "running":
                seen.append(writer("DELETE", path).body["state"])
            if seen[-1] not in order[:-1]:
                break
        assert seen == sorted(seen, key=order.index)
        assert writer("DELETE", path).body["state"] == "stopped"


def test_a_bulk_stop_with_an_unknown_id_stops_nothing(cluster, controllers):
    made = [start.id for start in run_replicas(cluster, "b:1", 2)]
    http = controllers[2]
    assert http("POST", "/v1/stops", {"ids": [*made, "s-0"]}).refusal == (404, "unknown_start")
    assert ids(http.all("/v1/starts?state=running")) == made
    stopped = http("POST", "/v1/stops", {"version": "b:1"}).body["items"]
    assert sorted(ids(stopped)) == made
    assert {start["state"] for start in stopped} <= {"stopping", "stopped"}


@pytest.mark.parametrize("adopted", [False, True])
async def test_a_stop_that_a_restore_overtook_is_not_acknowledged(adopted):
    running = Start("s-1", StartSpec("m:1"), State.RUNNING, 0.0)
    api = AsyncMock()
    api.read_starts.side_effect = [[running], [running] if adopted else []]
    api.core.submit.return_value = Outcome()
    with pytest.raises(WeightlineError, match="restored") as raised:
        await stop_start(api, running.name, None)
    assert raised.value.reason.code is Code.CATALOG_UNAVAILABLE
