"""Tokens, bad input and overload, over plain HTTP."""

import tomllib
from contextlib import ExitStack

import pytest
from prometheus_client.parser import text_string_to_metric_families

from tests.support.clusters.api import Http
from tests.support.clusters.local import eventually, publish
from weightline.client import ClusterFile
from weightline.common import config
from weightline.controller.api.routes import Lane
from weightline.controller.api.server import MAX_IN_PROGRESS, ROUTES
from weightline.records.limits import MAX_REQUEST_BYTES

FILE = {"path": "a.bin", "bytes": 1, "sha256": "0" * 64}
START = {"version": "m:1", "replicas": 1}


@pytest.fixture(scope="module")
def http(cluster):
    publish(cluster, "m:1", warm=0)
    return Http(cluster)


def tokens_file(cluster):
    return cluster.layout.config("c0").with_name("tokens.toml")


def test_every_call_needs_a_token_of_its_role(cluster):
    tokens = {role: listed[0] for role, listed in tomllib.loads(tokens_file(cluster).read_text()).items()}
    roles = ["metrics", "read", "start", "gate", "admin"]
    for route in ROUTES:
        path = route.path.replace("{", "").replace("}", "")
        for token in ("", "wrong", "\xff", tokens["join"]):
            assert Http(cluster, token=token)(route.method, path).refusal == (401, "unauthorized"), path
        for role in roles[: roles.index(route.role)]:
            assert Http(cluster, token=tokens[role])(route.method, path).refusal == (403, "forbidden"), path
        if route.role != "gate":
            assert Http(cluster, token=tokens["gate"])(route.method, path).refusal == (403, "forbidden"), path
        assert route.role != "gate" or path.startswith("/v1/kubernetes/")
        assert route.role != "read" or route.method == "GET" or path in ("/v1/lookups", "/v1/estimates")
    assert Http(cluster, token=tokens["read"])("GET", "/v1/machines").status == 200


def test_every_call_refuses_a_field_or_condition_that_it_would_not_honour(http):
    conditional = {"set_deployment", "change_deployment", "roll_back", "promote", "delete_deployment"}
    for route in ROUTES:
        path, call = route.path.replace("{", "").replace("}", ""), route.handler.__name__
        if call != "restore_catalog":
            reply = http(route.method, path, {"no_such_field": True})
            assert reply.refusal == (400, "bad_request"), call
            assert "no_such_field" in reply.message or "takes no body" in reply.message, call
        for header in ("If-Match", "If-None-Match", "If-Unmodified-Since") if route.method != "GET" else ():
            if header != "If-Match" or call not in conditional:
                assert f"does not honour {header}" in http(route.method, path, **{header: "*"}).message, call
    for empty in (b"", b"{}", b" { }\n", b"null"):
        assert http("GET", "/v1/machines", empty).status == 200


@pytest.mark.parametrize("field", ["part", "machines", "priority"])
@pytest.mark.parametrize("number", [2**64, -(2**63) - 1])
def test_a_number_that_no_message_could_carry_is_refused(http, field, number):
    pod = {"owner": {"namespace": "n", "name": "p", "uid": "u"}, "spec": {"version": "m:1", field: number}}
    reply = http("POST", "/v1/kubernetes/pods", {"pods": [pod]})
    assert reply.refusal == (400, "bad_request") and "64 bits" in reply.message


def test_the_token_for_scraping_opens_only_metrics(cluster):
    [token] = config.load(tokens_file(cluster), config.Tokens).metrics
    scraper = Http(cluster, token=token)
    assert scraper("GET", "/metrics").status == 200
    assert scraper("GET", "/v1/starts/s-1/logs").refusal == (403, "forbidden")
    assert [route.path for route in ROUTES if route.role == "metrics"] == [
        "/metrics",
        "/v1/metrics/targets",
        "/v1/metrics/agents/{name}",
    ]
    scraper.url = ClusterFile.load(cluster.layout.cluster_file).origin
    assert scraper("GET", "/metrics").status == 200
    assert scraper("GET", "/weights?list-type=2").status == 403


