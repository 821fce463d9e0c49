"""Incomplete models whose gap shows only in where their files lie, or in what several files add up to."""

import subprocess
import time
from contextlib import nullcontext
from pathlib import Path
from string import ascii_lowercase

import pytest
from huggingface_hub._local_folder import get_local_download_paths, write_download_metadata

from tests.publish.test_folders import paths, safetensors
from tests.publish.test_formats import check, gguf, legacy_torch, torch_zip
from tests.publish.test_images import images  # noqa: F401
from tests.publish.test_registry import published
from tests.publish.test_unusual_input import tensors
from tests.support.origin import write_folder
from weightline.publish.pieces import series_from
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


@pytest.mark.parametrize(
    "files",
    [{"m.gguf.001": gguf()[:-500], "m.gguf.002": gguf()[-500:-100]}, {"__0_0.distcp": tensors()}],
    ids=["last piece cut", "no .metadata"],
)
async def test_a_set_of_files_that_no_loader_could_use_is_refused(tmp_path, files):
    with pytest.raises(WeightlineError):
        await check(tmp_path, files)


@pytest.mark.parametrize("whole", [gguf(), safetensors("a", "b"), torch_zip(), legacy_torch()], ids=len)
@pytest.mark.parametrize("options", ["-n 3", "-n 30", "-n 12 -d", "-n 20 -x", "-n 12 --numeric-suffixes=1"])
async def test_what_split_makes_passes_only_while_every_piece_is_whole(tmp_path, whole, options):
    (tmp_path / "whole").write_bytes(whole)
    (folder := tmp_path / "m").mkdir()
    subprocess.run(["split", *options.split(), "../whole", "m.part-"], cwd=folder, check=True)
    await check(folder, {})
    for piece in sorted(folder.iterdir())[-2:]:
        content = piece.read_bytes()
        with pytest.raises(WeightlineError, match=r"with the pieces up to .* --allow-incomplete"):
            await check(folder, {piece.name: content[:-1]})
        await check(folder, {}, allow_incomplete=True)
        piece.unlink()
        with pytest.raises(WeightlineError, match="--allow-incomplete"):
            await check(folder, {})
        piece.write_bytes(content)


async def test_a_piece_may_be_named_like_weights(tmp_path):
    subprocess.run(["split", "-b", "500", "-", "m."], input=gguf(), cwd=tmp_path, check=True)
    assert (tmp_path / "m.pt").exists()
    await check(tmp_path, {})


@pytest.mark.parametrize(
    "counters",
    [
        [str(number) for number in range(1, 12)],
        [*(f"{number:02}" for number in range(90)), "9000", "9001"],
        [*(a + b for a in ascii_lowercase[:-1] for b in ascii_lowercase), "zaaa", "zaab"],
    ],
    ids=len,
)
def test_counters_may_grow_longer(counters):
    names = [f"q4_0/m-1.{counter}" for counter in counters]
    assert list(series_from(names[0], {*names, "q4_0/m-1.sha256", "q4_0/m-1.20260131"})) == [names]


@pytest.mark.parametrize(
    ("names", "lack"),
    [
        ("__0_0.distcp __1_0.distcp .metadata", None),
        ("0_0.distcp 0.metadata", None),
        ("__0_0.distcp __1_0.distcp __0.metadata __1.metadata", None),
        ("__0_0.distcp __1_0.distcp __0.metadata", "'__1_0.distcp' cannot be loaded without '.metadata'"),
        ("a/__0_0.distcp a/.metadata b/__0_0.distcp", "without 'b/.metadata', which is missing"),
    ],
)
async def test_each_part_of_a_distributed_checkpoint_needs_metadata(tmp_path, names, lack):
    with pytest.raises(WeightlineError, match=lack) if lack else nullcontext():
        await check(tmp_path, dict.fromkeys(names.split(), b"x"))
    await check(tmp_path, {}, allow_incomplete=True)


async def test_metadata_that_is_empty_or_left_out_does_not_count(origin, tmp_path):
    source = write_folder(tmp_path / "m", {"__0_0.distcp": tensors(), ".metadata": b""})
    with pytest.raises(WeightlineError, match=r"'\.metadata', which is empty"):
        await paths(origin, source)
    with pytest.raises(WeightlineError, match=r"'\.metadata', which the patterns leave out"):
        await paths(origin, source, include=["*.distcp"])


async def test_a_file_that_a_stopped_download_had_begun_must_be_excluded(origin, tmp_path):
    """A later download without that file leaves no word of what it was asked for."""
    source = Path(write_folder(tmp_path / "m", {"m.safetensors": safetensors("a")}))
    notes = get_local_download_paths(source, "original/m.pth")
    notes.lock_path.touch()
    notes.incomplete_path("b" * 64).touch()
    write_download_metadata(source, "m.safetensors", "a" * 40, "a" * 64)
    with pytest.raises(
        WeightlineError, match=r"m\.pth' is still being .* \(exclude it if it is not wanted\)"
    ):
        await paths(origin, str(source))
    assert await paths(origin, str(source), exclude=["original/*"]) == ["m.safetensors"]


@pytest.mark.parametrize("part", [".m.bin.Xy12Ab", ".rsync-partial/m.bin", ".partial/m.bin"])
@pytest.mark.parametrize(("begun", "touched"), [(b"new", "m.bin"), (b"same", None)])
async def test_new_rights_do_not_make_a_part_a_leftover(origin, tmp_path, part, begun, touched):
    source = write_folder(tmp_path / "m", {"m.bin": b"same old", part: begun})
    for path in [touched] if touched else [part, "m.bin"]:
        time.sleep(0.05)
        Path(source, path).chmod(0o644)
    with pytest.raises(WeightlineError, match="download is unfinished; if it is left over"):
        await paths(origin, source)
    assert await paths(origin, source, exclude=[part]) == ["m.bin"]


@pytest.mark.parametrize(
    "part",
    [
        ".rank0.engine.xy12ab",
        "m.pth.tar.part",
        "variables.data-00000-of-00001.6eF5b5dA",
        ".weights.Xy12Ab",
        "weights.4e71fda0.partial",
        ".rsync-partial/tokenizer.json",
    ],
)
async def test_a_part_counts_whatever_its_format(origin, tmp_path, part):
    with pytest.raises(WeightlineError, match="download is unfinished"):
        await paths(origin, write_folder(tmp_path / "m", {"config.json": b"{}", part: b"half"}))


async def test_other_files_may_have_the_names_of_parts(origin, tmp_path):
    names = [".env.sample", ".notes.Backup", ".partials/head.html", "head.partial", "notes.tmp"]
    assert await paths(origin, write_folder(tmp_path / "m", dict.fromkeys(names, b"x"))) == names[3:]


@pytest.mark.parametrize(
    "entry", ["data/w", "data/.wh.w", "data/.wh..wh..opq", "up/models/w", "up/.wh.models", "up/.wh..wh..opq"]
)
async def test_a_layer_may_not_reach_the_model_through_a_link(origin, images, entry):  # noqa: F811
    lower = {"models/w": b"old", "data": "up/models", "up": "/", "etc/x": b"x"}
    with pytest.raises(WeightlineError, match="runtimes differ"):
        await published(origin, images.of(lower, {entry: b""}))
    assert await published(origin, images.of(lower, {"up/etc/x": b""})) == {"w": b"old"}
