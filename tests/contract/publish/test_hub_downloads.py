"""A download from the hub is refused until its own notes show that it has finished."""

import json
import os
from contextlib import nullcontext
from pathlib import Path

import pytest
from huggingface_hub._local_folder import get_local_download_paths, write_download_metadata

from tests.support.origin.stand_in import write_folder
from tests.support.publish.model_files import pipeline, safetensors
from tests.support.publish.publishing import check, paths, published
from weightline.publish.upload import upload
from weightline.records.reasons import WeightlineError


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


SNAPSHOT = "models--acme--chat/snapshots/a"


STOPPED = "has no weights, and a lock .*--allow-incomplete"


def cache(names: list[str], stopped: bool = True, links: bool = True) -> dict[str, bytes]:
    files = {".locks/models--acme--chat/lost.lock": b""} if stopped else {}
    for number, name in enumerate(names):
        content = safetensors("a") if name.endswith(".safetensors") else b"{}"
        files |= {f"{SNAPSHOT}/{name}": content, f".locks/models--acme--chat/{number}.lock": b""}
        files |= {f"models--acme--chat/blobs/{number}": content} if links else {}
    return files


@pytest.mark.parametrize("links", [True, False])
@pytest.mark.parametrize(
    ("names", "inner"),
    [
        (["config.json"], ""),
        (["adapter_config.json", "training_args.bin"], ""),
        (["unet/config.json", "vae/config.json", "vae/model.safetensors"], ""),
        (["config.json", "unet/config.json"], "/unet"),
    ],
)
async def test_a_snapshot_that_was_stopped_in_its_weights_is_refused(origin, tmp_path, names, inner, links):
    source = f"{write_folder(tmp_path / 'hub', cache(names, links=links))}/{SNAPSHOT}{inner}"
    for patterns in ({}, {"exclude": ["*.bin"]}):
        with pytest.raises(WeightlineError, match=STOPPED):
            await published(origin, source, **patterns)
    assert await published(origin, source, allow_incomplete=True)
    assert await published(origin, source, include=["*.json"])


async def test_one_that_was_stopped_between_its_settings_and_its_weights_is_refused(origin, tmp_path):
    files = cache(["config.json"], stopped=False) | {
        f"{SNAPSHOT}/config.json": b'{"architectures": ["Chat"]}'
    }
    with pytest.raises(WeightlineError, match="describes a 'Chat', but there are no weights"):
        await published(origin, f"{write_folder(tmp_path / 'hub', files)}/{SNAPSHOT}")


async def test_one_that_was_stopped_after_its_weights_is_refused_by_a_check(origin, tmp_path):
    source = f"{write_folder(tmp_path / 'hub', cache(['config.json', 'model.safetensors']))}/{SNAPSHOT}"
    with pytest.raises(WeightlineError, match="--check exited"):
        await published(origin, source, check="test -f {model_dir}/tokenizer.json")


async def test_it_is_refused_in_an_image_too(origin, images):
    url = images.of({f"models/{path}": content for path, content in cache(["config.json"]).items()})
    with pytest.raises(WeightlineError, match=STOPPED):
        await published(origin, f"{url}/models/{SNAPSHOT}")


@pytest.mark.parametrize("links", [True, False])
@pytest.mark.parametrize(
    ("names", "stopped"),
    [
        (["config.json", "tokenizer.json"], False),
        (["config.json", "model.safetensors", "1_Pooling/config.json"], True),
        (["config.json", "onnx/model.tflite"], True),
        (["model_index.json", "scheduler/scheduler_config.json", "vae/config.json", "vae/a.bin"], True),
    ],
)
async def test_a_finished_snapshot_passes_beside_older_locks(origin, tmp_path, names, stopped, links):
    root = write_folder(tmp_path / "hub", cache(names, stopped, links))
    assert set(await published(origin, f"{root}/{SNAPSHOT}")) == set(names)


ETAG = "e" * 64


async def test_a_download_into_a_folder_is_refused_until_it_has_finished(origin, tmp_path):
    source = Path(write_folder(tmp_path / "m", {"config.json": b"{}", "unet/config.json": b"{}"}))
    paths = get_local_download_paths(source, "unet/model.safetensors")
    partial = paths.incomplete_path(ETAG)
    for trace in (partial, paths.lock_path):
        trace.touch()
        for given in (source, source / "unet", tmp_path):
            with pytest.raises(WeightlineError, match=r"download.*--allow-incomplete"):
                await upload(str(given), origin.writer(), exclude=["origin"])
        trace.unlink()
    # A killed downloader leaves its part for ever.
    partial.touch()
    paths.lock_path.touch()
    assert len(await published(origin, str(source), exclude=["*.safetensors"])) == 2
    paths.file_path.write_bytes(safetensors("a"))
    write_download_metadata(source, "unet/model.safetensors", "a" * 40, ETAG)
    assert len(await published(origin, str(source))) == 3


