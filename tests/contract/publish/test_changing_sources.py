"""A version holds one state of its source, or is not saved."""

import mmap
import os
import threading
import time
from pathlib import Path

import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer

from tests.support.origin.stand_in import noise, read_all, write_folder
from tests.support.publish.model_files import MIB
from tests.support.publish.publishing import published
from weightline.publish.checking import run_check
from weightline.publish.selection import Selection
from weightline.publish.sources.folder import Folder
from weightline.publish.upload import upload
from weightline.records.reasons import WeightlineError


@pytest.mark.parametrize("change", ["rewritten", "truncated", "added"])
async def test_a_folder_that_changes_meanwhile_is_refused_and_poisons_nothing(origin, tmp_path, change):
    source = write_folder(tmp_path / "m", {"w": noise(40 * MIB)})

    def meddle(progress):
        if progress.done_bytes == 8 * MIB:
            new = noise(40 * MIB, "new")
            write_folder(
                tmp_path / "m",
                {"rewritten": {"w": new}, "truncated": {"w": b""}, "added": {"x": b""}}[change],
            )

    with pytest.raises(WeightlineError, match="changed while"):
        await upload(source, origin.writer(), on_progress=meddle)
    assert origin.drafts() == []
    entries = await upload(write_folder(tmp_path / "n", {"w": noise(40 * MIB)}), origin.writer())
    assert await read_all(origin.reader(), entries) == {"w": noise(40 * MIB)}


@pytest.fixture
def settled(monkeypatch):
    """Files count as old at once, so that a second read does not hide what the stamps miss."""
    monkeypatch.setattr("weightline.publish.sources.folder._STAMP_STEP_S", -1, raising=False)


async def test_a_copy_that_keeps_the_date_is_noticed(origin, tmp_path, settled):
    path = Path(write_folder(tmp_path / "m", {"w": noise(40 * MIB)}), "w")
    os.utime(path, (1, 1))

    def overwrite(progress):
        if progress.done_bytes == 8 * MIB:
            time.sleep(0.02)
            with path.open("r+b") as file:
                file.write(noise(40 * MIB, "next"))
            os.utime(path, (1, 1))

    with pytest.raises(WeightlineError, match="changed while"):
        await upload(str(path.parent), origin.writer(), on_progress=overwrite)


@pytest.mark.parametrize("allow_incomplete", [False, True])
async def test_a_write_through_a_mapping_is_noticed(origin, tmp_path, settled, allow_incomplete):
    source = write_folder(tmp_path / "m", {"w": bytes(40 * MIB)})
    with open(f"{source}/w", "r+b") as file, mmap.mmap(file.fileno(), 0) as pages:
        pages[0] = pages[-1] = 1

        def write(progress):
            if progress.done_bytes == 8 * MIB:
                pages[0] = pages[-1] = 2

        with pytest.raises(WeightlineError, match=r"open for writing|changed while"):
            await upload(source, origin.writer(), on_progress=write, allow_incomplete=allow_incomplete)


@pytest.mark.parametrize("name", ["w.dat", ".model.safetensors.Xy12Ab"])
async def test_a_file_whose_writer_has_paused_is_refused(origin, tmp_path, name):
    source = write_folder(tmp_path / "m", {"config.json": b"{}", name: b"half"})
    with open(f"{source}/{name}", "ab"):
        with pytest.raises(WeightlineError, match="is open for writing"):
            await upload(source, origin.writer())
        assert await published(origin, source, exclude=[name]) == {"config.json": b"{}"}


@pytest.mark.parametrize(
    "headers",
    [[{"etag": '"1"'}, {"etag": '"2"'}], [{"last-modified": "Thu, 01 Jan 2026 00:00:00 GMT"}] * 2, [{}] * 2],
    ids=["etag", "same date", "nothing"],
)
async def test_a_url_that_is_overwritten_during_its_one_request_is_refused(origin, headers):
    state = [0]

    async def handle(request):
        stated, body = headers[state[0]], bytes([state[0]]) * 2000
        if request.http_range.stop == 2000 and not state[0]:
            state[0], body = 1, b"\0" * 1000 + b"\1" * 1000
        return web.Response(body=body, headers=stated)

    async with RawTestServer(handle) as server:
        with pytest.raises(WeightlineError, match="changed while"):
            await upload(str(server.make_url("/w.dat")), origin.writer())
        assert await published(origin, str(server.make_url("/w.dat"))) == {"w.dat": b"\1" * 2000}


async def test_a_new_hard_link_is_no_change(origin, tmp_path, settled):
    source = write_folder(tmp_path / "m", {"w": noise(20 * MIB)})

    def link(progress):
        if progress.done_bytes == 8 * MIB:
            time.sleep(0.02)
            os.link(f"{source}/w", tmp_path / "backup")

    assert await published(origin, source, on_progress=link) == {"w": noise(20 * MIB)}


@pytest.mark.parametrize("step", ["read", "link"])
async def test_a_link_that_is_moved_and_moved_back_gives_no_bytes_of_the_other_checkpoint(
    origin, tmp_path, settled, monkeypatch, step
):
    def point_at(name: str) -> None:
        (tmp_path / "next").symlink_to(name)
        (tmp_path / "next").replace(tmp_path / "current")

    def while_moved(*arguments):
        with moving:
            point_at("other")
            try:
                return proper(*arguments)
            finally:
                point_at("meant")

    for name in ("meant", "other"):
        write_folder(tmp_path / name, {"w": noise(MIB, name)})
    point_at("meant")
    owner, name = (Folder, "_read") if step == "read" else (os.path, "realpath")
    proper, moving = getattr(owner, name), threading.RLock()
    source = Folder(str(tmp_path / "current"), Selection("current"))
    (file,) = await source.files()
    monkeypatch.setattr(owner, name, while_moved)
    with pytest.raises(WeightlineError, match="changed while"):
        await (source.read(file, 0, MIB) if step == "read" else run_check("true", source, [file], (), print))
