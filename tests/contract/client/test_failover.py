"""The client against stand-in controllers that fail in each way that a real one can."""

import json
import socket
import threading
from collections.abc import Iterator
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest

from weightline.client import Client, ClusterFile, Code, WeightlineError
from weightline.client.controllers import Call
from weightline.client.controllers import Controllers as ClientControllers
from weightline.records.views import LEADING_HEADER

EMPTY = 200, {"items": [], "next": None}


def refusal(status: int, code: Code) -> tuple[int, object]:
    return status, {"reason": {"code": code, "message": f"because {code}"}}


class Controllers:
    """Whichever is asked, the nth request gets the nth reply: a status and body, "hang" or "drop".

    A controller in `own` always gives that reply instead, and one in `delays_s` answers that late.
    """

    def __init__(self) -> None:
        self.replies: list[object] = []
        self.requests: list[tuple[int, str | None, bytes]] = []
        self.own: dict[int, object] = {}
        self.delays_s: dict[int, float] = {}
        self.connections: list[int] = []
        self.paths: list[str] = []
        self.done = threading.Event()
        self.leader = 0
        outer = self

        class Handler(BaseHTTPRequestHandler):
            protocol_version = "HTTP/1.1"

            def setup(self) -> None:
                super().setup()
                outer.connections.append(self.server.server_port)

            def do_POST(self) -> None:
                body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
                outer.requests.append((self.server.server_port, self.headers["Idempotency-Key"], body))
                outer.paths.append(self.path)
                reply = outer.replies.pop(0) if outer.replies[1:] else outer.replies[0]
                reply = outer.own.get(self.server.server_port, reply)
                outer.done.wait(outer.delays_s.get(self.server.server_port, 0))
                if reply == "hang":
                    outer.done.wait()
                if isinstance(reply, str):
                    self.close_connection = True
                    return
                status, content = reply
                encoded = content if isinstance(content, bytes) else json.dumps(content).encode()
                self.send_response(status)
                self.send_header("Content-Type", "text/html" if content is encoded else "application/json")
                self.send_header("Content-Length", str(len(encoded)))
                if self.server.server_port == outer.leader:
                    self.send_header(LEADING_HEADER, "true")
                self.end_headers()
                self.wfile.write(encoded)

            def log_message(self, *_: object) -> None:
                pass

        self.servers = [ThreadingHTTPServer(("127.0.0.1", 0), Handler) for _ in range(3)]
        self.ports = [server.server_port for server in self.servers]
        self.urls = [f"http://127.0.0.1:{server.server_port}" for server in self.servers]
        for server in self.servers:
            threading.Thread(target=server.serve_forever, args=(0.01,), daemon=True).start()


@pytest.fixture
def controllers() -> Iterator[Controllers]:
    made = Controllers()
    yield made
    made.done.set()
    for server in made.servers:
        server.shutdown()
        server.server_close()


@pytest.mark.parametrize(
    "failure",
    ["hang", "drop", refusal(503, Code.CATALOG_UNAVAILABLE), refusal(429, Code.OVERLOADED), (502, b"<p>")],
)
def test_a_call_moves_on_with_the_same_key_and_stays_with_the_controller_that_answered(controllers, failure):
    controllers.replies = [failure, failure, EMPTY]
    with Client(controllers.urls, "token", timeout_s=60) as client:
        assert client.start("m:1") == []
        ports, keys, bodies = zip(*controllers.requests, strict=True)
        assert (len(set(ports)), len(set(keys)), len(set(bodies))) == (3, 1, 1)
        assert json.loads(bodies[0])["key"]

        client.start("m:1")
    port, key, body = controllers.requests[len(ports)]
    assert port == ports[-1]
    assert (key != keys[0], body != bodies[0]) == (True, True)


@pytest.mark.parametrize("others_answer", [True, False])
def test_a_client_leaves_the_leader_of_a_large_fleet_unless_no_other_answers(controllers, others_answer):
    controllers.replies = [EMPTY]
    with Client(controllers.urls, "token", timeout_s=60) as client:
        client.start("m:1")
        leader = controllers.leader = controllers.requests[-1][0]
        if not others_answer:
            controllers.own = {port: "drop" for port in controllers.ports if port != leader}
        for _ in range(2):
            client.start("m:1")
        controllers.requests.clear()
        for _ in range(3):
            client.start("m:1")
    assert (controllers.requests[0][0] == leader) != others_answer


@pytest.mark.parametrize("path", ["/weightline", "/weightline/"])
def test_a_call_goes_under_the_path_of_the_url(controllers, path):
    controllers.replies = [EMPTY]
    with Client([controllers.urls[0] + path], "token", timeout_s=60) as client:
        client.start("m:1")
    assert controllers.paths == ["/weightline/v1/starts"]


