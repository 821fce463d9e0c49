"""Saves and stops by id honour their keys: one that was given up, or that is out of time, changes nothing."""

import time
from unittest.mock import AsyncMock

import pytest
from msgspec.structs import replace

from tests.support.clusters.api import Http
from tests.support.clusters.local import publish
from weightline.client import ClusterFile
from weightline.common.config import OriginAccess
from weightline.controller.api import saving, stops
from weightline.origin.layout import version_key
from weightline.origin.store import Origin
from weightline.policy.scheduler.scheduler import STOP_SLICE
from weightline.policy.state import CatalogState
from weightline.records.commands import Outcome
from weightline.records.keys import timed
from weightline.records.reasons import Code, WeightlineError
from weightline.records.starts import Start, StartSpec, State
from weightline.records.versions import Terms
from weightline.records.views import StopBody, VersionBody

PIN = {"version": "a:1", "replicas": 1, "runtime": "pin", "gpus": 0}


@pytest.fixture(scope="module")
def http(shared_up):
    cluster = shared_up(machines=1, controllers=1)
    publish(cluster, "a:1", 1000, warm=0)
    publish(cluster, "b:1", 2000, warm=0)
    made = Http(cluster)
    made.cluster = cluster
    return made


def save(http, version: str, like: str, **headers: str):
    body = {"files": http("GET", f"/v1/versions/{like}").body["files"], "warm": 0}
    return http("PUT", f"/v1/versions/{version}", body, **headers)


def give_up(http, key: str):
    return http("DELETE", "/v1/deployments/none", Idempotency_Key=key)


def start(http) -> str:
    return http("POST", "/v1/starts", PIN).body["items"][0]["id"]


def stop(http, method: str, id: str, key: str):
    if method == "DELETE":
        return http(method, f"/v1/starts/{id}", Idempotency_Key=key)
    return http(method, "/v1/stops", {"ids": [id]}, Idempotency_Key=key)


def is_live(http, id: str) -> bool:
    return http("GET", f"/v1/starts/{id}").body["state"] in ("queued", "placed", "running")


@pytest.mark.parametrize("error_s", [-3600, 3600])
def test_a_save_that_is_out_of_time_leaves_its_name_free(http, error_s):
    version, key = f"late:t{error_s}", timed(time.time() + error_s, 9, "save")
    for _ in range(2):
        reply = save(http, version, "a:1", Idempotency_Key=key)
        assert (reply.status, reply.body["reason"]["cause"]) == (409, "out_of_time")
    assert http("GET", f"/v1/versions/{version}").status == 404
    assert save(http, version, "b:1", Idempotency_Key=timed(time.time(), 600, version)).status == 200


def test_a_save_can_be_repeated_and_then_holds_its_key(http):
    for _ in range(2):
        assert save(http, "twice:1", "a:1", Idempotency_Key="twice").status == 200
    assert give_up(http, "twice").refusal == (409, "key_conflict")


async def test_a_save_that_may_yet_claim_its_name_is_not_reported_as_given_up(http):
    # A record that cannot be read stops the save at its claim, where a paused controller may stand too.
    access = ClusterFile.load(http.cluster.layout.cluster_file)
    bucket = Origin(OriginAccess(url=access.origin), token=access.origin_token or access.token).bucket
    await bucket.put(version_key("begun:1"), b"no record")
    assert save(http, "begun:1", "a:1", Idempotency_Key="begun").status == 503
    reply = give_up(http, "begun")
    assert (reply.status, reply.body["reason"].get("cause")) == (503, "save_begun")
    await bucket.delete(version_key("begun:1"))
    assert save(http, "begun:1", "a:1", Idempotency_Key="begun").status == 200
    assert give_up(http, "begun").refusal == (409, "key_conflict")


async def test_a_refusal_after_the_claim_leaves_the_outcome_unknown(monkeypatch):
    monkeypatch.setattr(saving, "_refuse_as_the_leader_would", AsyncMock())
    api = AsyncMock(state=CatalogState(), **{"core.now": float})
    api.core.names.is_taken_by_another = lambda _: False
    api.core.lost_names.had_other_bytes.return_value = False
    api.core.witnesses.objection_to.return_value = None
    api.core.origin.confirm_hold.side_effect = WeightlineError(Code.CONFLICT, "a purge took the hold")
    with pytest.raises(WeightlineError, match="a purge took") as raised:
        await saving.save_new(api, "m:1", [], VersionBody(()), Terms(), None, "")
    assert raised.value.reason.code is Code.CATALOG_UNAVAILABLE


@pytest.mark.parametrize("method", ["DELETE", "POST"])
def test_a_stop_that_was_given_up_or_is_out_of_time_stops_nothing(http, method):
    id = start(http)
    assert give_up(http, method).status == 404
    assert stop(http, method, id, method).refusal == (409, "key_conflict")
    assert stop(http, method, id, timed(time.time() - 70, 9, method)).body["reason"]["cause"] == "out_of_time"
    assert is_live(http, id)


