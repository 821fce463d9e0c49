"""A server that locks its GPUs, takes its weights through a slow hook, and notes all that it does.

Usage: server.py RECORD HOST PORT worker
"""

import fcntl
import hashlib
import json
import os
import sys
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

RECORD, MACHINE, PROCESS = Path(sys.argv[1]), os.environ["WEIGHTLINE_MACHINE"], os.urandom(8).hex()
LOG = os.open(RECORD / "engines.jsonl", os.O_WRONLY | os.O_APPEND | os.O_CREAT)
SLOW_S = 1.5
"""For the start-up and for each hook, so that faults can land in them."""
served = {"start": None, "version": None}


def note(kind: str, **facts: object) -> None:
    entry = {"kind": kind, "at": time.time(), "machine": MACHINE, "process": PROCESS, **facts}
    # No line crosses a page, so neither a reader nor a kill can meet half of one.
    os.write(LOG, json.dumps(entry).encode().ljust(1023) + b"\n")


def load(start: str, version: str, dir: str, rank: str) -> None:
    is_first, served["version"] = served["start"] is None, None
    note("load_began", start=start, version=version, rank=int(rank), is_first=is_first)
    paths = (path for path in Path(dir).rglob("*") if path.is_file())
    files = {str(path.relative_to(dir)): hashlib.sha256(path.read_bytes()).hexdigest() for path in paths}
    time.sleep(SLOW_S)
    note("load_ended", start=start, version=version, rank=int(rank), files=files)
    served.update(start=start, version=version)


class Handler(BaseHTTPRequestHandler):
    def do_GET(self) -> None:
        self.send_response(200)
        self.end_headers()
        self.wfile.write(json.dumps(served).encode())

    def do_POST(self) -> None:
        load(**json.loads(self.rfile.read(int(self.headers["Content-Length"]))))
        self.do_GET()

    def log_message(self, *_: object) -> None:
        return


note(
    "process_began",
    sees=os.listdir("/dev/shm/weightline/models"),
    start=os.environ.get("WEIGHTLINE_START_ID"),
)
for gpu in os.environ["CUDA_VISIBLE_DEVICES"].split(","):
    try:
        fcntl.flock(os.open(RECORD / f"gpu-{MACHINE}-{gpu}", os.O_CREAT), fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        note("shares_gpu", gpu=gpu)
if os.environ.get("WEIGHTLINE_MODEL_DIR"):
    load(*(os.environ[f"WEIGHTLINE_{name}"] for name in ("START_ID", "VERSION", "MODEL_DIR", "RANK")))
else:
    time.sleep(SLOW_S)
ThreadingHTTPServer((sys.argv[2], int(sys.argv[3])), Handler).serve_forever()
