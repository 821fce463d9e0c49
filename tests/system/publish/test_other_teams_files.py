"""To know the hash of another team's file gives a publisher nothing."""

import asyncio
import json
from contextlib import suppress

import pytest

from tests.support.clusters.local import publish, sha256_of_files
from tests.support.clusters.teams import client_with
from tests.support.origin.stand_in import read_range
from weightline.common.config import OriginAccess
from weightline.origin.store import Origin
from weightline.records.reasons import WeightlineError
from weightline.records.teams import OriginPass


@pytest.fixture(scope="module")
def lab(shared_up):
    lab = shared_up(machines=0, controllers=1, mirror=True)
    with lab.client() as client:
        for team in "search", "ads":
            client.set_team(team)
    return lab


def test_a_teams_publisher_cannot_read_another_teams_file_by_its_hash(lab):
    with lab.client() as client:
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


def test_a_team_saves_another_teams_file_only_once_it_has_uploaded_that(lab, tmp_path):
    source = publish(lab, "search/other:1", warm=0)
    files = [(path, (source / path).stat().st_size, each) for path, each in sha256_of_files(source).items()]
    token = lab.client().make_token("ads-ci", "publish", team="ads").token
    with client_with(lab, token) as ads:
        with pytest.raises(WeightlineError, match="the origin has no file"):
            ads.save_version("ads/taken:1", files)
        assert ads.publish("ads/own:1", source, warm=0).mirrored
        ads.save_version("ads/again:1", files)
        for path in (lab.layout.disk("origin") / "objects").rglob("v1,data,*"):
            path.unlink()  # So that the mirror has to serve them.
        ads.pull("ads/own:1", tmp_path / "pulled")
    assert sha256_of_files(tmp_path / "pulled") == sha256_of_files(source)