async def test_a_snapshot_is_refused_while_a_blob_is_being_downloaded(origin, tmp_path):
    files = {"snapshots/abc/config.json": b"{}", f"blobs/{ETAG}.1a2b3c4d.incomplete": b"half"}
    model = write_folder(tmp_path / "models--org--m", files)
    with pytest.raises(WeightlineError, match="download from the hub is unfinished"):
        await upload(f"{model}/snapshots/abc", origin.writer())
    Path(model, "blobs", ETAG).touch()
    assert await published(origin, f"{model}/snapshots/abc") == {"config.json": b"{}"}


@pytest.mark.parametrize(
    ("present", "cause"),
    [
        ((), r"'unet/model\.bin' is in the hub's repository"),
        (("model_index.json", "vae/model.bin"), "'unet', whose weights"),
    ],
)
async def test_a_download_that_stopped_before_the_weights_is_refused(origin, tmp_path, present, cause):
    tree = {"files": {path: {} for path in ("unet/config.json", "unet/model.bin", *present)}}
    files = dict.fromkeys(("unet/config.json", *present), pipeline("unet", "vae"))
    source = write_folder(
        tmp_path / "m", files | {".cache/huggingface/trees/a.json": json.dumps(tree).encode()}
    )
    with pytest.raises(WeightlineError, match=cause):
        await upload(source, origin.writer())
    assert await published(origin, source, allow_incomplete=True) == files


@pytest.mark.parametrize(
    ("present", "size", "lock"),
    [("training_args.bin", 500, False), ("2_Dense/model.bin", 10, False), ("onnx/model.bin", 1000, True)],
)
async def test_a_snapshot_whose_download_failed_is_refused(origin, tmp_path, present, size, lock):
    tree = {"files": {"model.bin": {"size": 1000, "lfs_sha256": ETAG}, present: {"size": size}}}
    files = {f"snapshots/abc/{present}": b"x", "trees/abc.json": json.dumps(tree).encode()}
    model = write_folder(tmp_path / "models--org--m", files)
    write_folder(tmp_path / ".locks/models--org--m", {f"{ETAG}.lock": b""} if lock else {})
    with pytest.raises(WeightlineError, match=r"'model\.bin' is "):
        await upload(f"{model}/snapshots/abc", origin.writer())
    assert await published(origin, f"{model}/snapshots/abc", include=[present]) == {present: b"x"}


@pytest.mark.parametrize("listed", [True, False])
async def test_a_folder_whose_update_failed_is_refused(origin, tmp_path, listed):
    tree = {"files": {name: {"lfs_sha256": f"new-{name}"} for name in ("a.bin", "b.bin")}}
    files = {"a.bin": b"new", "b.bin": b"old"}
    notes = {".cache/huggingface/trees/new.json": json.dumps(tree).encode()} if listed else {}
    source = Path(write_folder(tmp_path / "m", files | notes))
    write_download_metadata(source, "b.bin", "old", "old-b.bin")
    write_download_metadata(source, "a.bin", "new", "new-a.bin")
    with pytest.raises(WeightlineError, match=r"'b\.bin' is of the commit old"):
        await upload(str(source), origin.writer())
    write_download_metadata(source, "b.bin", "new", "new-b.bin")
    assert await published(origin, str(source)) == files


async def test_engines_are_weights_of_a_repository(tmp_path):
    tree = {"files": {name: {"size": 100} for name in ("h100/rank0.engine", "model.safetensors")}}
    await check(
        tmp_path, {"h100/rank0.engine": b"x", ".cache/huggingface/trees/a.json": json.dumps(tree).encode()}
    )


@pytest.mark.parametrize(("etag", "passes"), [("tokenizer.json", True), ("changed", False)])
async def test_a_file_of_a_later_commit_passes_if_it_is_unchanged(tmp_path, etag, passes):
    checkpoint(tmp_path, "", *LISTING)
    write_download_metadata(tmp_path, "tokenizer.json", "later", etag)
    with nullcontext() if passes else pytest.raises(WeightlineError, match="is of the commit a"):
        await check(tmp_path, {})
