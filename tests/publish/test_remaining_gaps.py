"""Incomplete models whose gap shows only in where their files lie, or in what several files add up to."""

import pytest

from tests.publish.test_folders import paths
from tests.publish.test_formats import check, gguf
from tests.publish.test_images import images  # noqa: F401
from tests.publish.test_registry import published
from tests.publish.test_unusual_input import tensors
from tests.support.origin import write_folder
from weightline.records.reasons import WeightlineError


@pytest.mark.parametrize("folder", ["", "unet/"])
async def test_weights_that_are_only_in_rsyncs_folder_of_parts_are_refused(origin, tmp_path, folder):
    source = write_folder(tmp_path / "m", {"config.json": b"{}", f"{folder}.rsync-partial/m.bin": b"half"})
    with pytest.raises(WeightlineError, match="download is unfinished"):
        await paths(origin, source)
    assert await paths(origin, source, exclude=["*m.bin"]) == ["config.json"]


@pytest.mark.parametrize("whiteout", ["data/.wh.a", "data/.wh..wh..opq"])
async def test_a_file_that_was_deleted_through_a_linked_folder_is_not_saved(origin, images, whiteout):  # noqa: F811
    lower = {"blobs/a": b"old", "data": "blobs", "models/a": "../blobs/a"}
    with pytest.raises(WeightlineError, match="'a' is not a file"):
        await published(origin, images.of(lower, {whiteout: b""}))


async def test_a_deletion_through_a_link_inside_the_model_is_refused(origin, images):  # noqa: F811
    lower = {"models/v1/a": b"old", "models/latest": "v1"}
    with pytest.raises(WeightlineError, match="lies under 'latest'"):
        await published(origin, images.of(lower, {"models/latest/.wh.a": b""}))


@pytest.mark.xfail(strict=True, reason="pieces_are_not_added_up: each file is judged alone")
@pytest.mark.parametrize(
    "files",
    [{"m.gguf.001": gguf()[:-500], "m.gguf.002": gguf()[-500:-100]}, {"__0_0.distcp": tensors()}],
    ids=["last piece cut", "no .metadata"],
)
async def test_a_set_of_files_that_no_loader_could_use_is_refused(tmp_path, files):
    with pytest.raises(WeightlineError):
        await check(tmp_path, files)
