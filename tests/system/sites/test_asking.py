"""One place to ask, on a real lab: forwarded calls, lists of all sites, estimates and `anywhere`."""

import tomllib
from collections import Counter
from collections.abc import Iterator

import pytest

from tests.support.clusters.api import Http, read_events
from tests.support.clusters.local import PATIENCE_S, eventually, publish, weightline, weightline_json
from tests.support.clusters.sites import MIXED, await_state, leader_of
from weightline.client import Client, Code, State, WeightlineError
from weightline.client.catalog import CatalogClient
from weightline.lab.cluster import LocalCluster
from weightline.policy.scheduler.scheduler import STOP_SLICE

TRUSTED = ("paris", "oslo", "ohio")


@pytest.fixture(scope="module")
def lab(shared_up) -> LocalCluster:
    lab = shared_up(sites=MIXED, controllers=1, machines=2, gpus=2)
    publish(lab, "chat:1", warm=0)
    return lab


@pytest.fixture
def paris(lab: LocalCluster) -> Iterator[Client]:
    for site in MIXED:
        await_state(lab, "paris", site["name"], "reachable")
    with Client.from_file(lab.layout.cluster_file, timeout_s=PATIENCE_S) as client:
        yield client
        for site in MIXED:
            there = client.at(site["name"])
            there.stop([start.id for start in there.starts(state="live")])
        eventually(lambda: not list(client.at("all").starts(state="live")) and not client.unanswered)


def test_a_call_that_names_a_site_is_answered_there_under_its_key(lab, paris, tmp_path) -> None:
    http, oslo = Http(lab), paris.at("oslo")
    with http.open("GET", "/v1/events?site=oslo") as stream:
        [start] = oslo.start("chat:1", key="once")
        assert next(read_events(stream)).start["id"] == start.id
        assert stream.headers["X-Accel-Buffering"] == "no"
    [running] = oslo.wait([start], PATIENCE_S)
    assert (running.state, running.site) == (State.RUNNING, "oslo")
    with lab.client("oslo") as direct:
        assert [each.id for each in direct.start("chat:1", key="once")] == [start.id]
    assert paris.lookup([start.id]) == []
    assert (
        weightline_json("--site", "oslo", "starts", "--state", "live", cluster=lab)["items"][0]["id"]
        == start.id
    )
    with CatalogClient.from_file(lab.layout.cluster_file, site="oslo", timeout_s=PATIENCE_S) as catalog:
        assert catalog.back_up(tmp_path / "backup").generation == catalog.catalog().generation

    etag = oslo.scale("tagged", "chat:1", 0).etag
    assert http("GET", "/v1/deployments/tagged?site=oslo").headers["ETag"] == f'"{etag}"'
    assert http("DELETE", "/v1/deployments/tagged?site=oslo", If_Match="other").status == 412
    assert http("GET", "/v1/starts/s-none?site=oslo").refusal == (404, "unknown_start")
    assert http("GET", "/v1/status?site=mars").body["reason"]["cause"] == "unknown_site"
    for method, path in (
        ("GET", "/v1/status?site=all"),
        ("GET", "/v1/machines?site=oslo&site=ohio"),
        ("GET", "/v1/machines?site=all&limit=0"),
        ("POST", "/v1/stops?site=all"),
        ("POST", "/v1/catalog/restore?site=oslo"),
    ):
        assert http(method, path, {}).refusal == (400, "bad_request"), path


def test_a_key_from_before_the_cluster_had_a_name_gives_the_same_starts(up) -> None:
    publish(alone := up(controllers=1, machines=1), "chat:1", warm=0)
    with Client.from_file(alone.layout.cluster_file, timeout_s=PATIENCE_S) as client:
        [first] = client.start("chat:1", key="before", anywhere=True)
        assert weightline("site", "set", "--name", "paris", cluster=alone).returncode == 0
        assert [each.id for each in client.start("chat:1", key="before", anywhere=True)] == [first.id]
        client.start("chat:1", key="after")
        with pytest.raises(WeightlineError, match="different request"):
            client.start("chat:1", key="after", anywhere=True)


def test_a_caller_keeps_its_role_and_a_guest_forwards_nothing(lab, paris) -> None:
    reader = Http(
        lab,
        token=tomllib.loads(lab.layout.config(leader_of(lab, "paris")).with_name("tokens.toml").read_text())[
            "read"
        ][0],
    )
    assert reader("GET", "/v1/machines?site=rented").status == 200
    assert reader("POST", "/v1/starts?site=oslo", {"version": "chat:1", "replicas": 1}).status == 403
    assert Http(lab, token="")("GET", "/v1/machines?site=oslo").status == 401
    with lab.client("rented") as guest:
        assert len(list(guest.at("rented").machines())) == 2
        for site in ("paris", "all"):
            with pytest.raises(WeightlineError, match="forwards no calls"):
                list(guest.at(site).machines())


