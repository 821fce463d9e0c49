"""The stand-in origin: tokens, write-once objects, the throttle, cuts, TLS and crashes."""

import asyncio
import threading
import time
from contextlib import ExitStack
from pathlib import Path

import aiohttp
import pytest

from tests.support.origin.stand_in import (
    configure_origin,
    noise,
    origin_in_loop,
    origin_process,
    read_all,
    read_range,
    save,
    write_folder,
)
from weightline.common.config import OriginAccess
from weightline.lab.cuts.network import network_of
from weightline.lab.cuts.switch import CUT_INBOUND, CUT_OUTBOUND
from weightline.net.pki.authority import Authority
from weightline.net.pki.identity import Role
from weightline.origin import http_server
from weightline.origin.store import Origin
from weightline.publish.upload import upload
from weightline.records.reasons import Code, WeightlineError

MIB = 1024 * 1024


async def call(origin, method, path, token, body=None):
    headers = {"authorization": f"Bearer {token}"} if token else {}
    async with aiohttp.request(method, origin.url + path, headers=headers, data=body) as reply:
        return reply.status, await reply.read()


async def test_agents_only_read_and_objects_are_written_once(origin):
    admin, agent = origin.admin_token, Path(origin.config.read_token_file).read_text()
    for method, path, token, body, status in [
        ("PUT", "/weightline/a", admin, b"first", 200),
        ("PUT", "/weightline/a", admin, b"first", 200),
        ("PUT", "/weightline/a", admin, b"other", 409),
        ("PUT", "/weightline/b", agent, b"b", 403),
        ("DELETE", "/weightline/a", agent, None, 403),
        ("GET", "/weightline/a", None, None, 401),
        ("GET", "/weightline?list-type=2", "wrong", None, 401),
        ("GET", "/weightline/..%2F..%2Ftokens.toml", admin, None, 404),
        ("GET", "/metrics", None, None, 401),
        ("GET", "/metrics", agent, None, 403),
    ]:
        assert (await call(origin, method, path, token, body))[0] == status, (method, path)
    assert await call(origin, "GET", "/weightline/a", agent) == (200, b"first")
    assert await asyncio.to_thread(origin.counter, "sent") == 5


async def test_a_body_that_breaks_off_is_not_kept(origin):
    async def broken():
        yield bytes(3 * MIB)
        raise ConnectionResetError

    headers = {"authorization": f"Bearer {origin.admin_token}", "content-length": str(4 * MIB)}
    with pytest.raises(aiohttp.ClientError):
        async with aiohttp.request("PUT", f"{origin.url}/weightline/v1/a", headers=headers, data=broken()):
            pass
    while await asyncio.to_thread(origin.counter, "received") == 0 or origin.drafts():
        await asyncio.sleep(0.01)
    assert origin.objects() == []


async def test_readers_share_the_rate_in_turns(tmp_path):
    async with origin_in_loop(tmp_path / "origin", bytes_per_s=8 * MIB) as origin:
        (file,) = await upload(write_folder(tmp_path / "m", {"w": noise(2 * MIB)}), origin.writer())
        readers = [origin.reader() for _ in range(4)]
        for reader in readers:
            await read_range(reader, file, 0, 1)
        done, shares = [0] * 4, []

        async def read(n):
            async for piece in readers[n].read(file, 0, file.bytes):
                done[n] += len(piece)
            shares.append(min(done) / file.bytes)

        began = time.monotonic()
        await asyncio.gather(*map(read, range(4)))
        # A lower bound, which a busy machine cannot break.
        assert time.monotonic() - began >= 1 - 0.02
        assert shares[0] > 0.25


@pytest.mark.parametrize("flags", [CUT_INBOUND, CUT_OUTBOUND])
async def test_a_cut_holds_nodes_but_not_clients(origin, tmp_path, flags, monkeypatch):
    monkeypatch.setattr("weightline.origin.bucket._NODE_SILENCE_S", 0.7)
    origin.set_switch(flags)
    (file,) = await upload(write_folder(tmp_path / "m", {"w": b"weights"}), origin.writer())
    with pytest.raises(WeightlineError, match="does not answer") as refusal:
        await read_range(origin.reader(), file, 0, 7)
    assert refusal.value.reason.code is Code.ORIGIN_UNAVAILABLE
    origin.set_switch(0)
    assert await read_range(origin.reader(), file, 0, 7) == b"weights"
    (tmp_path / "own-gate").write_bytes(bytes([flags]))
    with pytest.raises(WeightlineError, match="does not answer"):
        await read_range(origin.reader(network_of(str(tmp_path / "own-gate"))), file, 0, 7)


async def test_an_expired_token_is_passing_trouble_and_the_new_one_is_picked_up(origin, tmp_path):
    (file,) = await upload(write_folder(tmp_path / "m", {"w": b"weights"}), origin.writer())
    reader = origin.reader()
    await read_range(reader, file, 0, 7)
    Path(origin.config.read_token_file).write_text(
        "a-new-token-of-full-length\nanother-token-of-full-length\n"
    )
    with pytest.raises(WeightlineError, match="401") as refusal:
        await read_range(reader, file, 0, 7)
    assert refusal.value.reason.code is Code.ORIGIN_UNAVAILABLE
    assert await read_range(reader, file, 0, 7) == b"weights"


