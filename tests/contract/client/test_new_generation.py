"""A call that begins a new generation must not reach a second controller."""

import json
from contextlib import ExitStack
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from threading import Thread

import pytest

from weightline.client import WeightlineError
from weightline.client.catalog import CatalogClient


@pytest.mark.parametrize("failure", ["hangs up", "answers 503"])
def test_a_loss_is_accepted_at_one_controller_only(monkeypatch, failure):
    calls = []

    class Controller(BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            calls.append(self.rfile.read(int(self.headers["Content-Length"])))
            if failure == "answers 503":
                body = json.dumps({"reason": {"code": "catalog_unavailable", "message": "late"}}).encode()
                self.send_response(503)
                self.send_header("Content-Length", str(len(body)))
                self.end_headers()
                self.wfile.write(body)

    monkeypatch.setattr(CatalogClient, "catalog", lambda _: None)
    monkeypatch.setattr(CatalogClient, "_answering", lambda *_: ())
    monkeypatch.setattr("weightline.client.catalog.LONG_CALL_S", 5.0)
    with ExitStack() as stack:
        servers = [stack.enter_context(ThreadingHTTPServer(("127.0.0.1", 0), Controller)) for _ in range(2)]
        for server in servers:
            Thread(target=server.serve_forever, args=(0.01,)).start()
            stack.callback(server.shutdown)
        urls = [f"http://127.0.0.1:{server.server_port}" for server in servers]
        with CatalogClient(urls, "token") as client, pytest.raises(WeightlineError):
            client.accept_loss(["c2"])
    assert len(calls) == 1