def test_a_token_can_be_added_and_withdrawn_without_a_restart(cluster):
    before = config.load(tokens_file(cluster), config.Tokens)
    newcomer = Http(cluster, token="n" * 32)
    config.save(tokens_file(cluster), config.Tokens(admin=before.admin, read=(newcomer.token,)))
    with newcomer.open("GET", "/v1/events") as stream:
        assert stream.status == 200
        config.save(tokens_file(cluster), before)
        stream.read()
    assert newcomer("GET", "/v1/machines").status == 401


@pytest.mark.parametrize(
    ("call", "body", "status", "code", "cause"),
    [
        ("POST /v1/starts", b"{", 400, "bad_request", "not valid JSON"),
        ("POST /v1/starts", b"", 400, "bad_request", "not valid JSON"),
        ("POST /v1/starts", b'{"version": "\xff"}', 400, "bad_request", "not valid JSON"),
        ("POST /v1/starts", [], 400, "bad_request", "object"),
        ("POST /v1/starts", {"version": "m:1"}, 400, "bad_request", "replicas"),
        ("POST /v1/starts", START | {"replicas": 0}, 400, "bad_request", "replicas"),
        ("POST /v1/starts", START | {"replicas": True}, 400, "bad_request", "replicas"),
        ("POST /v1/starts", START | {"replicas": 10**9}, 400, "bad_request", "5000"),
        ("POST /v1/starts", START | {"gpus": -1}, 400, "bad_request", "gpus"),
        ("POST /v1/starts", START | {"gpu": 1}, 400, "bad_request", "did you mean `gpus`"),
        ("POST /v1/starts", START | {"wth": {}}, 400, "bad_request", "did you mean `with`"),
        ("POST /v1/starts", START | {"command": ["sh"]}, 400, "bad_request", "unknown field 'command'"),
        ("POST /v1/starts", START | {"params": {"a": "\0"}}, 400, "bad_request", "NUL"),
        ("POST /v1/starts", START | {"labels": {"a": "b" * 5000}}, 413, "too_large", "limit"),
        ("POST /v1/starts", START | {"version": "m:2"}, 404, "unknown_version", "m:2"),
        ("POST /v1/starts", START | {"version": "m"}, 404, "unknown_version", "no tag"),
        ("POST /v1/stops", {"ids": ["s-0"]}, 404, "unknown_start", "s-0"),
        ("POST /v1/stops", {"version": "m:2"}, 404, "unknown_version", "m:2"),
        ("GET /v1/starts/s-0", None, 404, "unknown_start", "s-0"),
        ("DELETE /v1/starts/s-0", None, 404, "unknown_start", "s-0"),
        ("GET /v1/starts/%ff%00", None, 400, "bad_request", "URL"),
        ("GET /v1/starts?state=runing", None, 400, "bad_request", "running"),
        ("GET /v1/starts?verison=m:1", None, 400, "bad_request", "did you mean `version`"),
        ("GET /v1/starts?verison=", None, 400, "bad_request", "did you mean `version`"),
        ("GET /v1/machines?state=redy", None, 400, "bad_request", "use ready, "),
        ("GET /v1/starts?limit=5001", None, 400, "bad_request", "limit"),
        ("GET /v1/starts?limit=1&limit=2", None, 400, "bad_request", "twice"),
        ("GET /v1/machines?cursor=m0", None, 400, "bad_request", "cursor"),
        ("GET /v1/machines/m9", None, 404, "unknown_machine", "m9"),
        ("POST /v1/fleet/cordon", {"machines": ["m0", "m9"]}, 404, "unknown_machine", "m9"),
        ("GET /v1/deployments/d", None, 404, "unknown_deployment", "'d'"),
        ("PUT /v1/deployments/a%20b", START, 400, "bad_request", "deployment name"),
        ("PUT /v1/deployments/d", START | {"version": "m:2"}, 404, "unknown_version", "m:2"),
        ("PUT /v1/deployments/d", START | {"max_surge": 0}, 400, "bad_request", "max_surge"),
        ("PUT /v1/versions/m:1", {"files": [FILE]}, 409, "version_conflict", "m:1"),
        ("PUT /v1/versions/m:2", {"files": [FILE]}, 409, "conflict", "a.bin"),
        ("PUT /v1/versions/m:2", {"files": [FILE | {"path": "../a"}]}, 400, "bad_request", ".."),
        ("PUT /v1/versions/m:2", {"files": [FILE | {"path": "/a"}]}, 400, "bad_request", "absolute"),
        ("PUT /v1/versions/m:2", {"files": [FILE], "version": "m:3"}, 400, "bad_request", "m:3"),
        ("PUT /v1/versions/m:2", {"files": [FILE], "bytes": 2}, 400, "bad_request", "add up"),
        ("POST /v1/versions/m:1/purge", None, 409, "conflict", "retire"),
        ("GET /v1/nothing", None, 404, "not_found", "/v1/nothing"),
        ("PATCH /v1/starts", None, 405, "method_not_allowed", "GET, POST"),
    ],
)
def test_bad_input_gets_its_cause_and_changes_nothing(http, call, body, status, code, cause):
    reply = http(*call.split(), body)
    assert reply.refusal == (status, code)
    assert cause in reply.message
    assert http("GET", "/v1/starts").body == {"items": [], "next": None}
    summary = http("GET", "/v1/status").body
    assert (summary["versions"], summary["deployments"], summary["machines"]["cordoned"]) == (1, 0, 0)


