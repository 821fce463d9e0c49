"""Making, using and revoking named tokens, in a lab of two sites."""

import json
import subprocess
import sys
import tomllib
from contextlib import suppress
from http.client import HTTPException

import pytest

from tests.support.clusters.api import Http
from tests.support.clusters.local import eventually, weightline, weightline_json, write_model
from tests.support.clusters.sites import await_state, refusal_of, run_in
from tests.support.clusters.teams import client_with, file_with
from weightline.client import Client, ClusterFile
from weightline.controller.api.server import ROUTES
from weightline.origin import layout
from weightline.origin.server import STAND_IN_BUCKET
from weightline.records.teams import OriginPass, hash_of


@pytest.fixture(scope="module")
def lab(shared_up):
    lab = shared_up(sites=2, machines=1, controllers=1)
    await_state(lab, "s0", "s1", "reachable")
    await_state(lab, "s1", "s0", "reachable")
    assert weightline("team", "ml", cluster=lab).returncode == 0
    return lab


def make(lab, name: str, *options: object) -> str:
    return weightline_json("token", name, *options, cluster=lab)["token"]


def at(url: str, lab, token: str) -> Http:
    (http := Http(lab, token=token)).url = url
    return http


def test_a_publisher_saves_its_teams_versions_and_can_do_nothing_more(lab, tmp_path):
    token = make(lab, "trainer", "--role", "publish", "--team", "ml")
    model = write_model(tmp_path / "m", {"w.bin": 30_000_000, "small.bin": 10})
    saved = weightline("publish", "ml/m:1", model, "--gpus", 0, "--cluster", file_with(lab, token))
    assert saved.returncode == 0, saved.stderr
    with client_with(lab, token) as trainer, lab.client("s0") as admin:
        trainer.publish("ml/same:1", model)
        with (model / "w.bin").open("r+b") as weights:
            weights.write(b"tuned")
        assert trainer.publish("ml/m:2", model, gpus=0, base="ml/m:1").delta_bytes
        run_in(admin, "ml/m:2")
        admin.set_team("search")
        admin.publish("search/m:1", write_model(tmp_path / "secret", {"w.bin": 11}), gpus=0)
        own_pass = trainer.call("GET", "/v1/origin-pass", OriginPass).token
        reads = at(ClusterFile.load(lab.layout.cluster_file).origin, lab, own_pass)
        claims = (f"/{STAND_IN_BUCKET}/{layout.version_key(name)}" for name in ("ml/m:1", "search/m:1"))
        assert [reads("GET", claim).status for claim in claims] == [200, 404]
        assert refusal_of(trainer.publish, "m:1", model).cause == "not_its_own"
        assert refusal_of(lambda: trainer.publish("m:1", model, dry_run=True)).cause == "not_its_own"
        logged = [(c.action, c.target) for c in admin.changes(principal="trainer")]
        assert logged == [("publish", "ml/m:1"), ("publish", "ml/same:1"), ("publish", "ml/m:2")]
    http = Http(lab, token=make(lab, "any-trainer", "--role", "publish"))
    allowed = [r for r in ROUTES if http(r.method, r.path.replace("{", "").replace("}", "")).status != 403]
    assert [route.handler.__name__ for route in allowed] == [
        "get_version",
        "save_version",
        "list_mirrors",
        "make_origin_pass",
    ]

    described = ClusterFile.load(lab.layout.cluster_file)
    origin = at(described.origin, lab, http("GET", "/v1/origin-pass").body["token"])
    own, others = (f"/{STAND_IN_BUCKET}/{layout.data_key(layout.new_id())}" for _ in range(2))
    assert at(described.origin, lab, described.token)("PUT", others, b"x").status == 200
    assert origin("PUT", own, b"x").status == origin("PUT", others, b"x").status == 200
    assert (origin("DELETE", own).status < 300, origin("DELETE", others).status) == (True, 403)
    for key in (layout.version_key("b/m:1"), f"{layout.CATALOGS}/x", layout.data_mark_key(layout.new_id())):
        assert origin("PUT", f"/{STAND_IN_BUCKET}/{key}", b"").status == 403
    weightline_json("token", "any-trainer", "--revoke", cluster=lab)
    eventually(lambda: origin("GET", others).status == 401)


