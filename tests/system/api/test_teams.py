"""A team's token neither changes nor sees what is another's. The calls come from the server's own list."""

import json
import re
from collections.abc import Iterator
from itertools import product
from types import SimpleNamespace
from urllib.parse import quote, urlencode

import pytest
from msgspec.structs import fields

from tests.support.clusters.api import Http
from tests.support.clusters.local import eventually, write_model
from tests.support.clusters.sites import await_state, refusal_of, run_in
from tests.support.clusters.teams import client_with
from weightline.client import State
from weightline.controller.api import access, changes
from weightline.controller.api.routes import Lane, Route
from weightline.controller.api.server import ROUTES
from weightline.records.views import DeploymentBody, DeploymentView

NAMING = {"version", "base", "with", "deployment", "id", "ids", "name"}
NAMING_NOTHING = {
    *("limit", "cursor", "newest_first", "state", "rack", "machine", "machines", "same", "principal"),
    *("replicas", "gpus", "runtime", "params", "labels", "key", "priority", "preemptible", "anywhere"),
    *("regions", "max_bytes", "rank", "files", "used_here", "copies", "keep", "force", "bytes", "warm"),
    *("folders", "only_in", "allow_guest", "parts", "patches", "in_memory", "published_at", "delta_bytes"),
    *("part_copies", "retired", "purged", "origin_broken", "last_used_at", "unheard", "site", "last"),
    *("used_within_s", "dry_run", "max_surge", "max_unavailable", "drain_s", "min_ready_s", "canary"),
    *("standby", "reload", "create", "alias", "attached", "filter", "window_s", "search", "show", "before"),
    "digest",  # It is compared only with that of the version, which is checked.
    *("restart", "latest", "keep_labels", "published_from", "published_by"),
    # What only a deployment's reply has is ignored when that is put back.
    *{*DeploymentView.__struct_encode_fields__} - {*DeploymentBody.__struct_encode_fields__, "name"},
    *("spans", "made_for"),  # The second is only compared with the version of the deployment's own starts.
    "focus",  # Like a search, it finds nothing of another team's.
    *("mirrored", "progress", "keep_if_damaged"),
    "in_force",  # It adds only the rules on names that the team may use.
}
UNLOGGED = {
    *("create_starts", "stop_start", "stop_starts", "steer_pods", "describe_nodes"),
    *("look_up_starts", "look_up_pods", "estimate_starts", "read_cache", "confirm_copies"),
}
FILLERS = {
    "spans": [{"path": "a", "offset": 0, "length": 1}],
    "replicas": 1,
    "copies": 0,
    "last": 9,
    "files": [{"path": "a", "bytes": 1, "sha256": "0" * 64}],
}


def arguments_of(route: Route) -> Iterator[tuple[str, str, bool]]:
    """Where each goes, its name, and whether it is required."""
    yield from (("path", name, True) for name in re.findall(r"\{(\w+)\}", route.path))
    for part in route.takes.keys() & {"query", "body"}:
        yield from ((part, field.encode_name, field.required) for field in fields(route.takes[part]))


def test_each_argument_of_an_open_call_is_checked_or_names_nothing_that_a_team_owns():
    assert {route.handler.__name__ for route in ROUTES} >= access.OPEN
    taken = {name for route in filter(access.is_open, ROUTES) for _, name, _ in arguments_of(route)}
    assert not taken - NAMING - NAMING_NOTHING


def test_each_write_but_starts_and_stops_is_logged():
    writes = {route.handler.__name__ for route in ROUTES if route.method != "GET"}
    assert writes - UNLOGGED == changes.ACTIONS.keys()


@pytest.fixture(scope="module")
def fleet(shared_up, tmp_path_factory):
    """Two teams with one of everything in each of two sites. Their models share a file."""
    lab = shared_up(sites=2, machines=1, controllers=1)
    await_state(lab, "s0", "s1", "reachable")
    await_state(lab, "s1", "s0", "reachable")
    folder, fleet = tmp_path_factory.mktemp("models"), SimpleNamespace(lab=lab)
    with lab.client("s0") as admin, lab.client("s1") as other:
        admin.publish("public/base:1", write_model(folder / "base", {"w.bin": 1000}), gpus=0, warm=0)
        for name in ("rival", "ours"):
            model = write_model(folder / name, {"w.bin": 900_000}, "alike")
            admin.publish(f"{name}/m:1", write_model(model, {"own.bin": 99}, name), gpus=0, warm=0)
            admin.scale(f"{name}/d", f"{name}/m:1", 1)
            admin.set_team(name)
            token = admin.make_token(f"{name}-boss", "admin", team=name).token
            eventually(lambda name=name: name in [each.team for each in other.tokens()])
            client = client_with(lab, token)
            client.retain(f"{name}/m", 5)
            ids = {}
            for site in ("s0", "s1"):
                client.at(site).scale(f"{name}/d", f"{name}/m:1", 1)
                client.at(site).wait_for_deployment(f"{name}/d")
                client.at(site).attach(f"{name}/d", "x", "public/base:1")
                ids[site] = run_in(client.at(site), "public/base:1").id
                client.at(site).attach(ids[site], "x", f"{name}/m:1")
            setattr(fleet, name, SimpleNamespace(name=name, token=token, client=client, ids=ids))
        yield fleet


