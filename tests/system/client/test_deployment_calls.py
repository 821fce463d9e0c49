"""Deployments on a real cluster, through HTTP, the Python client and the command line."""

import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.support.clusters.api import Http
from tests.support.clusters.local import PATIENCE_S, eventually, publish, weightline, weightline_json
from weightline.agent.launcher.probes import PROBE_TIMEOUT_S
from weightline.records.reasons import Code, WeightlineError

RUNTIMES = """
[runtimes.web]
command = ["PYTHON", "-m", "http.server", "{port}", "--bind", "{host}", "--directory", "FOLDER"]
ready = { http = "/health" }

[runtimes.edited]
command = ["sh", "-c", "echo first ready; exec sleep 600"]
ready = { stdout = "ready" }

[runtimes.hanging]
command = ["PYTHON", "FOLDER/hanging.py", "{host}", "{port}"]
ready = { http = "/" }

[runtimes.broken]
command = ["false"]
ready = { stdout = "ready" }
"""
HANGING = """
import http.server, sys, time
server = http.server.HTTPServer((sys.argv[1], int(sys.argv[2])), http.server.SimpleHTTPRequestHandler)
server.handle_request()
time.sleep(600)
"""


@pytest.fixture(scope="module")
def folder(tmp_path_factory):
    folder = tmp_path_factory.mktemp("runtimes")
    (folder / "health").touch()
    (folder / "hanging.py").write_text(HANGING)
    (folder / "runtimes.toml").write_text(
        RUNTIMES.replace("PYTHON", sys.executable).replace("FOLDER", str(folder))
    )
    return folder


@pytest.fixture(scope="module")
def cluster(shared_up, folder):
    cluster = shared_up(runtimes=str(folder / "runtimes.toml"))
    for version in ("m:1", "m:2", "old:1"):
        publish(cluster, version, warm=0)
    return cluster


@pytest.fixture
def client(cluster):
    with cluster.client() as client:
        yield client
        client.update_deployment("d", drain_s=0)
        client.delete_deployment("d")
        eventually(lambda: not list(client.starts(state="live")))


def test_changes_of_the_count_and_of_the_version_made_at_once_both_hold(client):
    with ThreadPoolExecutor() as pool:
        for _ in range(20):
            client.scale("d", "m:1", 0, runtime="pin", drain_s=0)
            list(
                pool.map(
                    lambda change: client.update_deployment("d", **change),
                    [{"replicas": 1}, {"version": "m:2"}],
                )
            )
            found = client.get_deployment("d")
            assert (found.version, found.replicas, found.runtime) == ("m:2", 1, "pin")


def test_a_conditional_change_is_refused_once_the_deployment_has_changed(cluster, client):
    http, path = Http(cluster), "/v1/deployments/d"
    whole = {"version": "m:1", "replicas": 0, "labels": {"a": "1", "b": "2"}, "max_surge": 3}
    assert http("PATCH", path, whole).refusal == (404, "unknown_deployment")
    assert http("PUT", path, whole, If_Match="*").status == 412
    etag = http("PUT", path, whole).headers["ETag"]
    assert http("GET", path).headers["ETag"] == etag
    changed = http(
        "PATCH", path, {"labels": {"a": None, "c": "3"}, "max_surge": None}, If_Match=f'"x", {etag}'
    )
    assert (changed.body["labels"], changed.body["max_surge"]) == ({"b": "2", "c": "3"}, None)
    for method, body in (("PUT", whole), ("PATCH", {"replicas": 1}), ("DELETE", None)):
        assert http(method, path, body, If_Match=etag).refusal == (412, "conflict")
    with pytest.raises(WeightlineError, match="has changed"):
        client.update_deployment("d", replicas=1, if_match=etag)
    assert client.scale("d", "m:2", 0, if_match=changed.body["etag"]).version == "m:2"
    for wrong in ({"replicas": None}, {"replica": 1}, {"max_surge": 0}, {"params": {"a": "\0"}}):
        assert http("PATCH", path, wrong).refusal == (400, "bad_request")


def test_a_restart_of_its_agent_does_not_put_a_hung_server_back_in_traffic(cluster, client, folder, request):
    client.wait_for_deployment(client.scale("d", "m:1", 1, runtime="web"), PATIENCE_S)
    # A restart that takes over 15 s would otherwise get the replica replaced.
    client.manage("cordon", machines := [machine.name for machine in client.machines()])
    request.addfinalizer(lambda: client.manage("uncordon", machines))
    (start,) = client.endpoints("d")
    os.mkfifo(folder / "pipe")  # The server's open of it never returns.
    (folder / "pipe").replace(folder / "health")
    eventually(lambda: not client.endpoints("d"))

    cluster.fault("crash", start.machine)
    cluster.fault("restart", start.machine)
    deadline = time.monotonic() + PROBE_TIMEOUT_S + 1
    while time.monotonic() < deadline:
        assert not client.endpoints("d")

    (folder / "health").unlink()
    (folder / "health").touch()
    eventually(lambda: [replica.id for replica in client.endpoints("d")] == [start.id])