def test_a_gate_token_rules_only_its_own_site(lab):
    tokens = min(lab.layout.configs.glob("*c0/tokens.toml")).read_text()
    gate = Http(lab, token=tomllib.loads(tokens)["gate"][0])
    assert gate("PUT", "/v1/kubernetes/access?site=s0", {"allowed": {}}).status == 200
    assert gate("PUT", "/v1/kubernetes/access?site=s1", {"allowed": {}}).status == 403


def test_only_a_hash_is_stored_and_a_name_is_free_again_once_its_token_has_ended(lab):
    admin = Http(lab)
    first = admin("POST", "/v1/tokens", {"name": "ci", "role": "read"}).body["token"]
    assert Http(lab, token=first)("GET", "/v1/versions").status == 200
    assert admin("POST", "/v1/tokens", {"name": "ci", "role": "admin"}).refusal == (409, "conflict")
    for text, status in ((first, False), (hash_of(first), True)):
        found = subprocess.run(["grep", "-rqsF", "-D", "skip", text, lab.layout.cluster_file.parent])
        assert (found.returncode == 0) == status
    admin("DELETE", "/v1/tokens/ci")
    brief = Http(lab, token=make(lab, "ci", "--role", "read", "--days", 0.00001))
    eventually(lambda: brief("GET", "/v1/versions").status == 401)
    assert "has expired" in brief("GET", "/v1/versions").message
    assert Http(lab, token=make(lab, "ci", "--role", "read"))("GET", "/v1/versions").status == 200
    assert "has been revoked" in Http(lab, token=first)("GET", "/v1/versions").message
    listed = [each for each in admin.all("/v1/tokens?limit=1") if each["name"] == "ci"]
    assert [each["state"] for each in listed] == ["revoked", "expired", "valid"]
    assert not any("token" in each for each in listed)
    assert "expired" in weightline("tokens", cluster=lab).stdout
    assert "revoke" in weightline("changes", cluster=lab).stdout
    assert "no team called" in weightline("token", "x", "--role", "read", "--team", "mll", cluster=lab).stderr


def test_refusals_say_what_is_needed_and_no_named_token_passes_for_one_of_the_file(lab):
    weightline_json("team", "rival", "--cluster", file_with(lab, make(lab, "admin", "--role", "admin")))
    by_file, by_name = weightline("changes", cluster=lab).stdout.splitlines()[-2:]
    assert "admin (tokens.toml)" in by_file and "tokens.toml" not in by_name
    http = Http(lab, token=make(lab, "starter", "--role", "start", "--team", "ml"))
    assert "needs the publish or the admin token" in http("PUT", "/v1/versions/ml/m:9").message
    assert http("GET", "/v1/versions/rival/m:1").message.startswith("a name in this call does not belong")


@pytest.mark.parametrize("path", ["/v1/events", "/v1/endpoints/stream", "/v1/events?site=s1"])
def test_a_revocation_ends_open_streams(lab, path):
    http = Http(lab, token=make(lab, "router", "--role", "read"))
    with http.open("GET", path) as stream, lab.client("s0") as admin:
        assert stream.status == 200
        admin.revoke_token("router")
        assert http("GET", path).status == 401
        with suppress(HTTPException, ConnectionError):
            eventually(lambda: not stream.read1())