def test_a_stop_can_be_repeated_whatever_has_ended_since(http):
    ids = [start(http), start(http)]
    assert http("DELETE", f"/v1/starts/{ids[0]}").status == 200
    for listed, key in [(ids, "again"), (ids, "again"), (ids[::-1], "again"), (ids, "anew")]:
        reply = http("POST", "/v1/stops", {"ids": listed}, Idempotency_Key=key)
        assert [item["id"] for item in reply.body["items"]] == listed
        assert {item["state"] for item in reply.body["items"]} <= {"stopping", "stopped"}


@pytest.mark.parametrize("write", ["stop", "unknown", "empty", "saved", "taken", "fleet"])
def test_these_writes_give_up_another_too(http, write):
    strangers = {"machines": [f"x{number}" for number in range(600)]}
    status = {
        "stop": lambda: stop(http, "POST", start(http), write),
        "unknown": lambda: stop(http, "DELETE", "s-0", write),
        "empty": lambda: http("POST", "/v1/stops", {}, Idempotency_Key=write),
        "saved": lambda: save(http, "a:1", "a:1", Idempotency_Key=write),
        "taken": lambda: save(http, "a:1", "b:1", Idempotency_Key=write),
        "fleet": lambda: http("POST", "/v1/fleet/cordon", strangers, Idempotency_Key=write),
    }[write]().status
    assert status == {"unknown": 404, "taken": 409, "fleet": 404}.get(write, 200)
    late = http("PUT", "/v1/deployments/late", {"version": "a:1", "replicas": 0}, Idempotency_Key=write)
    assert late.refusal == (409, "key_conflict")


def test_a_start_and_its_later_stop_may_share_a_key(http):
    id = http("POST", "/v1/starts", PIN, Idempotency_Key="job").body["items"][0]["id"]
    assert stop(http, "DELETE", id, "job").status == 200
    assert not is_live(http, id)


def api_with(starts: list[Start]) -> AsyncMock:
    known = {start.name: start for start in starts}

    async def submit(command, key):
        if key != "met a restore":
            known.update({id: replace(known[id], state=State.STOPPED) for id in command.ids})
        return Outcome()

    api = AsyncMock()
    api.read_starts.side_effect, api.core.submit.side_effect = lambda ids: [known[id] for id in ids], submit
    return api


def running(count: int) -> list[Start]:
    return [Start(f"s-{number:05}", StartSpec("m:1"), State.RUNNING, 0.0) for number in range(count)]


async def test_each_copy_of_a_large_stop_makes_the_same_slices():
    starts = running(STOP_SLICE + 1)
    api, body = api_with(starts), StopBody(tuple(start.name for start in starts))
    for _ in range(2):
        await stops.stop_starts(api, body, "key")
    sent = [(call.args[0].ids, call.args[1]) for call in api.core.submit.call_args_list]
    assert sent == [(body.ids[:-1], "key"), (body.ids[-1:], "key/1")] * 2


async def test_a_stop_that_met_a_restore_is_finished_under_the_same_key():
    api = api_with(running(1))
    await stops.stop_starts(api, StopBody(("s-00000",)), "met a restore")
    assert (await api.read_starts(["s-00000"]))[0].state is State.STOPPED


@pytest.mark.parametrize("method", ["PUT", "PATCH"])
def test_a_key_in_a_deployments_body_does_not_hide_the_headers(http, method):
    def write(key: str):
        path = f"/v1/deployments/{name}" + "?create=true" * (method == "PATCH")
        return http(method, path, {"version": "a:1", "replicas": 0, "key": name}, Idempotency_Key=key)

    name = method.lower()
    assert give_up(http, f"{name}-void").status == 404
    assert write(f"{name}-void").refusal == (409, "key_conflict")
    late = timed(time.time() - 70, 9, name)
    assert [write(late).body["reason"]["cause"] for _ in range(2)] == ["out_of_time"] * 2
    assert http("GET", f"/v1/deployments/{name}").status == 404
    assert write(f"{name}-good").status == 200
    assert give_up(http, f"{name}-good").refusal == (409, "key_conflict")
    assert http("DELETE", f"/v1/deployments/{name}").status == 200
    assert write(f"{name}-retry").status == 200
    assert http("GET", f"/v1/deployments/{name}").status == 404


def test_a_repeated_write_of_a_deployment_uses_up_its_header_too(http):
    body = {"version": "a:1", "replicas": 0, "key": "spent"}
    for header in ("spent-first", "spent-second"):
        assert http("PUT", "/v1/deployments/spent", body, Idempotency_Key=header).status == 200
    assert give_up(http, "spent-second").status == 409


@pytest.mark.parametrize("own_key", ["used", timed(1e9, 9, "run out")])
def test_so_does_one_whose_own_key_is_refused(http, own_key):
    give_up(http, "used")
    id, body = start(http), {"version": "a:1", "replicas": 0, "key": own_key}
    for header in (f"{id}-first", f"{id}-second"):
        assert http("PUT", "/v1/deployments/refused", body, Idempotency_Key=header).status == 409
        assert stop(http, "DELETE", id, header).refusal == (409, "key_conflict")
    assert is_live(http, id)
