"""A version holds one finished state of its source, or is not saved."""

import asyncio
import hashlib
import json
import mmap
import os
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer
from huggingface_hub._local_folder import get_local_download_paths, write_download_metadata

from tests.publish.test_folders import safetensors
from tests.publish.test_registry import tar
from tests.publish.test_replies import bucket, published
from tests.support.origin import noise, write_folder
from weightline.origin.tasks import SharedCalls
from weightline.publish.sources import streaming
from weightline.publish.upload import upload
from weightline.records.reasons import WeightlineError

__all__ = ["bucket"]

MIB = 1024 * 1024
ETAG = "e" * 64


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


@pytest.mark.parametrize("whole", [False, True])
async def test_a_range_with_the_status_200_resumes_a_read(origin, whole):
    content = noise(2 * MIB)

    async def handle(request):
        start = request.http_range.start or 0
        extent = f"bytes {start}-{len(content) - 1}/{len(content)}"
        reply = web.StreamResponse(headers={"etag": '"1"', "content-range": extent})
        reply.content_length = len(body := content[0 if whole else start :])
        await reply.prepare(request)
        await reply.write(body if start else body[:MIB])
        if not start:
            request.transport.close()
        return reply

    async with RawTestServer(handle) as server:
        assert await published(origin, str(server.make_url("/w"))) == {"w": content}


@pytest.mark.parametrize("slow", ["to open", "to break"])
async def test_a_source_that_keeps_breaking_is_too_slow(monkeypatch, slow):
    monkeypatch.setattr(streaming, "WINDOW_S", 0.05)

    async def open_at(_):
        await asyncio.sleep(0.02 * (slow == "to open"))
        yield None
        yield b"x"
        await asyncio.sleep(0.02 * (slow == "to break"))
        raise streaming.BrokeOff

    with pytest.raises(WeightlineError, match="is too slow"):
        async for _ in streaming.Streams().read("w", open_at, 0, 100):
            pass


def test_threads_with_loops_of_their_own_can_share_calls():
    shared = SharedCalls(lambda key: asyncio.sleep(0.2, key))
    with ThreadPoolExecutor(4) as pool:
        assert list(pool.map(lambda _: asyncio.run(shared("a")), range(4))) == ["a"] * 4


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


@pytest.mark.parametrize("present", [(), ("model_index.json", "vae/model.bin")])
async def test_a_download_that_stopped_before_the_weights_is_refused(origin, tmp_path, present):
    tree = {"files": {path: {} for path in ("unet/config.json", "unet/model.bin", *present)}}
    files = dict.fromkeys(("unet/config.json", *present), b"{}")
    source = write_folder(
        tmp_path / "m", files | {".cache/huggingface/trees/a.json": json.dumps(tree).encode()}
    )
    with pytest.raises(WeightlineError, match=r"'unet/model\.bin' is in the hub's repository"):
        await upload(source, origin.writer())
    assert await published(origin, source, allow_incomplete=True) == files


@pytest.mark.parametrize("size", [600, 8 * MIB])
async def test_a_hubs_file_must_match_its_git_id(origin, bucket, monkeypatch, size):
    monkeypatch.setattr("huggingface_hub.constants.ENDPOINT", bucket.endpoint)
    monkeypatch.setattr("weightline.publish.sources.hub.Hub.url_of", lambda *_: f"{bucket.endpoint}/file")
    served, oid = [noise(size, "other")], hashlib.sha1(b"blob %d\0%s" % (size, noise(size))).hexdigest()

    async def hub(request):
        if "/tree/" in request.path:
            return web.json_response([{"type": "file", "oid": oid, "size": size, "path": "config.json"}])
        return web.json_response({"sha": "b"}) if "/api/" in request.path else web.Response(body=served[0])

    bucket.fault = hub
    with pytest.raises(WeightlineError, match="other bytes than the hub lists"):
        await upload("hf://o/m", origin.writer())
    served[0] = noise(size)
    assert await published(origin, "hf://o/m") == {"config.json": noise(size)}


async def test_a_folder_marker_does_not_replace_the_object_of_its_name(origin, bucket):
    bucket.objects |= {"m/vocab": b"words", "m/vocab/": b""}
    assert await published(origin, "s3://b/m") == {"vocab": b"words"}
    bucket.objects["m/vocab/below"] = b"x"
    with pytest.raises(WeightlineError, match="vocab"):
        await upload("s3://b/m", origin.writer())


@pytest.mark.parametrize(
    ("name", "content"),
    [
        ("m.safetensors", safetensors("a")[:7]),
        ("m.gguf", b"GGU"),
        ("m.pt", b"PK"),
        *(("m.safetensors", tar({"m.safetensors": safetensors("a")}, mode)) for mode in ("w", "w:gz")),
    ],
    ids=range(5),
)
async def test_a_stump_or_an_archive_is_not_taken_for_weights(origin, tmp_path, name, content):
    with pytest.raises(WeightlineError, match=r"cut short|archive"):
        await upload(write_folder(tmp_path / "m", {name: content}), origin.writer())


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


async def test_a_new_hard_link_is_no_change(origin, tmp_path, settled):
    source = write_folder(tmp_path / "m", {"w": noise(20 * MIB)})

    def link(progress):
        if progress.done_bytes == 8 * MIB:
            time.sleep(0.02)
            os.link(f"{source}/w", tmp_path / "backup")

    assert await published(origin, source, on_progress=link) == {"w": noise(20 * MIB)}
