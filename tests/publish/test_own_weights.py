"""A folder that took some files from the hub, but whose weights are its owner's."""

import json
from pathlib import Path

import pytest
from huggingface_hub._local_folder import write_download_metadata

from tests.publish.test_folders import safetensors
from tests.publish.test_registry import published
from tests.support.origin import write_folder
from weightline.records.reasons import WeightlineError

LISTING = {name: {"size": 100, "blob_id": name} for name in ("config.json", "tokenizer.json", "model.bin")}
NO_WEIGHTS = "no weights of its kind"


def checkpoint(root: Path, inner: str, *fetched: str) -> str:
    tree = {".cache/huggingface/trees/a.json": json.dumps({"files": LISTING}).encode()}
    write_folder(root / inner, tree | dict.fromkeys(fetched, b"{}"))
    for name in fetched:
        write_download_metadata(root / inner, name, "a", name)
    return write_folder(root, {"own.safetensors": safetensors("a")})


@pytest.mark.parametrize("inner", ["", "tokenizer"])
async def test_it_may_take_a_tokenizer_alone(origin, tmp_path, inner):
    source = checkpoint(tmp_path / "m", inner, "tokenizer.json")
    assert len(await published(origin, source)) == 2
    Path(source, "own.safetensors").unlink()
    with pytest.raises(WeightlineError, match=NO_WEIGHTS):
        await published(origin, source)


async def test_it_may_replace_the_weights_that_it_downloaded(origin, tmp_path):
    source = checkpoint(tmp_path / "m", "", *LISTING)
    Path(source, "model.bin").unlink()
    assert set(await published(origin, source)) == {"config.json", "tokenizer.json", "own.safetensors"}
    Path(source, "own.safetensors").unlink()
    with pytest.raises(WeightlineError, match=NO_WEIGHTS):
        await published(origin, source)


@pytest.mark.parametrize("inner", ["", "encoder"])
@pytest.mark.parametrize("fetched", [("README.md",), ("config.json", "tokenizer.json")])
async def test_they_do_not_excuse_a_download_that_stopped_before_its_own(origin, tmp_path, inner, fetched):
    with pytest.raises(WeightlineError, match=NO_WEIGHTS):
        await published(origin, checkpoint(tmp_path / "m", inner, *fetched))


async def test_a_subfolder_counts_before_its_first_file_has_arrived(origin, tmp_path):
    source = checkpoint(tmp_path / "m", "encoder")
    write_folder(tmp_path / "m/encoder", {".cache/huggingface/download/model.bin.lock": b""})
    with pytest.raises(WeightlineError, match=r"'encoder/model\.bin' is missing"):
        await published(origin, source)
    assert set(await published(origin, source, exclude=["encoder"])) == {"own.safetensors"}
    # The download ends, and its owner moves the file away.
    (tmp_path / "m/encoder/model.bin").write_bytes(b"x")
    write_download_metadata(tmp_path / "m/encoder", "model.bin", "a", "model.bin")
    (tmp_path / "m/encoder/model.bin").rename(tmp_path / "m/encoder.bin")
    assert set(await published(origin, source)) == {"own.safetensors", "encoder.bin"}