def test_a_roll_does_not_rely_on_a_server_that_hangs_as_soon_as_it_is_ready(client):
    client.wait_for_deployment(client.scale("d", "m:1", 1, runtime="web"), PATIENCE_S)
    (old,) = client.endpoints("d")
    client.update_deployment("d", runtime="hanging")
    eventually(lambda: any(start.reason for start in client.starts(deployment="d", state="running")))
    assert [start.id for start in client.endpoints("d") if start.runtime == "web"] == [old.id]


def test_endpoints_leave_out_unhealthy_silent_and_draining_replicas(cluster, client, folder):
    def routed() -> set[str]:
        return {start.id for start in client.endpoints("d")}

    client.wait_for_deployment(client.scale("d", "m:1", 2, runtime="web", drain_s=600), PATIENCE_S)
    assert client.wait_for_deployment("d", PATIENCE_S).serving == 2
    first, second = client.endpoints("d")
    assert first.endpoint
    assert first.machine != second.machine

    (folder / "health").unlink()
    eventually(lambda: not routed())
    assert client.get_start(first.id).reason.cause == "unhealthy"
    (folder / "health").touch()
    eventually(lambda: routed() == {first.id, second.id})

    with client.events() as events:
        cluster.fault("pause", first.machine)
        said = next(start for start in events if start.id == first.id and start.reason)
    assert (said.state, said.reason.code) == ("running", Code.MACHINE_SILENT)
    found = client.get_deployment("d")
    assert (routed(), found.serving, found.up_to_date) == ({second.id}, 1, 1)
    cluster.fault("resume", first.machine)
    eventually(lambda: first.id in routed())

    client.stop(second.id)
    assert second.id not in routed()
    client.update_deployment("d", drain_s=0)
    client.stop(second.id)


def test_scale_waits_until_it_is_done_or_says_why_it_never_will_be(cluster, client):
    words = "scale", "d", "--drain-seconds", 0, "--wait"
    weightline_json(*words, "--version", "m:1", "--replicas", 2, cluster=cluster)
    rolled = weightline_json(*words, "--version", "m:2", cluster=cluster)
    assert (rolled["up_to_date"], sum(rolled["counts"].values())) == (2, 2)
    for runtime, cause in (("typo", "runtime 'typo'"), ("broken", "rolled back")):
        failed = weightline(*words, "--runtime", runtime, cluster=cluster)
        assert failed.returncode == 1
        assert cause in failed.stderr.splitlines()[-1]
        found = client.get_deployment("d")
        assert (found.halted, found.serving) == (True, 2)


def test_a_rollback_goes_to_the_release_that_a_wait_has_just_returned_for(client):
    client.wait_for_deployment(client.scale("d", "m:1", 1, runtime="web", drain_s=0), PATIENCE_S)
    # With the old replica gone first, the new one alone serves the count from its first moment.
    rolled = client.update_deployment("d", version="m:2", max_surge=0, max_unavailable=1)
    client.wait_for_deployment(rolled, PATIENCE_S)
    client.update_deployment("d", runtime="broken")
    eventually(lambda: client.get_deployment("d").halted)
    assert "rolled back to m:2" in client.get_deployment("d").reason.message


def test_a_wait_names_the_surplus_on_a_silent_machine_which_is_stopped_on_its_return(cluster, client):
    client.wait_for_deployment(client.scale("d", "m:1", 2, runtime="web", drain_s=0), PATIENCE_S)
    machine = client.endpoints("d")[0].machine
    cluster.fault("pause", machine)
    try:
        eventually(lambda: len(client.endpoints("d")) == 1)
        scaled = weightline("scale", "d", "--replicas", 1, "--wait", cluster=cluster)
    finally:
        cluster.fault("resume", machine)
    assert scaled.returncode == 0 and "Not waited for: 1 more on silent machines" in scaled.stderr
    eventually(lambda: sum(client.get_deployment("d").counts.values()) == 1)


