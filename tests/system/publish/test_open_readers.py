"""Who may download a version's bytes."""

import asyncio
import json
from contextlib import suppress

import pytest

from tests.support.clusters.local import eventually, publish, sha256_of_files
from tests.support.clusters.teams import client_with
from tests.support.origin.stand_in import read_range
from weightline.common.config import OriginAccess
from weightline.origin.store import Origin
from weightline.records.reasons import WeightlineError
from weightline.records.teams import OriginPass


@pytest.fixture(scope="module")
def lab(shared_up):
    return shared_up(sites=2, machines=0, controllers=1)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a pass reads any file that it can name")
def test_a_teams_publisher_cannot_read_another_teams_file_by_its_hash(lab):
    with lab.client() as client:
        for team in "search", "ads":
            client.set_team(team)
        source = publish(lab, "search/private:1", warm=0)
        with client_with(lab, client.make_token("ads", "publish", team="ads").token) as ads:
            given = ads.call("GET", "/v1/origin-pass", OriginPass).token
    cluster, sha256 = json.loads(lab.layout.cluster_file.read_text()), sha256_of_files(source)["a.bin"]

    async def read() -> bytes | None:
        origin = Origin(OriginAccess(url=cluster["origin"], ca_file=cluster.get("ca_file")), token=given)
        with suppress(WeightlineError):
            for copy in (await origin.copies.find([sha256]))[sha256]:
                return await read_range(origin, copy.entry("a.bin"), 0, copy.bytes)
        return None

    has_read_it = asyncio.run(read()) == (source / "a.bin").read_bytes()
    assert not has_read_it


def test_a_version_is_not_pulled_in_a_site_that_may_not_hold_it(lab, tmp_path):
    publish(lab, "bound:1", warm=0, only_in=["s0"])
    with lab.client("s1") as client:
        eventually(lambda: "bound:1" in [each.version for each in client.versions()])
        with suppress(WeightlineError):
            client.pull("bound:1", tmp_path)
    assert not sha256_of_files(tmp_path)
