"""What tools that copy or push models leave behind."""

import io
import json
import os
import tarfile
import time
from contextlib import nullcontext
from pathlib import Path

import pytest
from huggingface_hub._local_folder import write_download_metadata

from tests.publish.test_folders import paths, safetensors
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


async def test_a_part_counts_until_it_is_excluded_even_if_its_file_is_there(origin, tmp_path):
    parts = [".m.bin.Xy12Ab", "._____temp/m.bin", "m.bin.05a8cda8.partial"]
    write_folder(tmp_path / "m", dict.fromkeys(parts, b"x"))
    source = write_folder(tmp_path / "m", dict.fromkeys(["m.bin", "n.bin.20260131"], b"xy"))
    for part in parts:
        with pytest.raises(WeightlineError, match=f"{part}' shows that a download is unfinished"):
            await paths(origin, source, exclude=[".*", "*.partial", *(set(parts) - {part})])
    assert await paths(origin, source, exclude=parts) == ["m.bin", "n.bin.20260131"]


@pytest.mark.parametrize("name", [".tmp471Y65", ".b.bin.Xy12Ab"])
async def test_a_checkpoint_that_was_being_written_over_the_last_is_refused(origin, tmp_path, name):
    source = write_folder(tmp_path / "m", {"a.bin": b"new", "b.bin": b"old", name: b"ne"})
    os.utime(f"{source}/{name}", (0, time.time() + 60))
    with pytest.raises(WeightlineError, match="is unfinished"):
        await paths(origin, source)
    assert await paths(origin, source, exclude=[name]) == ["a.bin", "b.bin"]


async def test_a_part_counts_if_the_patterns_would_take_its_file(origin, tmp_path):
    source = write_folder(tmp_path / "m", {"config.json": b"{}", "m.safetensors.part": b"half"})
    with pytest.raises(WeightlineError, match="download is unfinished"):
        await paths(origin, source, include=["*.safetensors", "*.json"])
    assert await paths(origin, source, include=["*.json"]) == ["config.json"]


@pytest.mark.parametrize("name", ["mp_rank_0{}_model_states.pt", "__{}_0.distcp", "model-rank-{}-part-0.bin"])
@pytest.mark.parametrize("ranks", [(1,), (1, 2, 3)])
async def test_ranks_begin_at_zero(origin, tmp_path, name, ranks):
    source = write_folder(tmp_path / "m", {name.format(rank): b"x" for rank in ranks})
    with pytest.raises(WeightlineError, match=f"{name.format(0)}', which is missing"):
        await paths(origin, source)


async def test_patterns_do_not_silently_drop_a_link_that_may_be_a_folder(origin, images):  # noqa: F811
    url = images.of({"models/a/w.bin": b"w", "models/b": "a", "models/notes.txt": "/gone"})
    with pytest.raises(WeightlineError, match="'b' is not a file"):
        await paths(origin, url, include=["*.bin"])
    assert await paths(origin, url, include=["*.bin"], exclude=["b"]) == ["a/w.bin"]


@pytest.mark.parametrize(("small", "passes"), [("ggml-base.bin", True), ("ggml-mmproj.bin", False)])
async def test_a_small_model_may_be_chosen_from_a_series(origin, tmp_path, small, passes):
    tree = json.dumps({"files": {small: {"size": 1}, "ggml-large.bin": {"size": 100}}}).encode()
    source = write_folder(tmp_path / "m", {small: b"x", ".cache/huggingface/trees/a.json": tree})
    with nullcontext() if passes else pytest.raises(WeightlineError, match="is in the hub's repository"):
        await paths(origin, source)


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


async def test_links_lead_to_other_folders_of_an_image(origin, images):  # noqa: F811
    lower = {
        "blobs/a": b"old",
        "blobs/b": b"b",
        "data": "blobs",
        "models/a": "../data/a",
        "models/b": "/blobs/b",
    }
    assert await published(origin, images.of(lower, {"blobs/a": b"new"})) == {"a": b"new", "b": b"b"}
    for upper in ({"blobs/.wh.a": b""}, {"data/a": b"through a link"}):
        with pytest.raises(WeightlineError, match="'a' is not a file"):
            await published(origin, images.of(lower, upper))


async def test_a_hard_link_to_another_folder_of_an_image_is_a_file(origin, images):  # noqa: F811
    with tarfile.open(fileobj=(layer := io.BytesIO()), mode="w") as archive:
        first, second = tarfile.TarInfo("data/w"), tarfile.TarInfo("models/w")
        first.size, second.type, second.linkname = 1, tarfile.LNKTYPE, "data/w"
        archive.addfile(first, io.BytesIO(b"w"))
        archive.addfile(second)
    images.image(images.blob(layer.getvalue()), images.blob(tar({"data/w": b"x"})))
    assert await published(origin, images.url) == {"w": b"w"}


@pytest.mark.parametrize("names", ["rank2/a.pt rank4/a.pt", "rank1.pt rank2.pt rank4.pt", "best_fold2of5.pt"])
async def test_ranks_of_adapters_and_folds_are_no_parts(origin, tmp_path, names):
    assert (
        await paths(origin, write_folder(tmp_path / "m", dict.fromkeys(names.split(), b"x"))) == names.split()
    )


async def test_plain_ranks_of_processes_begin_at_zero_too(origin, tmp_path):
    with pytest.raises(WeightlineError, match=r"'rank0\.pt', which is missing"):
        await paths(origin, write_folder(tmp_path / "m", {f"rank{n}.pt": b"x" for n in (1, 2, 3)}))


@pytest.mark.parametrize(
    ("names", "options"),
    [
        ("sft-3epoch-1-of-2.bin", {}),
        ("esmfold-00001-of-00002.bin", {}),
        ("sft-epoch-00001-of-00002.bin", {}),
        ("vae/model.safetensors unet/.tmpAb12Cd", {"include": ["*.safetensors"]}),
    ],
)
async def test_no_exception_covers_missing_weights(origin, tmp_path, names, options):
    source = write_folder(tmp_path / "m", dict.fromkeys(names.split(), safetensors("a")))
    with pytest.raises(WeightlineError, match="--allow-incomplete"):
        await paths(origin, source, **options)


@pytest.mark.parametrize(
    "names",
    [
        ".metadata __0_0.distcp __1_0.distcp __1_1.distcp",
        "pp_rank_00/t0.pt pp_rank_01/t0.pt pp_rank_01/t1.pt",
        "m.bin .m.bin.sha256",
        "m.bin optimizer.pt.tmp",
    ],
)
async def test_what_only_looks_like_a_gap_passes(origin, tmp_path, names):
    source = write_folder(tmp_path / "m", dict.fromkeys(names.split(), b"x"))
    os.utime(f"{source}/{names.split()[-1]}", (0, time.time() + 60))
    assert await paths(origin, source, exclude=["*.tmp"])
