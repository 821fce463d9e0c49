"""A change that arrives after its caller has given it up does nothing, whoever has written since."""

import json
import time
from contextlib import closing
from http.client import HTTPConnection
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock
from urllib.parse import urlsplit

import pytest
from msgspec.structs import replace

from tests.support.clusters.api import Http
from tests.support.clusters.local import eventually, publish
from weightline.cli.machines import forget
from weightline.client import Client, Code, WeightlineError
from weightline.client.controllers import Controllers
from weightline.controller.api import fleet
from weightline.controller.api.server import ANSWER_WITHIN_S
from weightline.lab.blueprint import Kind
from weightline.records.commands import SetDuty
from weightline.records.deployments import Deployment, RollLimits
from weightline.records.keys import refusal_for_time, timed
from weightline.records.reasons import Reason
from weightline.records.starts import StartSpec
from weightline.records.views import MachinesBody


@pytest.fixture(scope="module")
def cluster(shared_up):
    made = shared_up(machines=1)
    publish(made, "m:1", warm=0)
    return made


@pytest.mark.parametrize("change", ["scale", "drain"])
def test_a_call_that_one_client_gave_up_cannot_undo_anothers(cluster, monkeypatch, change):
    held = []

    def hold(_, call, *__):
        held.append(call)
        time.sleep(call.timeout_s)
        raise WeightlineError(Code.CATALOG_UNAVAILABLE, "a proxy holds it")

    with cluster.client() as first, cluster.client() as second:
        (machine,) = (each.name for each in second.machines())
        first._timeout_s = 0.2
        with monkeypatch.context() as patch, pytest.raises(WeightlineError):
            patch.setattr(Controllers, "ask", hold)
            first.scale("chat", "m:1", 0, drain_s=1) if change == "scale" else first.manage("drain", machine)
        second.scale("chat", "m:1", 0, drain_s=4)
        second.manage("uncordon", machine)
        (late,) = held
        reply = Http(cluster)(
            late.method, late.path, late.body, Idempotency_Key=late.headers["Idempotency-Key"]
        )
        assert reply.status == 409
        assert (second.get_deployment("chat").drain_s, second.get_machine(machine).state) == (4, "ready")
        first._timeout_s = 9
        assert first.update_deployment("chat", drain_s=2).drain_s == 2


@pytest.mark.parametrize("error_s", [-3600, 3600])
def test_a_client_with_a_wrong_clock_can_make_changes(cluster, monkeypatch, error_s):
    clocks = SimpleNamespace(time=lambda: time.time() + error_s, monotonic=time.monotonic)
    monkeypatch.setattr("weightline.client.given_up.time", clocks, raising=False)
    with cluster.client() as client:
        assert client.scale("skewed", "m:1", 0, drain_s=7).drain_s == 7
        assert client.delete_deployment("skewed") == []


def test_the_forget_command_gives_its_key_a_time(monkeypatch):
    def note(_, call, *__):
        sent.append(call.headers["Idempotency-Key"])
        raise WeightlineError(Code.NOT_FOUND, "noted")

    sent = []
    monkeypatch.setattr(Controllers, "ask", note)
    monkeypatch.setattr(Client, "from_file", lambda *_, **__: Client("http://127.0.0.1:1", "token"))
    with pytest.raises(WeightlineError):
        forget("m0")
    for key in (sent[-1], f"{sent[-1]}/100"):
        assert refusal_for_time(key, time.time() + 3600)


async def test_only_the_leaders_clock_judges_the_key_of_a_forget():
    async def confirm(machines, drain_first):
        await drain_first(machines)
        return ()

    api = AsyncMock(machine=Mock(), state=Mock(starts_on={}, enrolments={}))
    api.core.departures.confirm, api.core.catalog.read.return_value, api.core.now = confirm, {}, lambda: 0.0
    api.core.submit.side_effect = WeightlineError(Code.CATALOG_UNAVAILABLE, "noted")
    with pytest.raises(WeightlineError):
        await fleet.forget(api, MachinesBody(("m0",)), timed(100, 9, "key"))
    command, key = api.core.submit.call_args.args
    assert isinstance(command, SetDuty) and refusal_for_time(key, 200) and not refusal_for_time(key, 101)


def test_a_keys_record_keeps_only_what_the_reply_shows():
    shown = Deployment(
        "chat", StartSpec("m:1"), 1, RollLimits(), 5.0, halted=True, reason=Reason(Code.BAD_RELEASE, "x")
    )
    learnt = replace(shown, failed_on={"m0": 1}, stuck=("s",), why_halted=shown.reason, last_good=shown.spec)
    assert learnt.as_shown == shown


def test_a_late_call_is_refused_and_a_controller_without_the_catalog_names_the_way_on(up):
    cluster = up(machines=1)
    publish(cluster, "m:1")
    headers = {"Authorization": f"Bearer {json.loads(cluster.layout.cluster_file.read_text())['token']}"}
    address = urlsplit(cluster.nodes(Kind.CONTROLLER)[0].url).netloc

    cluster.fault("pause", "c0")
    with closing(HTTPConnection(address)) as connection, closing(HTTPConnection(address)) as slow:
        connection.request("POST", "/v1/starts", json.dumps({"version": "m:1"}), headers)
        time.sleep(1.5)
        # Its body never comes. It is read with time left, and its deadline must count what it has waited.
        slow.request("POST", "/v1/starts", None, headers | {"Content-Length": "10"})
        sent_at = time.monotonic()
        time.sleep(ANSWER_WITHIN_S - 1.3)
        cluster.fault("resume", "c0")
        assert connection.getresponse().status == 429
        assert slow.getresponse().status >= 400 and time.monotonic() - sent_at < 10
    with cluster.client() as client:
        assert list(client.starts()) == []

    def cause() -> str | None:
        with closing(HTTPConnection(address)) as connection:
            connection.request("GET", "/v1/starts", None, headers)
            return json.load(connection.getresponse()).get("reason", {}).get("cause")

    # A folder in the place of the replica's list of revoked certificates keeps its etcd from starting.
    cluster.fault("kill", "c0")
    (revoked,) = cluster.layout.disk("c0").glob("catalog/revoked.crl")
    revoked.unlink()
    revoked.mkdir()
    cluster.fault("restart", "c0")
    eventually(lambda: cause() == "ask_another")
