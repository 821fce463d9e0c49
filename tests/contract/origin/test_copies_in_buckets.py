"""A mirror in a real S3 or Azure server is filled and hashed, also over a link that has proved narrow."""

import math
from collections.abc import Iterator

import pytest

from tests.support.origin.seaweed import s3_server
from tests.support.origin.stand_in import noise, read_all, save, write_folder
from tests.support.publish.stores import azurite
from weightline.common.config import OriginAccess
from weightline.origin import mirroring
from weightline.origin.layout import Claim
from weightline.origin.store import Origin

FILES = {"parts": noise(23_000_000), "whole": noise(200_000), "tiny": b"tiny", "empty": b""}


@pytest.fixture(scope="module", params=["s3", "az"])
def bucket(request, tmp_path_factory) -> Iterator[tuple[str, dict[str, str]]]:
    if request.param == "s3":
        with s3_server(tmp_path_factory.mktemp("seaweed")) as server:
            server.make_bucket("mirror")
            yield "s3://mirror", server.options
    else:
        with azurite(tmp_path_factory.mktemp("azure")) as server:
            server.make_container("mirror")
            options = {"account_name": "test", "account_key": server.key, "endpoint": server.endpoint}
            yield "az://mirror", options


@pytest.mark.parametrize("is_narrow", [False, True])
async def test_a_bucket_gets_each_file_once(origin, bucket, tmp_path, monkeypatch, is_narrow):
    monkeypatch.setattr(mirroring, "_MAX_PARTS", 2)  # Its parts are then larger than its reads.
    mirror = Origin(OriginAccess(url=f"{bucket[0]}/{is_narrow}", options=bucket[1]))
    mirroring._links.setdefault(mirror, mirroring._Link())._narrow_until = math.inf if is_narrow else 0.0
    claim = Claim(await save(origin.writer(), "m:1", write_folder(tmp_path / "m", FILES)), 1)
    for _ in range(2):
        assert await mirroring.copy_in(mirror, claim, [origin.writer()], [])
    await mirroring.hash_once(mirror, files := claim.manifest.files)
    found = await mirror.copies.find([file.sha256 for file in files])
    assert [mirroring.is_hashed(mirror, copy) for (copy,) in found.values()] == [True] * len(FILES)
    is_right = await read_all(mirror, files) == FILES
    assert is_right
