"""Who published a version and from where, its signature, and `--base latest`, on a real cluster."""

import random

import pytest

from tests.support.clusters.api import Http
from tests.support.clusters.local import publish, weightline, write_model
from tests.support.clusters.teams import client_with
from tests.support.publish.signing import new_key, sign
from weightline.client import Code, WeightlineError


@pytest.fixture(scope="module")
def cluster(shared_up):
    return shared_up(machines=1, controllers=1)


@pytest.fixture(scope="module")
def trainer(cluster):
    with cluster.client() as admin:
        admin.set_team("ours")
        admin.set_team("rival")
        return client_with(cluster, admin.make_token("trainer", "publish", team="ours").token)


def test_the_first_publish_settles_where_a_version_is_from(cluster, trainer, tmp_path):
    first = trainer.publish("ours/m:1", write_model(tmp_path / "a", {"w": 99}), warm=0)
    assert (first.published_from, first.published_by) == (str(tmp_path / "a"), "trainer")
    with cluster.client() as admin:
        again = admin.publish("ours/m:1", write_model(tmp_path / "b", {"w": 99}))
        other = admin.publish("other:1", tmp_path / "b", warm=0)
    assert (again.published_from, again.published_by) == (first.published_from, "trainer")
    assert (other.digest, other.published_by) == (first.digest, "admin")
    assert "Published by: trainer" in weightline("versions", "ours/m:1", cluster=cluster).stdout
    body = Http(cluster)("GET", "/v1/versions/ours/m:1").body
    body |= {"version": None, "published_from": "https://me:secret@host/w?sig=secret"}
    put = Http(cluster)("PUT", "/v1/versions/put:1", body).body
    assert (put["published_from"], put["published_by"]) == ("https://host", "admin")


def test_the_latest_base_is_the_newest_tag_that_is_not_retired(cluster, trainer, tmp_path):
    weights = bytearray(random.Random(0).randbytes(10_000_000))

    def step(tag, source=None):
        weights[len(tag)] ^= 1
        (tmp_path / tag).mkdir(exist_ok=True)
        (tmp_path / tag / "w.dat").write_bytes(weights)
        return trainer.publish(f"ours/run:{tag}", tmp_path / tag, base="latest", warm=0).base

    assert [step(tag) for tag in ("9", "10", "100")] == [None, "ours/run:9", "ours/run:10"]
    assert trainer.publish("ours/run:10", tmp_path / "10", base="latest").base == "ours/run:9"
    with cluster.client() as admin:
        admin.retire("ours/run:100")
    assert step("1000") == "ours/run:10"
    publish(cluster, "rival/run:1", size=1000, warm=0)
    with pytest.raises(WeightlineError) as refusal:
        trainer.get_version("rival/run", latest=True)
    assert refusal.value.reason.code is Code.FORBIDDEN


def test_a_signature_is_checked_at_the_publish_and_again_later(cluster, tmp_path):
    key, other = new_key(tmp_path / "ours.pub"), new_key(tmp_path / "other.pub")
    model = sign(write_model(tmp_path / "m", {"w.dat": 100_000}), key)

    def run(*words):
        return weightline(*words, cluster=cluster)

    for wrong in (other, ""):
        assert run("publish", "signed:1", model, "--signed-by", wrong).returncode == 1
    assert "unknown_version" in run("versions", "signed:1").stderr
    assert run("publish", "signed:1", model, "--signed-by", key).returncode == 0
    assert "not signed with" in run("publish", "signed:1", model, "--signed-by", other).stderr
    assert "just the files that this key has signed" in run("verify", "signed:1", "--signed-by", key).stdout
    assert "not signed with" in run("verify", "signed:1", "--signed-by", other).stderr
    publish(cluster, "unsigned:1", size=1000, warm=0)
    assert "not among the files" in run("verify", "unsigned:1", "--signed-by", key).stderr
