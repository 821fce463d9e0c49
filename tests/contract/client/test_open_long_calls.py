"""Healthy controllers that need long for a call, while the client runs on a simulated clock."""

import json
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from queue import Empty, SimpleQueue
from types import SimpleNamespace

import pytest

from tests.support.clusters.local import eventually
from weightline.client import Client, WeightlineError, controllers
from weightline.controller.api.late import BEAT_S
from weightline.records.views import LATE_HEADER

BEGAN_AT = 1000.0
NOTHING = {"items": [], "next": None}


class Work:
    """The clock moves only while controllers work on the call, which they do for `takes_s`."""

    def __init__(self) -> None:
        self.now, self.takes_s, self.copies, self.reply = BEGAN_AT, 0.0, [], (200, NOTHING)
        self.beats = True
        self.begun, self.done = threading.Event(), threading.Event()


@pytest.fixture
def work(monkeypatch):
    work, attempt = Work(), controllers.Attempt

    class Finished(SimpleQueue):
        def get(self, timeout):
            while not work.begun.wait(0.01):
                if not self.empty():
                    return super().get()
            if work.now >= BEGAN_AT + work.takes_s:
                work.done.set()
                return super().get()
            eventually(lambda: all(each.sent for each in work.copies))
            eventually(
                lambda: not work.beats or all(each.beat_at > work.now - BEAT_S for each in work.copies)
            )
            work.now += min(timeout, 1.0) + 1e-6
            raise Empty

    def counted(controller, call, finished):
        made = attempt(controller, call, finished)
        if call.path != "/v1/lookups":
            work.copies.append(made)
        return made

    monkeypatch.setattr(controllers, "SimpleQueue", Finished)
    monkeypatch.setattr(controllers, "Attempt", counted)
    monkeypatch.setattr(controllers, "time", SimpleNamespace(monotonic=lambda: work.now))
    return work


@pytest.fixture
def client(work, tmp_path):
    class Handler(BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            self.rfile.read(int(self.headers["Content-Length"]))
            self.send_response(200)
            self.send_header("Content-Type", "application/json")
            self.send_header(LATE_HEADER, "true")
            self.end_headers()
            if is_long := self.path != "/v1/lookups":
                work.begun.set()
                while not work.done.wait(0.01):
                    self.wfile.write(b" " * work.beats)
            status, body = work.reply if is_long else (200, NOTHING)
            self.wfile.write(json.dumps({"status": status, "body": body}).encode())

        def do_PUT(self) -> None:
            self.do_POST()

    servers = [ThreadingHTTPServer(("127.0.0.1", 0), Handler) for _ in range(3)]
    for server in servers:
        threading.Thread(target=server.serve_forever, args=(0.01,), daemon=True).start()
    cluster = {"api": [f"http://127.0.0.1:{server.server_port}" for server in servers], "token": "t"}
    (tmp_path / "cluster.json").write_text(json.dumps(cluster))
    with Client.from_file(tmp_path) as client:
        yield client
    work.done.set()
    for server in servers:
        server.shutdown()
        server.server_close()


def test_a_long_verify_runs_on_one_controller(work, client):
    work.takes_s = 150
    client.verify()
    assert len(work.copies) == 1


def test_a_long_verify_goes_to_another_controller_after_a_minute_of_silence(work, client):
    work.takes_s, work.beats = 90, False
    client.verify()
    assert len(work.copies) == 2


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a save's time limit ignores the store's rate")
def test_a_save_is_heard_out_while_a_throttled_origin_slows_it(work, client):
    """Five requests for each of 150 files, at 30 a second. The controller's verdict must reach the caller."""
    work.takes_s = 25
    work.reply = 409, {"reason": {"code": "version_retired", "message": "the verdict"}}
    with pytest.raises(WeightlineError) as raised:
        client.save_version("m:1", [(f"w{number}", 1, f"{number:064x}") for number in range(150)])
    assert "the verdict" in str(raised.value)
