"""No caller and no disk can take all of the own origin's connections or memory."""

import asyncio
import http.client
import io
import resource
import socket
import ssl
import threading
from collections.abc import Iterator
from contextlib import ExitStack
from pathlib import Path
from urllib.parse import urlsplit

import psutil
import pytest

from tests.support.clusters.local import eventually
from tests.support.origin.stand_in import (
    StandInOrigin,
    configure_origin,
    noise,
    origin_in_loop,
    origin_process,
)
from weightline.net.pki.authority import Authority
from weightline.net.pki.identity import Role
from weightline.origin.http_server import MOST_CONNECTIONS, SEND_BYTES
from weightline.origin.known_stores import open_store
from weightline.origin.process import serve
from weightline.origin.server import StandIn
from weightline.records.mirrors import SECOND_FOLDER

MIB = 1024 * 1024


@pytest.fixture
def held() -> Iterator[ExitStack]:
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with ExitStack() as connections:
        yield connections


def connect(origin: StandInOrigin, source: str = "") -> socket.socket:
    url = urlsplit(origin.url)
    connection = socket.create_connection((url.hostname, url.port), 25, (source, 0))
    return ssl._create_unverified_context().wrap_socket(connection) if url.scheme == "https" else connection


def ask(origin: StandInOrigin, method: str, path: str, body: bytes = b"") -> socket.socket:
    head = f"{method} {path} HTTP/1.1\r\nauthorization: Bearer {origin.admin_token}\r\n"
    (connection := connect(origin)).sendall(f"{head}content-length: {len(body)}\r\n\r\n".encode() + body)
    return connection


def answer_on(connection: socket.socket) -> tuple[int, bytes]:
    (reply := http.client.HTTPResponse(connection)).begin()
    return reply.status, reply.read()


def call(origin: StandInOrigin, method: str, path: str, body: bytes = b"") -> tuple[int, bytes]:
    with ask(origin, method, path, body) as connection:
        return answer_on(connection)


def resident_bytes(origin: StandInOrigin) -> int:
    return psutil.Process(origin.process.pid).memory_info().rss


@pytest.mark.parametrize(
    "sent", [b"", b"GET /weightline/a HTTP/1.1\r\n", b"GET /weightline/a HTTP/1.1\r\n\r\n"], ids=range(3)
)
def test_connections_that_show_no_token_give_way_and_others_do_not(tmp_path: Path, held: ExitStack, sent):
    with origin_process(configure_origin(tmp_path)) as origin:
        known = held.enter_context(ask(origin, "PUT", "/weightline/a", b"abc"))
        assert answer_on(known)[0] == 200
        slow_to_speak = held.enter_context(connect(origin, "127.77.0.1"))
        for _ in range(1100):
            held.enter_context(connect(origin)).sendall(sent)
        head = f"GET /weightline/a HTTP/1.1\r\nauthorization: Bearer {origin.admin_token}\r\n\r\n".encode()
        slow_to_speak.sendall(head)
        assert answer_on(slow_to_speak) == (200, b"abc")
        for _ in range(MOST_CONNECTIONS - 1000):
            held.enter_context(connect(origin)).sendall(sent)
        assert call(origin, "GET", "/weightline/a") == (200, b"abc")
        known.sendall(head)
        assert answer_on(known) == (200, b"abc")


@pytest.mark.parametrize(
    "head", [b"GET /" + b"a" * 40_000, b"GET / HTTP/1.1\r\n" + b"a: %b\r\n" % (b"a" * 9000) * 4], ids=range(2)
)
def test_a_long_head_is_refused_before_it_ends(tmp_path: Path, head: bytes):
    with origin_process(configure_origin(tmp_path)) as origin, connect(origin) as connection:
        connection.sendall(head)
        assert connection.recv(12) == b"HTTP/1.1 431"


async def test_no_byte_of_a_body_stays_in_the_buffer_of_its_head(tmp_path: Path, monkeypatch):
    def as_in_python_3_14(reader: io.BufferedReader, raw: io.RawIOBase, size: int = 128 * 1024) -> None:
        io.BufferedReader.__init__(reader, raw, size)

    def refused_and_then_served() -> None:
        with connect(origin) as connection:
            connection.sendall(b"PUT /weightline/a HTTP/1.1\r\ncontent-length: 60000\r\n\r\n" + bytes(60_000))
            assert answer_on(connection)[0] == 401
            connection.sendall(b"GET /weightline/a HTTP/1.1\r\n\r\n")
            assert answer_on(connection)[0] == 401

    monkeypatch.setattr("weightline.origin.http_server._Reader.__init__", as_in_python_3_14)
    async with origin_in_loop(tmp_path) as origin:
        await asyncio.to_thread(refused_and_then_served)


