"""Damage that a file's name or its own bytes do not show, and traces of downloads that show none."""

import json
import os
import pickle
import sys
import types
from pathlib import Path

import pytest
from huggingface_hub._local_folder import get_local_download_paths, write_download_metadata

from tests.publish.test_folders import paths, safetensors
from tests.publish.test_formats import check, gguf, hdf5, legacy_torch, torch_zip
from tests.support.origin import noise, write_folder
from weightline.records.reasons import WeightlineError


@pytest.mark.parametrize(
    ("name", "whole"),
    [
        *((name, gguf()) for name in ("model", "llama-3.1-8b", "m.Q4_K_M", "m.gguf?download=true", "qwen1")),
        ("weights", safetensors("a", "b")),
        ("checkpoint", torch_zip()),
        ("model_best.tar", legacy_torch()),
        ("net", hdf5()),
    ],
    ids=lambda value: value if isinstance(value, str) else "",
)
async def test_cut_weights_are_refused_under_any_name(tmp_path, name, whole):
    await check(tmp_path, {name: whole, "qwen2": gguf()})
    with pytest.raises(WeightlineError, match="is cut short"):
        await check(tmp_path, {name: whole[:-1]})
    await check(tmp_path, {}, allow_incomplete=True)


@pytest.mark.parametrize(
    "names",
    [
        "m.gguf.part1of2 m.gguf.part2of2",
        "m.gguf-split-a m.gguf-split-b",
        "xaa xab",
        "m.gguf.part_1_of_2 m.gguf.part_2_of_2",
        "m.00.chunk m.01.chunk",
        "m.00 m.01",
    ],
)
async def test_a_file_that_was_split_into_pieces_is_not_cut_short(tmp_path, names):
    await check(tmp_path, dict(zip(names.split(), (gguf()[:-500], gguf()[-500:]), strict=True)))


async def test_other_files_may_begin_like_weights(tmp_path):
    await check(tmp_path, {"FORMAT": b"GGUF\n", "data": b"PK\x03\x04" + noise(500), "raw": bytes(5000)})


def parts(names: str) -> dict[str, bytes]:
    """Each is NAME=NUMBER, of a model in two parts."""
    pairs = (word.split("=") for word in names.split())
    return {name: gguf(split_no=int(number), split_count=2) for name, number in pairs}


@pytest.mark.parametrize(
    "names",
    [
        "q4/a.gguf=0 q4/b.gguf=1 q8/a.gguf=0",
        "q4/a.gguf=0 q8/b.gguf=1",
        "q4-a.gguf=0 q4-b.gguf=1 q8-a.gguf=0",
        "q4.1.gguf=0 q8.2.gguf=1",
        "q4_0.0.gguf=0 q4_1.1.gguf=1",
    ],
)
async def test_a_part_of_one_split_model_does_not_complete_another(tmp_path, names):
    with pytest.raises(WeightlineError, match=r"is one of 2 parts, and part \d is missing"):
        await check(tmp_path, parts(names))


@pytest.mark.parametrize(
    "names",
    [
        "q4-a.gguf=0 q4-b.gguf=1 q8-a.gguf=0 q8-b.gguf=1",
        "q2-1.gguf=0 q2-2.gguf=1 q1-1.gguf=0 q1-2.gguf=1",
        "m-1-q2_1.gguf=0 m-2-q2_1.gguf=1",
        "1/m.gguf=0 2/m.gguf=1",
        "v1-head.gguf=0 v1-tail.gguf=1",
        "m-00001-of-00002.gguf=0 m-00002-of-00002.gguf=1",
    ],
)
async def test_whole_sets_of_parts_pass(tmp_path, names):
    await check(tmp_path, parts(names))


async def test_a_gap_among_parts_in_several_folders_can_be_allowed(tmp_path):
    files = {f"part{number + 1}/m.gguf": gguf(split_no=number, split_count=3) for number in range(2)}
    await check(tmp_path, files, allow_incomplete=True)
    with pytest.raises(WeightlineError, match="part 3 is missing"):
        await check(tmp_path, files)


