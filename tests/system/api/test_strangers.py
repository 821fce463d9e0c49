"""What a caller costs and leaves behind before it has shown a valid token."""

import gzip
import json
import resource
import select
import socket
import time
from contextlib import ExitStack, closing
from http.client import HTTPConnection
from unittest.mock import Mock
from urllib.parse import urlsplit

import pytest

from tests.support.clusters.api import Http
from tests.support.clusters.local import PATIENCE_S, eventually
from weightline.common import config
from weightline.controller.api import connections
from weightline.controller.api.connections import Strangers

ENROL = "POST /v1/enrolment HTTP/1.1\r\nHost: x\r\n"


@pytest.fixture(scope="module")
def cluster(shared_up):
    return shared_up(machines=0, controllers=1)


def refusal_of(cluster, request: str) -> tuple[int, str, str]:
    url = urlsplit(Http(cluster).url)
    with socket.create_connection((url.hostname, url.port), PATIENCE_S) as connection:
        connection.sendall(request.encode())
        head, _, body = connection.recv(65536).partition(b"\r\n\r\n")
        body = body or connection.recv(65536)
    return int(head.split()[1]), json.loads(body)["reason"]["code"], body.decode()


def test_an_unfinished_enrolment_ends_at_the_deadline(cluster):
    assert refusal_of(cluster, ENROL + "Content-Length: 10\r\n\r\n{")[:2] == (503, "catalog_unavailable")


@pytest.mark.parametrize(
    ("body", "encoding", "refusal"),
    [
        (b" " * 100_000, "identity", (413, "too_large")),
        (gzip.compress(b" " * 8_000_000), "gzip", (413, "too_large")),
        (b"not packed at all", "gzip", (400, "bad_request")),
        (b'{"x":' + b"[" * 5000 + b"]" * 5000 + b"}", "identity", (400, "bad_request")),
    ],
    ids=["large", "large once unpacked", "badly packed", "deep"],
)
def test_an_application_to_enrol_is_small_and_plain(cluster, body, encoding, refusal):
    assert (
        Http(cluster, token="")("POST", "/v1/enrolment", body, Content_Encoding=encoding).refusal == refusal
    )


def test_a_known_caller_may_pack_its_body(cluster):
    body = gzip.compress(b'{"version": "none:1", "replicas": 1}')
    assert Http(cluster)("POST", "/v1/starts", body, Content_Encoding="gzip").refusal[1] == "unknown_version"


@pytest.mark.parametrize(
    "header",
    ["Authorization: Bearer {}\r", "Authorization : Bearer {}", "Authorization: Bearer {}" + "x" * 9000],
)
def test_a_header_that_cannot_be_parsed_is_neither_logged_nor_quoted(cluster, header):
    token = Http(cluster).token
    *refusal, body = refusal_of(
        cluster, f"GET /v1/status HTTP/1.1\r\nHost: x\r\n{header.format(token)}\r\n\r\n"
    )
    assert refusal == [400, "bad_request"]
    assert token not in body + (cluster.layout.logs / "c0.log").read_text()


def test_a_demoted_token_loses_its_stream(cluster):
    path, listener = cluster.layout.config("c0").with_name("tokens.toml"), Http(cluster, token="n" * 32)
    admin = config.load(path, config.Tokens).admin
    config.save(path, config.Tokens(admin=admin, read=(listener.token,)))
    with listener.open("GET", "/v1/events") as stream:
        assert stream.status == 200
        config.save(path, config.Tokens(admin=admin, metrics=(listener.token,)))
        give_up_at = time.monotonic() + PATIENCE_S
        while stream.readline():
            assert time.monotonic() < give_up_at


def test_a_restore_that_outlasts_its_token_is_refused(cluster):
    path, url = cluster.layout.config("c0").with_name("tokens.toml"), urlsplit(Http(cluster).url)
    before, leaked = config.load(path, config.Tokens), "l" * 32
    config.save(path, config.Tokens(admin=(*before.admin, leaked)))
    head = f"POST /v1/catalog/restore HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {leaked}\r\n"
    with socket.create_connection((url.hostname, url.port), PATIENCE_S) as connection:
        connection.sendall(f"{head}Content-Length: 2\r\n\r\na".encode())
        eventually(lambda: list(cluster.layout.disk("c0").glob("*/upload-*")))
        config.save(path, before)
        connection.sendall(b"b")
        assert connection.recv(65536).split()[1] == b"401"


def test_a_host_that_is_not_text_is_a_bad_request(cluster):
    assert Http(cluster)("GET", "/v1/metrics/targets", Host="\xff").refusal == (400, "bad_request")


def test_a_controller_hangs_up_on_strangers_beyond_the_budget_but_not_on_a_known_caller(cluster):
    http, room = Http(cluster), connections.STRANGERS_BYTES // connections.CONNECTION_BYTES
    url, hung_up = urlsplit(http.url), select.poll()

    def status() -> int:
        known.request("GET", "/v1/cluster", headers={"Authorization": f"Bearer {http.token}"})
        with known.getresponse() as response:
            response.read()
            return response.status

    with ExitStack() as stack:
        limits = resource.getrlimit(resource.RLIMIT_NOFILE)
        resource.setrlimit(resource.RLIMIT_NOFILE, (limits[1], limits[1]))
        stack.callback(resource.setrlimit, resource.RLIMIT_NOFILE, limits)
        known = stack.enter_context(closing(HTTPConnection(url.netloc, timeout=PATIENCE_S)))
        assert status() == 200
        for _ in range(room + 50):
            stranger = stack.enter_context(socket.create_connection((url.hostname, url.port), PATIENCE_S))
            hung_up.register(stranger, select.POLLIN)
        # Well before they would be closed as idle.
        eventually(lambda: len(hung_up.poll(0)) >= 50, 40)
        assert len(hung_up.poll(0)) == 50 and status() == 200


def test_connections_without_a_token_share_a_budget_and_may_not_idle():
    strangers, room = Strangers(), connections.STRANGERS_BYTES // connections.CONNECTION_BYTES
    transports = [Mock() for _ in range(room + 3)]
    for number, transport in enumerate(transports):
        strangers.add(number, transport)

    def hung_up() -> list[int]:
        return [number for number, transport in enumerate(transports) if transport.abort.called]

    strangers.remove(0)
    strangers.charge(5, connections.STRANGERS_BYTES)
    strangers.sweep()
    assert not hung_up()
    strangers.sweep()
    assert hung_up() == [1, 5]
    for _ in range(connections.STRANGER_IDLE_SWEEPS):
        strangers.note_call(2)
        strangers.sweep()
    assert hung_up() == [1, *range(3, len(transports))]
