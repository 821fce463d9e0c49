"""A write's reply tells what that write did, and a copy of it that comes late changes nothing."""

from unittest.mock import ANY, AsyncMock, Mock

import msgspec
import pytest

from tests.support.clusters.api import Http
from tests.support.clusters.local import publish
from weightline.client import Code, WeightlineError
from weightline.client.controllers import Controllers
from weightline.controller.api.fleet import SLICE, forget
from weightline.records.commands import StopStarts
from weightline.records.starts import RefusedCall, Request
from weightline.records.views import MachinesBody, VersionBody, VersionView


@pytest.fixture(scope="module")
def http(shared_up):
    cluster = shared_up(machines=1)
    publish(cluster, "m:1", warm=0)
    made = Http(cluster)
    made.cluster, made.files = cluster, made("GET", "/v1/versions/m:1").body["files"]
    return made


def save(http, version: str) -> None:
    assert http("PUT", f"/v1/versions/{version}", {"files": http.files, "warm": 0}).status == 200


def test_a_refused_retire_stays_refused(http):
    save(http, "needed:1")
    body = {"version": "needed:1", "replicas": 1, "runtime": "pin"}
    assert http("PUT", "/v1/deployments/user", body).status == 200
    assert http("POST", "/v1/versions/needed:1/retire", Idempotency_Key="retire").status == 409
    assert http("DELETE", "/v1/deployments/user").status == 200
    assert http("POST", "/v1/versions/needed:1/retire", Idempotency_Key="retire").status == 409
    assert not http("GET", "/v1/versions/needed:1").body["retired"]


def test_a_refused_stop_does_not_stop_later_starts(http):
    assert http("POST", "/v1/stops", {"version": "later:1"}, Idempotency_Key="stop").status == 404
    save(http, "later:1")
    (start,) = http("POST", "/v1/starts", {"version": "later:1", "replicas": 1, "runtime": "pin"}).body[
        "items"
    ]
    assert http("POST", "/v1/stops", {"version": "later:1"}, Idempotency_Key="stop").status == 404
    assert http("GET", f"/v1/starts/{start['id']}").body["state"] in ("queued", "placed", "running")


def test_a_refusal_that_the_leader_never_saw_uses_up_its_key(http):
    machines = [http("GET", "/v1/machines").body["items"][0]["name"]] * (SLICE + 1)
    assert (
        http("POST", "/v1/fleet/cordon", {"machines": [*machines, "no"]}, Idempotency_Key="c").status == 404
    )
    assert http("POST", "/v1/fleet/cordon", {"machines": machines}, Idempotency_Key="c").status == 409


@pytest.mark.parametrize("method", ["PUT", "PATCH"])
def test_a_reply_shows_its_own_write_whatever_has_followed(http, method):
    save(http, "other:1")
    path, mine = f"/v1/deployments/{method.lower()}", {"version": "m:1", "replicas": 0, "drain_s": 7}
    assert http("PUT", path, mine | {"drain_s": 1}).status == 200
    first = http(method, path, mine, Idempotency_Key=method).body
    assert http("PATCH", path, {"version": "other:1"}).status == 200
    again = http(method, path, mine, Idempotency_Key=method).body
    assert (again["version"], again["etag"], again["settled"]) == ("m:1", first["etag"], False)
    assert http("PUT", path, mine, If_Match=again["etag"]).status == 412
    assert http("DELETE", path).status == 200
    assert http(method, path, mine, Idempotency_Key=method).body == again


def test_a_call_that_the_client_gave_up_cannot_undo_its_next(http, monkeypatch):
    held = []

    def hold(_, call, *__):
        held.append(call)
        raise WeightlineError(Code.CATALOG_UNAVAILABLE, "a proxy holds it")

    with http.cluster.client() as client:
        client.scale("chat", "m:1", 0)
        with monkeypatch.context() as patch, pytest.raises(WeightlineError):
            patch.setattr(Controllers, "ask", hold)
            client.update_deployment("chat", drain_s=1)
        client.update_deployment("chat", drain_s=4)
        (late,) = held
        http(late.method, late.path, late.body, Idempotency_Key=late.headers["Idempotency-Key"])
        assert client.get_deployment("chat").drain_s == 4


def test_a_mistyped_field_saves_nothing_but_a_reply_can_be_put_back(http):
    assert http("PUT", "/v1/versions/typo:1", {"files": http.files, "gpu": 4}).refusal == (400, "bad_request")
    assert http("PUT", "/v1/versions/m:1", http("GET", "/v1/versions/m:1").body).status == 200
    names = [
        {field.encode_name for field in msgspec.structs.fields(one)} for one in (VersionView, VersionBody)
    ]
    assert names[0] <= names[1]


def test_a_name_that_no_url_can_hold_is_refused_at_once(http):
    with http.cluster.client() as client, pytest.raises(WeightlineError, match="far too long"):
        client.retire("m" * 9000 + ":1")


@pytest.mark.parametrize("is_late", [False, True])
async def test_a_forget_that_the_check_of_copies_refuses_uses_up_its_key(is_late):
    async def confirm(machines, drain_first):
        if is_late:
            await drain_first(machines)
        raise WeightlineError(Code.CONFLICT, "still being checked", "last_copy_unchecked")

    api = AsyncMock(machine=Mock(), state=Mock(starts_on={}, enrolments={}))
    api.core.departures.confirm = confirm
    api.core.catalog.read.return_value = {"key": Request("key", "of another call", ())}
    with pytest.raises(WeightlineError) as refused:
        await forget(api, MachinesBody(("m0",)), "key")
    spent = StopStarts(spent_on=RefusedCall(ANY, refused.value.reason))
    api.core.submit.assert_called_once_with(spent, "key")
