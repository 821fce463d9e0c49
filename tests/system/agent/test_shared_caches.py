"""`share-cache` spares later replicas their compiling, restarts nothing, and holds no start up."""

import os
import tempfile
from pathlib import Path

import pytest
import tomli_w

from tests.support.clusters.local import eventually, publish, sha256_of_files, weightline_json
from tests.support.clusters.teams import client_with
from weightline.client import Client, State
from weightline.records import views
from weightline.records.reasons import WeightlineError
from weightline.records.shared_caches import Span

COMPILE = """cd {cache_dir}; if [ -e .triton/kernel ]; then echo cached; else echo compiled
mkdir -p .triton small; head -c 5000000 /dev/urandom > .triton/kernel; touch empty; ln -s /etc link
for n in $(seq 600); do echo $n > small/$n; done; fi; echo ready; exec sleep 600"""
PICKY = "cd {cache_dir}; echo {machine} >> cards; ! grep -v {machine} cards && echo ready && exec sleep 600"


@pytest.fixture(scope="module")
def lab(shared_up):
    with tempfile.NamedTemporaryFile(suffix=".toml") as file:
        runtime = {"command": ["sh", "-c", COMPILE], "ready": {"stdout": "ready"}}
        live = {"on_load": {"command": ["true"]}}
        picky = runtime | {"command": ["sh", "-c", PICKY]}
        Path(file.name).write_text(tomli_w.dumps({"runtimes": {"engine": runtime | live, "picky": picky}}))
        yield shared_up(machines=3, controllers=1, runtimes=file.name)


def deploy(lab, client: Client, name: str, runtime: str = "engine") -> views.StartView:
    """Each replica takes a whole machine."""
    publish(lab, f"{name}:1", warm=0)
    client.wait_for_deployment(client.scale(name, f"{name}:1", 1, gpus=8, runtime=runtime, drain_s=0))
    return client.endpoints(name)[0]


def add_replica(client: Client, name: str) -> views.StartView:
    before = {start.id for start in client.endpoints(name)}
    client.wait_for_deployment(client.update_deployment(name, replicas=len(before) + 1))
    after = {start.id: start for start in client.endpoints(name)}
    (new,) = after.keys() - before
    assert before < after.keys()
    return after[new]


@pytest.fixture
def client(lab):
    with lab.client() as client:
        yield client
        for deployment in client.deployments():
            client.delete_deployment(deployment.name)
        eventually(lambda: not any(copy.pins for copy in client.copies()))


def test_later_replicas_begin_with_the_cache_until_it_is_retired_and_no_other_release_does(lab, client):
    first, etag = deploy(lab, client, "chat"), client.get_deployment("chat").etag
    cache = weightline_json("share-cache", "chat", cluster=lab)["shared_cache"]
    assert client.share_cache("chat").shared_cache == cache and client.get_deployment("chat").etag == etag
    second = add_replica(client, "chat")
    assert second.machine != first.machine and "cached" in client.logs(second.id).text
    assert sha256_of_files(second.cache_dir) == sha256_of_files(first.cache_dir)
    assert not os.path.lexists(f"{second.cache_dir}/link")
    assert not [*Path(second.cache_dir).parents[1].glob("incoming/*")]

    publish(lab, "chat:2", warm=0)
    client.wait_for_deployment(client.update_deployment("chat", version="chat:2", replicas=1))
    assert "compiled" in client.logs(client.endpoints("chat")[0].id).text
    client.retire(client.share_cache("chat").shared_cache)
    assert "compiled" in client.logs(add_replica(client, "chat").id).text


def test_a_cache_that_was_withdrawn_can_be_shared_again(lab, client):
    deploy(lab, client, "again")
    client.retire(client.share_cache("again").shared_cache)
    assert client.share_cache("again").shared_cache == client.share_cache("again").shared_cache
    assert "cached" in client.logs(add_replica(client, "again").id).text


def test_a_cache_may_go_only_where_every_version_of_its_release_may(lab, client):
    publish(lab, "open:1", warm=0, allow_guest=["far"])
    publish(lab, "draft:1", warm=0)
    given = {"runtime": "engine", "with_versions": {"draft": "draft:1"}, "drain_s": 0}
    client.wait_for_deployment(client.scale("open", "open:1", 1, **given))
    cache = client.get_version(client.share_cache("open").shared_cache)
    assert not cache.allow_guest


def test_a_cache_that_changes_as_it_is_read_or_has_seen_a_reload_is_not_shared(lab, client, monkeypatch):
    start, call = deploy(lab, client, "busy"), Client.call

    def writing(self, method, url, *given, **more):
        if method == "POST" and url.endswith("/cache"):
            Path(start.cache_dir, "small", "1").write_text("another kernel")
        return call(self, method, url, *given, **more)

    with monkeypatch.context() as patched, pytest.raises(WeightlineError, match="still writing"):
        patched.setattr(Client, "call", writing)
        client.share_cache("busy")
    publish(lab, "busy:2", warm=0)
    client.wait_for_deployment(client.update_deployment("busy", version="busy:2", reload=True))
    with pytest.raises(WeightlineError, match="reloaded"):
        client.share_cache("busy")


def test_a_replica_compiles_for_itself_while_the_origin_is_silent(lab, client):
    deploy(lab, client, "alone")
    client.share_cache("alone")
    client.warm("alone:1", 3)
    eventually(lambda: client.get_version("alone:1").copies == 3)
    lab.fault("pause", "origin")
    try:
        assert "compiled" in client.logs(add_replica(client, "alone").id).text
    finally:
        lab.fault("resume", "origin")


def test_a_machine_whose_server_fails_on_the_cache_does_without_it(lab, client):
    deploy(lab, client, "picky", "picky")
    client.share_cache("picky")
    client.update_deployment("picky", replicas=2)
    eventually(lambda: len(client.endpoints("picky")) == 2)
    assert [*client.starts(deployment="picky", state=State.FAILED)]


def test_a_teams_cache_stays_its_own_and_no_path_leads_out_of_it(lab, client):
    for team in "ours", "rival":
        client.set_team(team)
    ours, rival = (client_with(lab, client.make_token(t, "admin", team=t).token) for t in ("ours", "rival"))
    start, _ = deploy(lab, ours, "ours/chat"), deploy(lab, rival, "rival/chat")
    cache = ours.share_cache("ours/chat").shared_cache
    assert cache.startswith("ours/") and cache not in [each.version for each in rival.versions()]
    body, url = views.SharedCacheBody(cache, "rival/chat:1", "engine"), f"/v1/starts/{start.id}/cache"
    with pytest.raises(WeightlineError, match="own team"):
        client.call("PUT", "/v1/deployments/rival%2Fchat/cache", views.DeploymentView, body)
    client.scale("nobodys", "ours/chat:1", 0)
    with pytest.raises(WeightlineError, match="does not own"):
        client.share_cache("nobodys")
    with pytest.raises(WeightlineError, match="not a known start"):
        rival.call("GET", url, views.CacheListing)
    for path in "link/passwd", "../" * 20 + "etc/passwd", "/etc/passwd", "small":
        with pytest.raises(WeightlineError, match="cannot share"):
            ours.call("POST", url, views.CacheBytes, views.CacheReadBody((Span(path, 0, 1),)))
