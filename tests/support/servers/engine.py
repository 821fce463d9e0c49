"""A stand-in for an engine that takes adapters and new weights. It maps what it loads.

Usage: engine.py FOLDER HOST PORT
Each hook appends to FOLDER/notes.jsonl as it begins, and waits while FOLDER/hold-HOOK exists. What
FOLDER/fault-HOOK holds, if anything, is how it then misbehaves.
"""

import hashlib
import json
import mmap
import os
import sys
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

PROCESS = os.urandom(8).hex()
loaded: dict[str, tuple[str, list[mmap.mmap]]] = {}
kept = []
health = [200]


def runtime(folder: Path, **settings: object) -> dict[str, object]:
    folder.mkdir(exist_ok=True)
    body = {
        "name": "{name}",
        "version": "{version}",
        "dir": "{dir}",
        "start": "{start_id}",
        "hosts": "{hosts}",
    }
    return {
        "command": [sys.executable, "-IS", __file__, str(folder), "{host}", "{port}"],
        "ready": {"http": "/"},
        **{f"on_{hook}": {"http": f"/{hook}", "json": body} for hook in ("attach", "detach", "load")},
        **settings,
    }


def notes(folder: Path, hook: str | None = None) -> list[dict]:
    path = folder / "notes.jsonl"
    lines = path.read_text().split("\n")[:-1] if path.exists() else []
    return [note for note in map(json.loads, lines) if hook in (None, note["hook"])]


def digest(files: list) -> str:
    return hashlib.sha256(b"".join(sorted(hashlib.sha256(file).digest() for file in files))).hexdigest()


def _map(folder: str) -> list[mmap.mmap]:
    maps = []
    for path in (path for path in Path(folder).rglob("*") if path.is_file()):
        with path.open("rb") as file:
            maps.append(mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ))
    return maps


def _begin(hook: str, **facts: object) -> str:
    folder = Path(sys.argv[1])
    with open(folder / "notes.jsonl", "ab", buffering=0) as file:
        file.write(json.dumps({"hook": hook, "process": PROCESS, **facts}).encode() + b"\n")
    while (folder / f"hold-{hook}").exists():
        time.sleep(0.01)
    try:
        return (folder / f"fault-{hook}").read_text()
    except FileNotFoundError:
        return ""


class _Handler(BaseHTTPRequestHandler):
    def do_GET(self) -> None:
        name = self.path.removeprefix("/ask/")
        version, files = loaded.get(name, (None, []))
        self._answer(
            health[0] if "" in loaded else 503,
            {"version": version, "digest": digest(files), "process": PROCESS},
        )

    def do_POST(self) -> None:
        body, hook = json.loads(self.rfile.read(int(self.headers["Content-Length"]))), self.path[1:]
        if self.headers["Authorization"] != ((token := os.environ.get("TOKEN")) and f"Bearer {token}"):
            return self._answer(401, "who are you?")
        fault, name = _begin(hook, **body), "" if hook == "load" else body["name"]
        if fault == "drop":
            return None
        if fault == "refuse":
            return self._answer(400, "its rank is too high")
        if fault == "direct":
            os.close(os.open(next(Path(body["dir"]).iterdir()), os.O_RDONLY | os.O_DIRECT))
        kept.extend([loaded.get(name)] * (fault == "lie"))
        health[0] = 500 if fault == "sicken" else 200
        if hook == "detach":
            del loaded[name]
        else:
            loaded[name] = body["version"], _map(body["dir"])
        return self._answer(200, "done")

    def _answer(self, status: int, content: object) -> None:
        self.send_response(status)
        self.end_headers()
        self.wfile.write(json.dumps(content).encode())

    def log_message(self, *_: object) -> None:
        return


if __name__ == "__main__":
    seen = os.listdir("/dev/shm/weightline/models")
    _begin("start", sees=seen, environment=dict(os.environ))
    if model := os.environ.get("WEIGHTLINE_MODEL_DIR"):
        loaded[""] = os.environ["WEIGHTLINE_VERSION"], _map(model)
    ThreadingHTTPServer.request_queue_size = 128
    ThreadingHTTPServer((sys.argv[2], int(sys.argv[3])), _Handler).serve_forever()