def test_readers_and_writers_that_stall_take_little_memory_and_hold_up_no_other(
    tmp_path: Path, held: ExitStack
):
    Authority.create(tmp_path / "authority").issue(tmp_path / "keys", Role.CONTROLLER, "o", ["127.0.0.1"])
    content = noise(2 * SEND_BYTES)
    with origin_process(configure_origin(tmp_path, credentials=str(tmp_path / "keys"))) as origin:
        assert call(origin, "PUT", "/weightline/a", content)[0] == 200
        before, replies = resident_bytes(origin), []
        for _ in range(120):
            replies.append(http.client.HTTPResponse(held.enter_context(ask(origin, "GET", "/weightline/a"))))
            replies[-1].begin()
            assert replies[-1].read(1) == content[:1]
        for number in range(200):
            head = f"PUT /weightline/b{number} HTTP/1.1\r\nauthorization: Bearer {origin.admin_token}\r\n"
            head += f"content-length: {len(content)}\r\n\r\n"
            held.enter_context(connect(origin)).sendall(head.encode() + content[: 2 * MIB - 1])
        assert call(origin, "PUT", "/weightline/c", content)[0] == 200
        assert call(origin, "GET", "/weightline/c") == (200, content)
        assert resident_bytes(origin) - before < 600 * MIB
        assert replies[0].read() == replies[-1].read() == content[1:]


@pytest.mark.parametrize("hung", ["", SECOND_FOLDER], ids=["first", "second"])
@pytest.mark.parametrize(("method", "step"), [("PUT", "_put"), ("GET", "_get")])
async def test_a_hung_disk_costs_only_its_own_folder(tmp_path: Path, held, monkeypatch, hung, method, step):
    def hanging(stand_in: StandIn, *arguments):
        if ("second" in stand_in._disk.path("")[len(str(tmp_path)) :]) == bool(hung):
            mended.wait()
            raise ConnectionAbortedError
        return proper(stand_in, *arguments)

    def flood_and_ask() -> None:
        for folder in ("", SECOND_FOLDER):
            assert call(origin, "PUT", f"{folder}/weightline/a", b"abc")[0] == 200
        monkeypatch.setattr(StandIn, step, hanging)
        for _ in range(65):
            ask(origin, method, f"{hung}/weightline/b").close()
        sound = "" if hung else SECOND_FOLDER
        assert call(origin, "PUT", f"{sound}/weightline/b", b"def")[0] == 200
        assert call(origin, "GET", f"{sound}/weightline/a") == (200, b"abc")
        if method == "PUT":
            assert call(origin, "GET", f"{hung}/weightline/a") == (200, b"abc")

    for name, scaled_down in (
        ("http_server.MOST_CONNECTIONS", 64),
        ("http_server._ACCEPTING_THREADS", 1),
        ("folders.MOST_WRITES", 16),
        ("folders.MOST_OF_ONE_FOLDER", 48),
    ):
        monkeypatch.setattr(f"weightline.origin.{name}", scaled_down)
    proper, mended = getattr(StandIn, step), threading.Event()
    held.callback(mended.set)
    async with origin_in_loop(tmp_path, mirror_dir=str(tmp_path / "second")) as origin:
        await asyncio.to_thread(flood_and_ask)


@pytest.mark.parametrize(("late", "folder"), [("disk", ""), ("second", SECOND_FOLDER)])
def test_a_disk_that_is_mounted_late_is_served(tmp_path: Path, late: str, folder: str):
    origin, path = configure_origin(tmp_path, mirror_dir=str(tmp_path / "second")), f"{folder}/weightline/a"

    async def boot_without_it() -> None:
        async with serve(origin.config) as origin.url:
            assert (await asyncio.to_thread(call, origin, "PUT", path, b"abc"))[0] == 200
        (tmp_path / late).rename(tmp_path / "unmounted")
        async with serve(origin.config) as origin.url:
            status, body = await asyncio.to_thread(call, origin, "GET", path)
            assert status == 503 and b"mount its disk" in body
            (tmp_path / "unmounted").rename(tmp_path / late)
            await asyncio.to_thread(eventually, lambda: call(origin, "GET", path) == (200, b"abc"), 30)

    asyncio.run(boot_without_it())


async def test_a_disk_that_hangs_as_it_is_opened_keeps_the_other_from_nobody(
    tmp_path: Path, held, monkeypatch
):
    def open_slowly(folder: Path, note: Path):
        if folder.name == "second":
            assert mended.wait(60)
        return open_store(folder, note)

    mended = threading.Event()
    held.callback(mended.set)
    monkeypatch.setattr("weightline.origin.server.open_store", open_slowly)
    async with origin_in_loop(tmp_path, mirror_dir=str(tmp_path / "second")) as origin:
        path = f"{SECOND_FOLDER}/weightline/a"
        assert (await asyncio.to_thread(call, origin, "PUT", "/weightline/a", b"abc"))[0] == 200
        assert (await asyncio.to_thread(call, origin, "GET", path))[0] == 503
        mended.set()
        await asyncio.to_thread(eventually, lambda: call(origin, "GET", path)[0] == 404)
