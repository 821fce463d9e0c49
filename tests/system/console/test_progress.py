"""The console's shares and estimates follow the fetches that are really under way."""

import pytest

from tests.support.clusters.local import eventually, publish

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
