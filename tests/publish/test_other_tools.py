"""What tools that copy or push models leave behind."""

import json
from pathlib import Path

import pytest
from huggingface_hub._local_folder import write_download_metadata

from tests.publish.test_folders import paths
from tests.publish.test_images import LAYER, images  # noqa: F401
from tests.publish.test_registry import MANIFEST, published, tar
from tests.support.origin import write_folder
from weightline.records.reasons import WeightlineError


@pytest.mark.parametrize(
    "name",
    [
        "model.safetensors.05a8cda8.partial",
        "model.safetensors.6eF5b5dA",
        "unet/.model.safetensors.Xy12Ab",
        ".azDownload-0c9a1b2e-77f3-4d4c-5a61-2b8e9f0d3c41-model.safetensors",
        "._____temp/model.safetensors",
    ],
)
async def test_a_copy_that_was_killed_during_the_weights_is_refused(origin, tmp_path, name):
    source = write_folder(tmp_path / "m", {"config.json": b"{}", name: b"half"})
    with pytest.raises(WeightlineError, match="download is unfinished"):
        await paths(origin, source)
    assert await paths(origin, source, exclude=["*model.safetensors*"]) == ["config.json"]


async def test_a_hidden_part_does_not_count_once_its_file_is_there(origin, tmp_path):
    names = ["m.bin", ".m.bin.Xy12Ab", "._____temp/m.bin", "n.bin.20260131"]
    source = write_folder(tmp_path / "m", dict.fromkeys(names, b"x"))
    assert await paths(origin, source) == ["m.bin", "n.bin.20260131"]


async def test_a_file_that_the_new_commit_has_dropped_is_refused(origin, tmp_path):
    tree = json.dumps({"files": {"new.bin": {"lfs_sha256": "b"}}}).encode()
    files = {"old.bin": b"old", "new.bin": b"new", ".cache/huggingface/trees/second.json": tree}
    source = Path(write_folder(tmp_path / "m", files))
    write_download_metadata(source, "old.bin", "first", "a")
    write_download_metadata(source, "new.bin", "second", "b")
    with pytest.raises(WeightlineError, match=r"'old\.bin' is of the commit first"):
        await paths(origin, str(source))
    assert await paths(origin, str(source), exclude=["old.bin"]) == ["new.bin"]


async def test_a_folder_from_the_python_sdk_of_oras_is_unpacked(origin, images):  # noqa: F811
    packed = tar({"model/w": b"w"})
    images.tag(
        MANIFEST, layers=[images.blob(packed, f"{LAYER}+gzip", name) for name in ("model", "env.tar.gz")]
    )
    assert await published(origin, images.url) == {"model/w": b"w", "env.tar.gz": packed}
