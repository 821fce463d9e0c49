"""A name is saved or free, whatever became of its publish."""

import pytest

from tests.support.clusters.api import Http
from tests.support.clusters.local import publish
from weightline.client import ClusterFile
from weightline.common.config import OriginAccess
from weightline.origin.layout import Claim
from weightline.origin.store import Origin


@pytest.fixture(scope="module")
def cluster(shared_up):
    cluster = shared_up(machines=1, controllers=1)
    publish(cluster, "a:1", 1000, warm=0)
    publish(cluster, "b:1", 2000, warm=0)
    return cluster


def body_of(cluster, version: str) -> dict:
    return {"files": Http(cluster)("GET", f"/v1/versions/{version}").body["files"], "warm": 0}


def test_a_refused_save_leaves_its_name_free(cluster):
    http, first = Http(cluster), body_of(cluster, "a:1")
    assert http("PUT", "/v1/versions/alias:1", first, Idempotency_Key="job").status == 200
    assert http("PUT", "/v1/versions/m:1", first, Idempotency_Key="job").refusal == (409, "key_conflict")
    assert http("GET", "/v1/versions/m:1").status == 404
    assert http("PUT", "/v1/versions/m:1", body_of(cluster, "b:1")).status == 200


async def claim_only(cluster, version: str, ours: bool) -> None:
    """What a controller has done when it dies just before the commit."""
    access = ClusterFile.load(cluster.layout.cluster_file)
    origin = Origin(OriginAccess(url=access.origin), token=access.origin_token or access.token)
    files = [(file["path"], file["bytes"], file["sha256"]) for file in body_of(cluster, "a:1")["files"]]
    owner = (await origin.claim_of("a:1")).cluster if ours else "another"
    await origin.claim(Claim(await origin.complete_manifest(version, files), 4, 0, owner))


async def test_a_claimed_name_is_saved_by_whoever_meets_it(cluster):
    http = Http(cluster)
    await claim_only(cluster, "read:1", ours=True)
    assert http("GET", "/v1/versions/read:1").body["gpus"] == 4
    await claim_only(cluster, "rival:1", ours=True)
    assert http("PUT", "/v1/versions/rival:1", body_of(cluster, "b:1")).refusal == (409, "version_conflict")
    assert http("POST", "/v1/versions/rival:1/retire").status == 200


async def test_another_clusters_claim_is_named_and_not_taken_over(cluster):
    await claim_only(cluster, "theirs:1", ours=False)
    assert (
        "recover-versions" in Http(cluster)("PUT", "/v1/versions/theirs:1", body_of(cluster, "b:1")).message
    )
    assert Http(cluster)("GET", "/v1/versions/theirs:1").status == 404