def secrets_of_rival(fleet) -> list[str]:
    return ["rival", *(start.id for start in fleet.rival.client.at("all").starts())]


def request_for(route: Route, site: str, team_for) -> tuple[str, dict | None]:
    """`team_for` says whose name each argument gets, or that it is left out."""
    given = {"path": {}, "query": {"site": site}, "body": {}}
    for part, name, required in arguments_of(route):
        if team := team_for(part, name, required):
            version, deployment, id = f"{team.name}/m:1", f"{team.name}/d", team.ids.get(site, team.ids["s0"])
            in_path = {"deployments": deployment, "retention": f"{team.name}/m"}
            given[part][name] = {
                **FILLERS,
                "version": version,
                "base": version,
                "with": {"draft": version},
                "deployment": deployment,
                "id": id,
                "ids": [id],
                "name": in_path.get(route.path.split("/")[2], "m0"),
            }.get(name, "x")
    path = route.path.format(**{name: quote(value, safe=":") for name, value in given["path"].items()})
    return f"{path}?{urlencode(given['query'])}", given["body"] if "body" in route.takes else None


def test_every_call_refuses_every_name_of_another_team_here_and_through_another_site(fleet):
    http, tried = Http(fleet.lab, token=fleet.ours.token), 0
    before = list(fleet.rival.client.at("all").changes())
    for route, site in product(ROUTES, ("s0", "s1")):
        if not access.is_open(route):
            request = request_for(route, site, lambda part, *_: part == "path" and fleet.ours)
            assert http(route.method, *request).body["reason"]["cause"] == "not_for_teams", request
            continue
        for foreign in arguments_of(route):
            if foreign[1] in NAMING and not route.path.startswith("/v1/machines"):
                request = request_for(
                    route,
                    site,
                    lambda *each, it=foreign: fleet.rival if each == it else each[2] and fleet.ours,
                )
                with http.open(route.method, *request) as response:
                    assert response.status != 200 or route.path == "/v1/lookups", request
                    reply = json.load(response)
                if route.path == "/v1/lookups":
                    assert reply["items"] == []
                elif foreign[1] in ("id", "ids"):
                    assert reply["reason"]["code"] == "unknown_start", request
                else:
                    assert reply["reason"].get("cause") == "not_its_own", (request, reply)
                tried += 1
    assert tried > 100 and list(fleet.rival.client.at("all").changes()) == before
    assert {start.state for start in fleet.rival.client.at("all").starts()} == {State.RUNNING}


def test_no_read_tells_of_another_team(fleet):
    http, hidden = Http(fleet.lab, token=fleet.ours.token), secrets_of_rival(fleet)
    reads = [route for route in ROUTES if route.role in ("read", "metrics") and access.is_open(route)]
    for route, site in product(reads, ("s0", "s1", "all")):
        if route.lane is not Lane.STREAM:
            path, body = request_for(route, site, lambda _, __, required: required and fleet.ours)
            reply = http(route.method, path.replace("/m0?site=s1", "/m1?site=s1"), body)
            assert reply.status == 200 or site == "all", (path, reply)
            assert not [word for word in hidden if re.search(rf"\b{word}\b", str(reply.body))], (path, reply)
    assert [[v["version"] for v in page] for page in http.pages("/v1/versions?limit=1")] == [
        ["ours/m:1"],
        ["public/base:1"],
    ]
    focus = http("GET", "/v1/console?focus=rival/m:1").body["focus"]
    assert focus == {"version": "rival/m:1", "holders": [], "serving": [], "waiting": [], "exists": False}
    ours = fleet.ours.client
    assert {start.team for start in ours.starts()} == {"ours"}
    assert (ours.status().deployments, ours.status().versions, ours.status().starts["running"]) == (1, 2, 2)
    assert [each["deployment"] for each in http.all("/v1/endpoints?limit=1")] == ["ours/d"]
    assert [(c.principal, c.action) for c in ours.changes(deployment="ours/d")] == [
        ("admin", "scale"),
        ("ours-boss", "scale"),
        ("ours-boss", "attach"),
    ]


