"""`--with` and `--machine`, from the command line to the server."""

from pathlib import Path

import pytest

from tests.support.clusters.local import Up, eventually, publish, weightline, weightline_json
from weightline.client import Code, State, WeightlineError
from weightline.lab.cluster import LocalCluster

RUNTIMES = """
[runtimes.adapted]
command = ["sh", "-c", "cat {with.adapter}/notes.txt | wc -c; echo ready; exec sleep 600"]
ready = { stdout = "ready" }
"""


@pytest.fixture(scope="module")
def cluster(shared_up: Up, tmp_path_factory: pytest.TempPathFactory) -> LocalCluster:
    runtimes: Path = tmp_path_factory.mktemp("runtimes") / "runtimes.toml"
    runtimes.write_text(RUNTIMES)
    cluster = shared_up(runtimes=str(runtimes))
    for version in ("base:1", "lora:1", "lora:2", "lora:3"):
        publish(cluster, version, warm=0)
    return cluster


def test_a_start_pins_all_its_versions_on_the_named_machine_until_it_ends(cluster: LocalCluster) -> None:
    words = "start", "base:1", "--runtime", "adapted", "--with", "adapter=lora:1", "--machine", "m2"
    (start,) = weightline_json(*words, cluster=cluster)["items"]
    assert (start["state"], start["machine"], start["with"]) == ("running", "m2", {"adapter": "lora:1"})
    with cluster.client() as client:
        assert client.logs(start["id"]).text.startswith("100")
        pinned = {"base:1": (start["id"],), "lora:1": (start["id"],)}
        eventually(lambda: {c.version: c.pins for c in client.copies(machine="m2") if c.pins} == pinned)

        client.retire("lora:1")
        (refused,) = client.start("base:1", with_versions={"adapter": "lora:1"})
        assert refused.reason.code is Code.VERSION_RETIRED
        with pytest.raises(WeightlineError, match=start["id"]):
            client.purge("lora:1")
        weightline_json("stop", start["id"], "--wait", cluster=cluster)
        assert client.purge("lora:1").freed_bytes


def test_progress_counts_every_version(cluster: LocalCluster) -> None:
    with cluster.client() as client:
        (start,) = client.start("base:1", with_versions={"a": "lora:3", "b": "lora:3"}, machine="m0")
        assert start.progress.total_bytes == sum(client.get_version(v).bytes for v in ("base:1", "lora:3"))
        assert client.wait([start])[0].state is State.RUNNING
        client.stop(start.id)


@pytest.mark.parametrize(
    ("words", "cause"),
    [
        (("--runtime", "adapted"), "adapter"),
        (("--with", "adapter=nothing:1"), "unknown version nothing:1"),
        (("--with", "adapter=lora"), "it has no tag"),
        (("--with", "a b=lora:2"), "cannot name a version"),
        (("--with", "lora:2"), "NAME=VALUE"),
        (("--machine", "m9"), "named m9"),
    ],
)
def test_a_mistake_is_refused_before_anything_is_fetched(
    cluster: LocalCluster, words: tuple, cause: str
) -> None:
    result = weightline("start", "base:1", *words, "--no-wait", cluster=cluster)
    assert result.returncode == (2 if "NAME=" in cause else 1) and cause in result.stderr


def test_a_deployment_keeps_rolls_and_drops_a_further_version(cluster: LocalCluster) -> None:
    def scale(*words: object) -> list[dict[str, str]]:
        weightline_json("scale", "chat", *words, "--wait", cluster=cluster)
        with cluster.client() as client:
            return [start.with_versions for start in client.endpoints("chat")]

    first = "--version", "base:1", "--replicas", 1, "--drain-seconds", 0
    assert scale(*first, "--with", "adapter=lora:2") == [{"adapter": "lora:2"}]
    assert scale("--replicas", 2) == [{"adapter": "lora:2"}] * 2
    assert "chat needs lora:2" in weightline("retire", "lora:2", cluster=cluster).stderr
    assert scale("--with", "adapter=lora:3") == [{"adapter": "lora:3"}] * 2
    assert scale("--with", "adapter-") == [{}] * 2