@pytest.fixture
def checkpoint(monkeypatch) -> dict[str, bytes]:
    """As `torch.distributed.checkpoint.save` writes it, with two tensors for each of two ranks."""
    for name in ("torch", "torch.distributed", "torch.distributed.checkpoint"):
        monkeypatch.setitem(sys.modules, name, module := types.ModuleType(name))
    module._StorageInfo = type("_StorageInfo", (), {"__module__": module.__name__})
    size, places = len(torch_zip()), {}
    for rank, number in ((0, 0), (0, 1), (1, 0), (1, 1)):
        place = places[rank, number] = module._StorageInfo()
        vars(place).update(relative_path=f"__{rank}_0.distcp", offset=number * size, length=size)
    data = dict.fromkeys(("__0_0.distcp", "__1_0.distcp"), torch_zip() * 2)
    return data | {".metadata": pickle.dumps({"storage_data": places})}


async def test_a_distributed_checkpoint_must_have_all_that_its_metadata_lists(tmp_path, checkpoint):
    await check(tmp_path, checkpoint)
    with pytest.raises(WeightlineError, match=r"'__1_0\.distcp' is cut short"):
        await check(tmp_path, {"__1_0.distcp": torch_zip()}, allow_incomplete=True)
    (tmp_path / "__1_0.distcp").unlink()
    with pytest.raises(WeightlineError, match=r"'__1_0\.distcp', which is missing"):
        await check(tmp_path, {})
    with pytest.raises(WeightlineError, match=r"'\.metadata' is cut short"):
        await check(tmp_path, checkpoint | {".metadata": checkpoint[".metadata"][:-20]})


async def test_patterns_may_leave_a_distributed_checkpoint_out(origin, tmp_path, checkpoint):
    source = write_folder(tmp_path / "m", checkpoint | {"m.gguf": gguf()})
    assert await paths(origin, source, exclude=["*.distcp"]) == [".metadata", "m.gguf"]


@pytest.mark.parametrize("of", ["another commit", "another format", "this snapshot"])
async def test_a_part_in_the_cache_counts_only_if_the_snapshot_lacks_its_file(origin, tmp_path, of):
    listed = {"m.safetensors": "a" * 64, "m.onnx": "b" * 64, "vae.safetensors": "c" * 64}
    etag = {"another commit": "d" * 64, "another format": "b" * 64, "this snapshot": "c" * 64}[of]
    tree = {"files": {path: {"size": 10, "lfs_sha256": sha256} for path, sha256 in listed.items()}}
    files = {
        "snapshots/abc/m.safetensors": safetensors("a"),
        "trees/abc.json": json.dumps(tree).encode(),
        f"blobs/{etag}.1a2b3c4d.incomplete": b"half",
    }
    source = write_folder(tmp_path / "models--org--m", files) + "/snapshots/abc"
    if of == "this snapshot":
        with pytest.raises(WeightlineError, match="download from the hub is unfinished"):
            await paths(origin, source, exclude=["*.onnx"])
    else:
        assert await paths(origin, source, exclude=["*.onnx"]) == ["m.safetensors"]


async def test_a_part_in_a_folder_counts_only_until_a_later_download_has_finished(origin, tmp_path):
    source = Path(write_folder(tmp_path / "m", {"m.safetensors": safetensors("a")}))
    notes = get_local_download_paths(source, "m.safetensors")
    write_download_metadata(source, "m.safetensors", "a" * 40, "a" * 64)
    (partial := notes.incomplete_path("b" * 64)).touch()
    finished_at = notes.metadata_path.stat().st_mtime
    os.utime(partial, (0, finished_at + 60))
    with pytest.raises(WeightlineError, match="its download was interrupted"):
        await paths(origin, str(source))
    os.utime(partial, (0, finished_at - 60))
    assert await paths(origin, str(source)) == ["m.safetensors"]