async def test_tls_is_checked(tmp_path):
    credentials = Authority.create(tmp_path / "ca").issue(
        tmp_path / "id", Role.CONTROLLER, "o", ["127.0.0.1"]
    )
    source = write_folder(tmp_path / "m", {"w": noise(9 * MIB)})
    async with origin_in_loop(tmp_path / "origin", credentials=str(credentials.folder)) as origin:
        trusting = Origin(
            OriginAccess(url=origin.url, ca_file=str(credentials.authority)), token=origin.admin_token
        )
        entries = await upload(source, trusting)
        assert await read_all(trusting, entries) == {"w": noise(9 * MIB)}
        with pytest.raises(WeightlineError, match="certificate"):
            await read_all(origin.reader(), entries)


async def test_settings_for_another_bucket_do_not_reach_the_stand_in(origin, tmp_path, monkeypatch):
    for name in ("AWS_ENDPOINT_URL", "AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT"):
        monkeypatch.setenv(name, f"{origin.url}/elsewhere")
    monkeypatch.setenv("AWS_VIRTUAL_HOSTED_STYLE_REQUEST", "true")
    entries = await upload(write_folder(tmp_path / "m", {"w": b"w"}), origin.writer())
    assert await read_all(origin.reader(), entries) == {"w": b"w"}


async def test_a_crash_in_mid_upload_costs_only_time(tmp_path):
    origin = configure_origin(tmp_path / "origin")
    files = {"w": noise(200 * MIB // 4) * 4}
    halfway = asyncio.Event()
    with origin_process(origin):
        earlier = await save(origin.writer(), "m:0", write_folder(tmp_path / "0", {"w": noise(2 * MIB)}))
        source = write_folder(tmp_path / "1", files)
        task = asyncio.create_task(
            upload(
                source, origin.writer(), on_progress=lambda now: now.done_bytes > 50 * MIB and halfway.set()
            )
        )
        await halfway.wait()
    with pytest.raises(WeightlineError, match="refused") as refusal:
        await read_all(origin.reader(), earlier.files)
    assert refusal.value.reason.code is Code.ORIGIN_UNAVAILABLE
    with origin_process(origin):
        assert await read_all(origin.reader(), await task) == files
        assert await read_all(origin.reader(), earlier.files) == {"w": noise(2 * MIB)}
        assert origin.drafts() == []


async def test_a_far_origin_answers_late_and_limits_each_connection(tmp_path):
    async with origin_in_loop(tmp_path / "origin", far=True) as origin:
        await call(origin, "PUT", "/weightline/a", origin.admin_token, noise(17_000_000))
        began = time.monotonic()
        assert await call(origin, "GET", "/weightline/a", origin.admin_token) == (200, noise(17_000_000))
        assert time.monotonic() - began >= 0.03 + 0.2


@pytest.mark.parametrize(
    ("asked", "status", "body"),
    [("2-3", 206, b"cd"), ("4-", 206, b"ef"), ("-2", 206, b"ef"), ("5-99", 206, b"f"), ("6-7", 416, None)]
    + [(malformed, 400, None) for malformed in ("-", "a-b", "0-1,3-4")],
)
async def test_ranges(origin, asked, status, body):
    await call(origin, "PUT", "/weightline/a", origin.admin_token, b"abcdef")
    headers = {"authorization": f"Bearer {origin.admin_token}", "range": f"bytes={asked}"}
    async with aiohttp.request("GET", f"{origin.url}/weightline/a", headers=headers) as reply:
        assert reply.status == status and body in (None, await reply.read())


async def test_a_connection_that_goes_quiet_is_closed_and_holds_up_no_other(tmp_path, monkeypatch):
    monkeypatch.setattr("weightline.origin.http_server.IDLE_S", 1.0)
    async with origin_in_loop(tmp_path / "origin") as origin:
        reader, writer = await asyncio.open_connection(*origin.url.partition("//")[2].split(":"))
        head = f"PUT /weightline/a HTTP/1.1\r\nauthorization: Bearer {origin.admin_token}\r\n"
        writer.write(f"{head}content-length: 9\r\n\r\nhalf".encode())
        assert (await call(origin, "GET", "/weightline/a", origin.admin_token))[0] == 404
        assert await reader.read() == b""
        writer.close()
    assert origin.objects() == []


async def test_a_thread_that_is_slow_to_start_holds_up_no_other_connection(tmp_path, monkeypatch):
    stuck, over, start = threading.Event(), threading.Event(), http_server.try_to_start

    def start_slowly(*arguments):
        if not stuck.is_set():
            stuck.set()
            over.wait()
        return start(*arguments)

    async with origin_in_loop(tmp_path / "origin") as origin:
        await call(origin, "GET", "/weightline/a", origin.admin_token)
        monkeypatch.setattr(http_server, "try_to_start", start_slowly)
        with ExitStack() as idle:
            idle.callback(over.set)
            while not stuck.is_set():
                _, writer = await asyncio.open_connection(*origin.url.partition("//")[2].split(":"))
                idle.callback(writer.close)
                await asyncio.to_thread(stuck.wait, 5)
            reply = call(origin, "GET", "/weightline/a", origin.admin_token)
            assert (await asyncio.wait_for(reply, 60))[0] == 404
