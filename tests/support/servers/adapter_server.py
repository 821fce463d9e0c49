"""A runtime whose server loads adapters through its hooks, and answers with their hashes."""

import json
import sys
import urllib.request
from pathlib import Path
from typing import Any

import tomli_w

from weightline.records.views import StartView

_SERVER = """
import hashlib, http.server, json, os, pathlib, sys, time
loaded, folders, began = dict(), dict(), time.monotonic()

def digest(name):
    try:
        return hashlib.sha256(pathlib.Path(folders[name], "a.bin").read_bytes()).hexdigest()
    except (OSError, KeyError) as error:
        return repr(error)

class Handler(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        time.sleep(0.1 * (self.path == "/slow"))
        self.answer(200)

    def do_POST(self):
        body = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        if self.path == "/unload":
            loaded.pop(body["name"], None)
        elif body["name"] == "bad":
            return self.answer(400)
        else:
            folders[body["name"]] = body["dir"]
            loaded[body["name"]] = digest(body["name"])
        self.answer(200)

    def answer(self, status):
        me = dict(machine=os.environ["WEIGHTLINE_MACHINE"], id=os.environ["WEIGHTLINE_START_ID"])
        now = digest(self.path.removeprefix("/check/"))
        body = json.dumps(dict(me, began=began, loaded=loaded, now=now)).encode()
        self.send_response(status)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    def log_message(self, *_):
        pass

http.server.ThreadingHTTPServer.request_queue_size = 128
http.server.ThreadingHTTPServer((sys.argv[1], int(sys.argv[2])), Handler).serve_forever()
"""


def write_runtimes(folder: Path) -> str:
    """`web` has the hooks, and `plain` has none."""
    plain = {"command": [sys.executable, "-c", _SERVER, "{host}", "{port}"], "ready": {"http": "/"}}
    hooks = {
        "on_attach": {"http": "/load", "json": {"name": "{name}", "dir": "{dir}"}},
        "on_detach": {"http": "/unload", "json": {"name": "{name}"}},
    }
    (path := folder / "runtimes.toml").write_text(
        tomli_w.dumps({"runtimes": {"web": plain | hooks, "plain": plain}})
    )
    return str(path)


def loaded_by(start: StartView) -> dict[str, Any]:
    with urllib.request.urlopen(f"http://{start.endpoint}/", timeout=60) as reply:
        return json.load(reply)["loaded"]