def test_anywhere_goes_to_the_copy_and_keeps_to_the_places_allowed(lab, paris) -> None:
    publish(lab, "eu:1", warm=0, only_in=["eu"])
    for version, regions, sites in (
        ("chat:1", (), TRUSTED),
        ("chat:1", "us", ("ohio",)),
        ("eu:1", (), ("paris", "oslo")),
    ):
        asked, room = paris.at("ohio"), dict.fromkeys(sites, 4)
        *placed, refused = asked.estimate(version, 13, anywhere=True, regions=regions)
        assert sum((Counter({each.site: each.replicas}) for each in placed), Counter()) == room
        assert (refused.replicas, refused.reason.code) == (13 - 4 * len(sites), Code.NO_CAPACITY)

        made = asked.start(version, 13, anywhere=True, regions=regions, key=f"{version}{regions}")
        starts = asked.wait(made, PATIENCE_S)
        assert Counter(each.site for each in starts if each.state is State.RUNNING) == room
        again = asked.start(version, 13, anywhere=True, regions=regions, key=f"{version}{regions}")
        assert [each.id for each in again] == [each.id for each in made]
        running = [each for each in starts if each.state is State.RUNNING]
        for start in running:
            assert paris.at(start.site).get_start(start.id).endpoint == start.endpoint
            assert asked.explain(start.id).decisions and asked.logs(start.id).machine == start.machine
        assert {each.id for each in asked.starts(state="running")} == {each.id for each in running}
        with asked.tracker() as tracker:
            stopped = tracker.wait(asked.stop(version=version), until=(), timeout_s=PATIENCE_S)
        assert [each.state for each in stopped] == [State.STOPPED] * len(running)

    for words, problem in (
        (("--region", "eu"), "needs that too"),
        (("--anywhere", "--region", "moon"), "no site or region is called"),
        (("--anywhere", "--machine", "m0"), "is in one site"),
    ):
        assert problem in weightline("start", "chat:1", *words, cluster=lab).stderr
    assert "ohio" in weightline("estimate", "chat:1", "--anywhere", "--region", "us", cluster=lab).stdout


def test_groups_and_thousands_of_starts_run_elsewhere_and_stop_in_one_call(lab, paris) -> None:
    [group] = paris.wait(paris.start("chat:1", machines=2, anywhere=True, regions="ohio"), PATIENCE_S)
    assert (group.state, sorted(each.machine for each in group.members)) == (State.RUNNING, ["m4", "m5"])
    assert [
        each.replicas for each in paris.estimate("chat:1", 3, machines=2, anywhere=True, regions="us")
    ] == [1, 2]
    paris.start("chat:1", STOP_SLICE + 50, gpus=0, runtime="pin", anywhere=True, regions="oslo")
    eventually(lambda: Http(lab)("POST", "/v1/stops", {"version": "chat:1"}).status == 200)
    assert not list(paris.starts(state="queued,placed,running"))


def test_all_merges_in_order_and_names_a_site_that_is_cut_off(lab, paris) -> None:
    every, http = paris.at("all"), Http(lab)
    starts = paris.wait(paris.start("chat:1", 9, anywhere=True), PATIENCE_S)
    ids = sorted(start.id for start in starts)
    eventually(lambda: [start.id for start in every.starts(state="live", page_size=2)] == ids)
    eventually(
        lambda: [s.id for s in every.starts(state="live", page_size=4, newest_first=True)] == ids[::-1]
    )
    machines = [(f"m{index}", MIXED[index // 2]["name"]) for index in range(8)]
    eventually(
        lambda: [(m["name"], m["site"]) for m in http.all("/v1/machines?site=all&limit=3")] == machines
    )
    for site in ("oslo", "ohio"):
        paris.at(site).wait_for_deployment(paris.at(site).scale("chat", "chat:1", 1, gpus=0), PATIENCE_S)
    eventually(lambda: sorted(each.site for each in every.endpoints("chat")) == ["ohio", "oslo"])
    eventually(lambda: http("GET", "/v1/deployments/none/endpoints?site=all").status == 404)

    far = next(start for start in starts if start.site == "ohio")
    lab.fault("cut", "site:ohio")
    try:
        eventually(
            lambda: weightline_json("machines", "--site", "all", cluster=lab)["unanswered"] == ["ohio"]
        )
        shown = weightline("machines", "--site", "all", cluster=lab)
        assert shown.stdout.startswith("SITE") and "ohio" in shown.stderr
        assert http("GET", "/v1/status?site=ohio").refusal == (503, "catalog_unavailable")
        assert eventually(lambda: paris.get_start(far.id).reason).cause == "site_unreachable"
        assert paris.stop(far.id)[0].state is State.STOPPING
        with lab.client("ohio") as ohio:
            assert ohio.get_start(far.id).state is State.RUNNING
    finally:
        lab.fault("heal", "site:ohio")
    eventually(lambda: paris.get_start(far.id).state is State.STOPPED)
    for site in ("oslo", "ohio"):
        paris.at(site).delete_deployment("chat")