def test_a_site_that_is_cut_off_keeps_its_tokens_and_no_restore_brings_a_revoked_one_back(lab, tmp_path):
    token = make(lab, "scaler", "--role", "start", "--team", "ml")
    kept = Http(lab, token=make(lab, "kept", "--role", "read", "--team", "ml"))
    with lab.client("s1") as other:
        here, there = Http(lab, token=token), at(other.cluster().controllers[0].api, lab, token)
    eventually(lambda: there("GET", "/v1/deployments").status == 200)
    assert weightline("catalog", "backup", tmp_path / "backup", cluster=lab).returncode == 0
    lab.fault("cut", "site:s1")
    await_state(lab, "s0", "s1", "unreachable")
    assert weightline_json("token", "scaler", "--revoke", cluster=lab)["unheard"] == ["s1"]
    weightline_json("team", "later", cluster=lab)
    assert (here("GET", "/v1/deployments").status, there("GET", "/v1/deployments").status) == (401, 200)

    generation = weightline_json("catalog", "status", cluster=lab)["generation"]
    restored = weightline("catalog", "restore", tmp_path / "backup", "--discard", generation, cluster=lab)
    assert restored.returncode == 0, restored.stderr
    assert eventually(lambda: (status := here("GET", "/v1/deployments").status) != 503 and status) == 401
    assert (
        eventually(lambda: (status := kept("GET", "/v1/versions/later/m:1").status) != 503 and status) == 403
    )
    lab.fault("heal", "site:s1")
    eventually(lambda: there("GET", "/v1/deployments").status == 401)


def test_a_controller_that_is_cut_off_serves_a_named_token_nothing(up):
    cluster = up(controllers=3, machines=1)
    with cluster.client() as admin:
        doomed, kept = (Http(cluster, 2, admin.make_token(name, "read").token) for name in ("doomed", "kept"))
        eventually(lambda: kept("GET", "/v1/openapi.json").status == 200)
        cluster.fault("cut", "c2")
        eventually(lambda: Http(cluster)("DELETE", "/v1/tokens/doomed").status == 200)
    assert doomed("GET", "/v1/openapi.json").status in (401, 503)
    assert doomed("GET", "/metrics").status in (401, 503)
    assert [kept("GET", path).status for path in ("/v1/openapi.json", "/metrics")] == [503, 503]
    assert Http(cluster, 2)("GET", "/metrics").status == 200
    cluster.fault("heal", "c2")
    eventually(lambda: doomed("GET", "/v1/openapi.json").status == 401)


def test_a_publish_goes_on_with_the_token_that_its_file_has_by_then(lab, tmp_path):
    """The origin never knew the first, as it no longer does at the end of a rotation."""
    described = json.loads(file_with(lab, lab.client("s0")._access.current().cluster.token).read_text())
    (path := tmp_path / "cluster.json").write_text(json.dumps(described | {"origin_token": "0" * 48}))
    client = Client.from_file(path)
    read = client._saved_version

    def rotate_and_read(*arguments):
        path.write_text(json.dumps(described))
        return read(*arguments)

    client._saved_version = rotate_and_read
    assert client.publish("rotated:1", write_model(tmp_path / "m", {"w.bin": 1000}), warm=0).files


FORKING = """
import os, sys
from weightline.client import Client, WeightlineError
client = Client.from_file(sys.argv[1])
client.publish("forked:1", sys.argv[2], warm=0)
if not os.fork():
    try:
        client.pull("forked:1", sys.argv[2] + "-pulled")
        print("pulled")
    except WeightlineError as error:
        print(error)
    sys.stdout.flush()
    os._exit(0)
os.wait()
"""


@pytest.fixture(scope="module")
def said_by_forked_worker(lab, tmp_path_factory) -> str:
    model = write_model(tmp_path_factory.mktemp("fork") / "m", {"w.bin": 1000})
    words = [sys.executable, "-c", FORKING, file_with(lab, make(lab, "forker", "--role", "admin")), model]
    return subprocess.run(words, capture_output=True, text=True, check=True).stdout


def test_a_forked_worker_does_not_blame_the_origin(said_by_forked_worker):
    assert "pulled" in said_by_forked_worker or "was forked" in said_by_forked_worker


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="obstore's threads do not survive a fork")
def test_a_forked_worker_pulls_after_its_parent_has_used_the_origin(said_by_forked_worker):
    assert said_by_forked_worker == "pulled\n"