def test_a_version_that_the_runtime_does_not_take_is_pinned_and_named(cluster, client):
    words = "--runtime", "web", "--with", "adapter=m:2"
    scaled = weightline("scale", "d", "--version", "m:1", "--replicas", 1, *words, "--wait", cluster=cluster)
    started = weightline("start", "m:1", *words, cluster=cluster)
    client.stop(start.id for start in client.starts(state="live") if not start.deployment)
    for done in (scaled, started):
        assert done.returncode == 0 and "no {with.adapter}, so m:2 is pinned but not given" in done.stderr


def test_a_version_in_use_is_retired_only_by_force(cluster, client):
    client.scale("d", "old:1", 1, runtime="pin")
    assert "the deployment d needs old:1" in weightline("retire", "old:1", cluster=cluster).stderr
    assert weightline_json("retire", "old:1", "--force", cluster=cluster)["retired"]
    assert client.get_deployment("d").reason.code is Code.VERSION_RETIRED


def test_a_retired_release_is_not_shown_as_the_one_to_go_back_to(cluster, client):
    publish(cluster, "former:1", warm=0)
    for version in ("former:1", "m:1"):
        client.wait_for_deployment(client.scale("d", version, 1, runtime="pin", drain_s=0), PATIENCE_S)
    client.retire("former:1")
    assert client.get_deployment("d").previous_version is None
    assert [(each.previous, each.retired) for each in client.releases("d")] == [(False, False), (False, True)]
    assert "former:1 is retired" in weightline("rollback", "d", cluster=cluster).stderr


def test_replicas_of_an_edited_runtime_are_not_up_to_date_until_a_restart(cluster, client, folder):
    assert (
        client.wait_for_deployment(client.scale("d", "m:1", 1, runtime="edited"), PATIENCE_S).up_to_date == 1
    )
    path = folder / "runtimes.toml"
    path.write_text(path.read_text().replace("first", "second"))
    assert eventually(lambda: client.get_deployment("d").reason).cause == "runtime_changed"
    found = client.get_deployment("d")
    assert (found.serving, found.up_to_date) == (1, 0)
    restarted = weightline_json("scale", "d", "--restart", "--drain-seconds", 0, "--wait", cluster=cluster)
    assert (restarted["up_to_date"], restarted["reason"], len(client.releases("d"))) == (1, None, 1)
    assert "second" in client.logs(client.endpoints("d")[0].id).text


def test_what_a_get_gives_can_be_put_back(cluster, client):
    client.scale("d", "m:1", 0, runtime="pin", labels={"a": "b"}, max_surge=2)
    http = Http(cluster)
    read = http("GET", "/v1/deployments/d").body
    assert http("PUT", "/v1/deployments/d", read).body["etag"] == read["etag"]
    assert http("PUT", "/v1/deployments/d", read | {"priority": 3}).body["priority"] == 3
    assert http("PUT", "/v1/deployments/other", read).status == 400
    assert "`replicas`" in http("PUT", "/v1/deployments/d", read | {"replcas": 1}).body["reason"]["message"]


def test_a_canary_is_promoted_and_the_release_rolled_back(cluster, client):
    def run(*words):
        return weightline_json(*words, "--wait", cluster=cluster)

    def versions(view):
        return view["version"], view["serving_version"], view["previous_version"]

    first = run("scale", "d", "--version", "m:1", "--replicas", 2, "--runtime", "web", "--drain-seconds", 0)
    assert versions(first) == ("m:1", "m:1", None)
    assert "no earlier release" in weightline("rollback", "d", cluster=cluster).stderr
    tried = run("scale", "d", "--version", "m:2", "--canary", 1, "--min-ready", "4s")
    assert versions(tried) == ("m:2", "m:1", "m:1")
    assert (tried["canary"], tried["min_ready_s"], tried["up_to_date"], tried["serving"]) == (1, 4, 1, 2)
    assert "canary of 1; serving m:1" in weightline("deployments", cluster=cluster).stdout
    (canary,) = [start.id for start in client.endpoints("d") if start.version == "m:2"]
    with pytest.raises(WeightlineError, match="has changed since"):
        client.promote("d", if_match=first["etag"])

    assert versions(run("promote", "d")) == ("m:2", "m:2", "m:1")
    assert canary in [start.id for start in client.endpoints("d")]
    client.update_deployment("d", min_ready_s=None)
    assert versions(run("rollback", "d")) == ("m:1", "m:1", "m:2")
    rows = [(each.version, each.current, each.previous, each.serving) for each in client.releases("d")]
    assert rows == [("m:1", True, False, 2), ("m:2", False, True, 0), ("m:1", False, False, 0)]
    assert len(weightline_json("releases", "d", cluster=cluster)["items"]) == 3
    assert weightline("releases", "d", cluster=cluster).stdout.splitlines()[2].split()[:2] == [
        "m:2",
        "previous",
    ]