@pytest.mark.parametrize("site", ["s0", "s1"])
@pytest.mark.parametrize("path", [route.path for route in ROUTES if route.lane is Lane.STREAM])
def test_no_stream_tells_of_another_team(fleet, path, site):
    marker = f"{site}-{len(path)}"
    with Http(fleet.lab, token=fleet.ours.token).open("GET", f"{path}?site={site}") as stream:
        for team in (fleet.rival, fleet.ours):
            team.client.at(site).scale(f"{team.name}/{marker}", "public/base:1", 1, drain_s=0)
            team.client.at(site).wait_for_deployment(f"{team.name}/{marker}")
        seen = ""
        while f"ours/{marker}" not in seen:
            seen += next(stream).decode()
    assert not [word for word in secrets_of_rival(fleet) if word in seen]


def test_teams_share_a_version_of_no_team_but_neither_keys_nor_stops(fleet):
    ours = fleet.ours.client
    body, made = {"version": "public/base:1", "replicas": 1}, {}
    for team, (extra, headers) in product(
        (fleet.rival, fleet.ours, fleet.ours),
        [
            ({"key": "k"}, {}),
            ({}, {"Idempotency_Key": "h"}),
            ({"key": "a", "anywhere": True, "regions": ["s1"]}, {}),
        ],
    ):
        [start] = Http(fleet.lab, token=team.token)("POST", "/v1/starts", body | extra, **headers).body[
            "items"
        ]
        assert made.setdefault(start["id"], team.name) == team.name == start["team"]
    assert len(made) == 6
    theirs = [id for id, team in made.items() if team == "rival"]
    assert all(
        refusal_of(ours.at(site).logs, id).code == "unknown_start" for id in theirs for site in ("s0", "s1")
    )
    stopped = {start.id for start in ours.stop(version="public/base:1")}
    assert made.keys() - stopped == set(theirs) and stopped.isdisjoint(secrets_of_rival(fleet))
    assert refusal_of(ours.warm, "public/base:1", 0).cause == "not_its_own"
    assert refusal_of(ours.retire, "public/base:1").cause == "not_its_own"
    assert refusal_of(ours.scale, "nobodys", "public/base:1", 0).cause == "not_its_own"
    assert refusal_of(ours.scale, "oursx/d", "public/base:1", 0).cause == "not_its_own"


def test_a_team_can_give_up_a_call_whose_outcome_is_unknown(fleet):
    http = Http(fleet.lab, token=fleet.ours.token)
    assert http("DELETE", "/v1/deployments/(none)", Idempotency_Key="late").status == 404
    late = http("PATCH", "/v1/deployments/ours%2Fd", {"replicas": 0}, Idempotency_Key="late")
    assert late.refusal == (409, "key_conflict")


def test_the_log_shows_who_raised_a_priority(fleet):
    fleet.ours.client.scale("ours/urgent", "ours/m:1", 0)
    fleet.ours.client.update_deployment("ours/urgent", priority=9)
    assert list(fleet.ours.client.changes(deployment="ours/urgent"))[-1].detail == "priority=9"


def test_the_log_shows_a_new_runtime_the_names_of_params_and_where_a_rollback_went(fleet):
    client = fleet.ours.client
    client.scale("ours/moved", "ours/m:1", 1, gpus=0)
    eventually(lambda: client.endpoints("ours/moved"))
    client.update_deployment("ours/moved", runtime="other", params={"key": "secret"})
    client.rollback("ours/moved")
    details = [change.detail for change in client.changes(deployment="ours/moved")]
    client.delete_deployment("ours/moved")
    assert details[1:] == ["runtime=other params=key", "version=ours/m:1"]


def test_a_write_is_logged_once_however_often_it_is_repeated_and_a_refusal_never(fleet):
    http, path = Http(fleet.lab, token=fleet.ours.token), "/v1/deployments/ours%2Flogged"
    body = {"version": "ours/m:1", "replicas": 0}
    assert http("PUT", path, body | {"version": "ours/m:9"}).status == 404
    assert [http("PUT", path, body, Idempotency_Key="twice").status for _ in range(2)] == [200, 200]
    assert Http(fleet.lab)("DELETE", path).status == 200
    logged = http.all("/v1/changes?deployment=ours/logged&limit=1&newest_first=true&site=all")
    assert [(c["principal"], c["action"], c["target"], c["detail"]) for c in logged] == [
        ("admin", "delete", "ours/logged", ""),
        ("ours-boss", "scale", "ours/logged", "version=ours/m:1 replicas=0"),
    ]