@pytest.mark.parametrize("url", ["https://h/?site=a", "https://h/#a", "https://me:secret@h"])
def test_a_url_with_more_than_a_path_is_refused(url):
    with pytest.raises(WeightlineError, match="bad controller URL"):
        ClientControllers([url], None)


def test_an_idle_connection_keeps_a_firewall_from_forgetting_it(controllers):
    controllers.replies = [EMPTY]
    idle = ClientControllers(controllers.urls, None).ask(Call("POST", "/", b"", {}, 60)).connection.sock
    assert idle.getsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE)
    assert idle.getsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE) <= 30
    idle.close()


def test_a_call_that_must_not_be_repeated_moves_on_only_while_it_cannot_have_acted(controllers):
    controllers.replies = [refusal(429, Code.OVERLOADED), "drop", EMPTY]
    call = Call("POST", "/v1/catalog/restore", b"", {}, 60, instead_of_retrying="look first")
    with pytest.raises(WeightlineError, match="the outcome is unknown, so look first"):
        ClientControllers(controllers.urls, None).ask(call, 60)
    assert len(controllers.requests) == 2


@pytest.fixture
def first_controller_first(monkeypatch):
    monkeypatch.setattr("random.randrange", lambda _: 0)


@pytest.mark.parametrize(
    "fault",
    [
        refusal(401, Code.UNAUTHORIZED),
        refusal(403, Code.FORBIDDEN),
        refusal(404, Code.NOT_FOUND),
        refusal(500, Code.INTERNAL),
        refusal(500, Code.BAD_CONFIG),
        refusal(503, Code.ORIGIN_UNAVAILABLE),
    ],
)
def test_a_fault_counts_only_if_the_other_controllers_have_it_too(controllers, first_controller_first, fault):
    controllers.replies, controllers.own = [EMPTY], {controllers.ports[0]: fault}
    assert Client(controllers.urls, "token", timeout_s=60).start("m:1") == []
    controllers.replies, controllers.requests = [fault], []
    with pytest.raises(WeightlineError) as raised:
        Client(controllers.urls, "token", timeout_s=60).start("m:1")
    assert raised.value.reason.code is fault[1]["reason"]["code"]
    assert len(controllers.requests) <= 3


def test_a_wrong_token_does_not_wait_for_a_silent_controller_nor_hide_an_unknown_outcome(controllers):
    controllers.replies, controllers.own = [refusal(401, Code.UNAUTHORIZED)], {controllers.ports[0]: "hang"}
    with pytest.raises(WeightlineError, match=r"because unauthorized.*outcome is unknown"):
        Client(controllers.urls, "token", timeout_s=10_000).start("m:1")


@pytest.mark.parametrize("delay_s", [0.4, 2.0])
def test_a_slow_controller_is_left_although_it_answers(controllers, first_controller_first, delay_s):
    slow = controllers.ports[0]
    controllers.replies, controllers.delays_s = [EMPTY], {slow: delay_s}
    with Client(controllers.urls, "token", timeout_s=60) as client:
        for _ in range(10):
            client.start("m:1")
    assert [port for port, *_ in controllers.requests].count(slow) <= 2


def test_a_long_call_goes_to_the_controller_that_has_just_answered_however_slowly(
    controllers, first_controller_first
):
    controllers.replies, controllers.delays_s = [EMPTY], dict.fromkeys(controllers.ports, 0.3)
    with Client(controllers.urls, "token", timeout_s=60) as client:
        client.start("m:1")
        client.verify()
    assert controllers.requests[-1][0] in {port for port, *_ in controllers.requests[:-1]}


def test_an_outage_costs_no_new_connections_and_few_tries(controllers):
    controllers.replies = [refusal(503, Code.CATALOG_UNAVAILABLE)]
    with pytest.raises(WeightlineError):
        Client(controllers.urls, "token", timeout_s=3).start("m:1")
    assert len(controllers.connections) == len(set(controllers.connections))
    assert len(controllers.requests) <= 8


def test_calls_are_not_doubled_while_every_controller_is_slow(controllers):
    controllers.replies, controllers.delays_s = [EMPTY], dict.fromkeys(controllers.ports, 0.9)
    with Client(controllers.urls, "token", timeout_s=60) as client:
        for _ in range(4):
            client.start("m:1")
    assert len(controllers.requests) <= 6


def test_a_slow_look_up_does_not_use_up_the_time_limit(controllers, monkeypatch):
    controllers.replies, real = [EMPTY], socket.getaddrinfo

    def slowly(host, *args, **kwargs):
        controllers.done.wait(3 if host == "localhost" else 0)
        return real(host, *args, **kwargs)

    monkeypatch.setattr(socket, "getaddrinfo", slowly)
    monkeypatch.setattr("weightline.net.lookup._names", {})
    assert Client(f"http://localhost:{controllers.ports[0]}", "token", timeout_s=2).start("m:1") == []


