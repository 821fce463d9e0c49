"""What counts as a folder to publish."""

import os

import pytest

from tests.support.origin.stand_in import noise, read_all, write_folder
from tests.support.publish.model_files import MIB
from tests.support.publish.publishing import paths
from weightline.publish.sources.buffers import Buffers
from weightline.publish.upload import upload
from weightline.records.reasons import WeightlineError


def test_a_buffer_is_used_again_only_when_its_last_view_has_gone():
    buffers, size = Buffers(), 3 << 20
    (tail := buffers.take(size)[-4:])[:] = b"kept"
    buffers.take(size)[-4:] = b"next"
    assert tail == b"kept"
    del tail
    assert buffers.take(size)[-4:] == b"kept"


async def test_a_snapshot_of_links_gives_the_bytes_of_their_targets(origin, tmp_path):
    cache = tmp_path / "models--org--m"
    write_folder(cache / "blobs", {"1": noise(2 * MIB), "2": b"{}"})
    (snapshot := cache / "snapshots" / "abc").mkdir(parents=True)
    (snapshot / "model.dat").symlink_to("../../blobs/1")
    (snapshot / "config.json").symlink_to("../../blobs/2")
    entries = await upload(str(snapshot), origin.writer())
    assert await read_all(origin.reader(), entries) == {"config.json": b"{}", "model.dat": noise(2 * MIB)}
    (snapshot / "vocab.json").symlink_to("../../blobs/3")
    with pytest.raises(WeightlineError, match=r"'vocab\.json' is a broken link"):
        await paths(origin, str(snapshot))
    assert await paths(origin, str(snapshot), exclude=["vocab.json"]) == ["config.json", "model.dat"]
    for mistake in (cache, cache / "blobs", cache / "snapshots", snapshot / ".."):
        with pytest.raises(WeightlineError, match="not one model"):
            await paths(origin, str(mistake))


async def test_a_download_into_a_folder_draws_no_warning_about_its_bookkeeping(origin, tmp_path, caplog):
    source = write_folder(tmp_path / "m", {"w": b"w", ".cache/huggingface/download/w.lock": b""})
    assert await paths(origin, source) == ["w"]
    assert "Left out" not in caplog.text
    write_folder(tmp_path / "m", {".cache/other": b"x"})
    assert await paths(origin, source) == ["w"]
    assert "Left out as hidden: '.cache'" in caplog.text


async def test_sources_that_are_no_model(origin, tmp_path):
    (folder := tmp_path / "m").mkdir()

    async def refused(cause, source=str(folder), **patterns):
        with pytest.raises(WeightlineError, match=cause):
            await paths(origin, source, **patterns)

    await refused("has no files")
    await refused("hf://ORG/REPO", "org/repo")
    await refused("not a folder or file that exists", "")
    await refused("cannot read ftp://", "ftp://127.0.0.1/m")
    (folder / "a").write_bytes(b"a")
    await refused("select none", include=["*.safetensors"])
    os.mkfifo(folder / "pipe")
    await refused("'pipe' is not a regular file")
    (folder / "loop").symlink_to(".")
    await refused("'loop' is a link to a folder that holds it")
    (folder / os.fsdecode(b"caf\xe9")).write_bytes(b"a")
    await refused("not UTF-8", exclude=["pipe", "loop"])
    assert origin.objects() == []