def test_huge_and_deep_bodies_are_refused(http):
    assert http("POST", "/v1/starts", b" " * (MAX_REQUEST_BYTES + 1)).refusal == (413, "too_large")
    assert http("PUT", "/v1/versions/m:2", b'{"x": ' + b"[" * 100_000).refusal == (400, "bad_request")


def test_a_version_can_be_put_back_as_it_was_read(http):
    version = http("GET", "/v1/versions/m:1").body
    assert version["bytes"] == sum(file["bytes"] for file in version["files"])
    assert http("PUT", "/v1/versions/m:1", version).body == version


def test_a_caller_at_its_limit_is_refused_at_once_but_other_calls_and_callers_are_not(http):
    with ExitStack() as streams:
        for _ in range(MAX_IN_PROGRESS[Lane.STREAM]):
            assert streams.enter_context(http.open("GET", "/v1/events")).status == 200
        refused = http("GET", "/v1/events")
        assert refused.refusal == (429, "overloaded")
        assert refused.headers["Retry-After"] == "1"
        assert http("GET", "/v1/machines").status == 200
        assert streams.enter_context(http.open("GET", "/v1/events", User_Agent="another")).status == 200
    eventually(lambda: 'in_progress{lane="stream"} 0.0' in http("GET", "/metrics").body)


def test_metrics_parse_and_count_machines(http):
    families = {
        family.name: family for family in text_string_to_metric_families(http("GET", "/metrics").body)
    }
    assert sum(sample.value for sample in families["weightline_machines"].samples) == 3
    assert families["weightline_api_requests"].samples


@pytest.mark.parametrize(
    ("path", "notice"),
    [
        ("starts?version=m:2", "there is no version called 'm:2'"),
        ("starts?machine=m9&deployment=d", "no machine called 'm9'; there is no deployment called 'd'"),
        ("copies?version=m", "it has no tag"),
        ("copies?machine=m0,m1", "there is no machine called 'm0,m1'"),
        ("machines?rack=R0", "there is no rack called 'R0'"),
    ],
)
def test_an_empty_list_says_which_filter_names_nothing(http, path, notice):
    reply = http("GET", f"/v1/{path}")
    assert (reply.status, reply.body["items"]) == (200, [])
    assert notice in reply.body["notice"]


@pytest.mark.parametrize("path", ["starts?version=m:1&machine=m0&state=lost", "machines?rack=r0&state=dead"])
def test_a_list_that_is_merely_empty_has_no_notice(http, path):
    assert http("GET", f"/v1/{path}").body == {"items": [], "next": None}


def test_a_modest_program_with_the_same_address_and_token_passes(up):
    http = Http(up(machines=0, controllers=1))
    assert http("GET", "/v1/cluster", User_Agent="modest").status == 200
    with ExitStack() as streams:

        def status_for(program: str) -> int:
            return streams.enter_context(http.open("GET", "/v1/events", User_Agent=program)).status

        flood = [status_for(f"flood {number}") for number in range(MAX_IN_PROGRESS[Lane.STREAM] + 1)]
        assert (flood[-1], status_for("modest")) == (429, 200)
