"""The console's shares and estimates follow the fetches that are really under way."""

import pytest

from tests.support.clusters.local import eventually, publish, weightline_json
from tests.support.clusters.sites import await_state

LINK = 1_000_000


@pytest.fixture(scope="module")
def cluster(shared_up):
    return shared_up(machines=3, controllers=1, link_bytes_per_s=LINK)


def card(client, version: str) -> dict:
    bursts = client.call("GET", "/v1/console", dict)["bursts"]
    return next((burst for burst in bursts if burst["version"] == version), {})


def test_a_start_of_several_versions_advances_and_a_dead_machine_gives_no_estimate(cluster):
    publish(cluster, "base:v1", 60 * LINK, warm=0)
    publish(cluster, "lora:v1", LINK, warm=0)
    with cluster.client() as client:
        (start,) = client.start("base:v1", with_versions={"lora": "lora:v1"}, machine="m0")
        eventually(lambda: 0 < card(client, "base:v1").get("progress", 0) < 1)
        eventually(lambda: card(client, "base:v1")["eta_s"])
        cluster.fault("kill", "m0")
        eventually(lambda: client.get_machine("m0").state == "silent")
        eventually(lambda: not card(client, "base:v1").get("eta_s"))
        assert client.get_machine("m0").state == "silent"
        client.stop(start.id)


def test_warming_counts_the_copies_that_are_done(cluster):
    publish(cluster, "warm:v1", 6 * LINK, warm=1)
    with cluster.client() as client:
        eventually(lambda: client.get_version("warm:v1").copies == 1)
        client.warm("warm:v1", 2)
        shown = eventually(
            lambda: (found := card(client, "warm:v1")).get("eta_s") and found["copies"] and found
        )
        assert (shown["copies"], shown["fetches"]) == (1, 1) and shown["progress"] < 1


def test_replicas_in_other_sites_count_as_their_starts_say(up):
    lab = up(sites=[{"name": "asked"}, {"name": "far"}], machines=2, controllers=1, wan_bytes_per_s=LINK // 4)
    await_state(lab, "asked", "far", "reachable")
    weightline_json("cordon", "m0", "m1", cluster=lab)
    publish(lab, "far:v1", 30 * LINK, warm=0)
    with lab.client("asked") as client:

        def fetched() -> float:
            steps = [start.progress for start in client.lookup(ids) if start.progress]
            return sum(step.done_bytes / step.total_bytes for step in steps)

        eventually(
            lambda: not any(each.reason for each in client.estimate("far:v1", 2, gpus=8, anywhere=True))
        )
        ids = [start.id for start in client.start("far:v1", 2, gpus=8, anywhere=True)]
        least = eventually(lambda: (share := fetched()) > 0.05 and share)
        shown = eventually(
            lambda: (now := card(client, "far:v1")).get("eta_s") and now["progress"] >= least and now
        )
        assert (shown["waiting"], shown["elsewhere"]) == (2, 2)
        assert shown["progress"] <= fetched()

        lab.fault("cut", "site:far")
        shown = eventually(
            lambda: (now := card(client, "far:v1")).get("reason") and not now.get("eta_s") and now
        )
        assert shown["reason"]["cause"] == "site_unreachable"