def test_a_refusal_is_final(controllers):
    controllers.replies = [refusal(404, Code.UNKNOWN_VERSION), "hang"]
    with pytest.raises(WeightlineError, match="because unknown_version") as raised:
        Client(controllers.urls, "token").start("m:1")
    assert raised.value.reason.code is Code.UNKNOWN_VERSION


def test_giving_up_names_each_cause_and_the_key(controllers):
    controllers.replies = ["hang"]
    with socket.socket() as unused:
        unused.bind(("127.0.0.1", 0))
        urls = [controllers.urls[0], f"http://127.0.0.1:{unused.getsockname()[1]}"]
        with pytest.raises(WeightlineError) as raised:
            Client(urls, "token", timeout_s=2).start("m:1", key="mine")
    assert raised.value.reason.code is Code.CATALOG_UNAVAILABLE
    for part in (*urls, "refused", "retry with the key mine"):
        assert part in str(raised.value)


def test_overload_after_a_lost_reply_still_means_that_the_outcome_is_unknown(controllers):
    controllers.replies = ["drop", refusal(429, Code.OVERLOADED)]
    with pytest.raises(WeightlineError) as raised:
        Client(controllers.urls, "token", timeout_s=2).start("m:1")
    assert raised.value.reason.code is Code.CATALOG_UNAVAILABLE


@pytest.mark.parametrize(
    ("api", "cause"),
    [("http://example.invalid:1", "use https"), ("localhost:1", "https://HOST:PORT"), ([], "no controller")],
)
def test_bad_addresses_are_refused_before_anything_is_sent(api, cause):
    with pytest.raises(WeightlineError, match=cause):
        Client(api, "token")


@pytest.mark.parametrize("encoding", ["utf-8-sig", "utf-16"])
def test_a_cluster_file_that_windows_saved_is_read(tmp_path, encoding):
    (tmp_path / "cluster.json").write_text('{"token": "t",\r\n "api": ["https://c:1"]}', encoding)
    assert ClusterFile.load(tmp_path).api == ("https://c:1",)


def test_cluster_file_errors_name_the_cause_and_never_the_token(tmp_path, monkeypatch):
    monkeypatch.delenv("WEIGHTLINE_CLUSTER", raising=False)
    with pytest.raises(WeightlineError, match="--cluster FILE"):
        ClusterFile.load()
    with pytest.raises(WeightlineError, match="No such file"):
        ClusterFile.load(tmp_path)
    (tmp_path / "cluster.json").write_text('{"token": "secret"}')
    with pytest.raises(WeightlineError, match="`api`"):
        ClusterFile.load(tmp_path)
    (tmp_path / "cluster.json").write_text('{"token": "secret", "api": [], "ca_file": "ca.pem"}')
    assert ClusterFile.load(tmp_path).ca_file == str(tmp_path / "ca.pem")
    assert "secret" not in repr(ClusterFile.load(tmp_path))


def test_a_controller_that_says_to_ask_another_costs_no_pause(controllers, monkeypatch):
    monkeypatch.setattr("weightline.client.controllers.FIRST_RETRY_S", 600)
    monkeypatch.setattr("weightline.client.controllers.MAX_RETRY_S", 600)
    busy = refusal(503, Code.CATALOG_UNAVAILABLE)
    elsewhere = 503, {"reason": {"code": Code.CATALOG_UNAVAILABLE, "message": "", "cause": "ask_another"}}
    controllers.replies = [busy, elsewhere, elsewhere, EMPTY]
    with Client(controllers.urls, "token", timeout_s=30) as client:
        assert client.start("m:1") == []
    assert controllers.requests[3][0] == controllers.requests[0][0]


def test_calls_whose_limit_is_shorter_than_a_hedge_do_not_stay_with_a_silent_controller(controllers):
    controllers.replies = ["hang"]
    with Client(controllers.urls, "token", timeout_s=0.2) as client:
        for _ in range(6):
            with pytest.raises(WeightlineError):
                client.start("m:1")
    assert {port for port, _, _ in controllers.requests} == {*controllers.ports}


def test_what_the_catalog_lacks_needs_no_second_controller(controllers, first_controller_first):
    lack = 404, {"reason": {"code": Code.NOT_FOUND, "message": "it has gone", "cause": "unknown_attachment"}}
    controllers.replies, controllers.own = [lack], dict.fromkeys(controllers.ports[1:], "drop")
    with pytest.raises(WeightlineError) as raised:
        Client(controllers.urls, "token", timeout_s=20).start("m:1")
    assert raised.value.reason.cause == "unknown_attachment" and "unknown" not in str(raised.value)
