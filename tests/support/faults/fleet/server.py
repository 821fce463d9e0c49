"""A server with every hook, which locks its GPUs, keeps hashing all its copies, and notes what it was given.

Usage: server.py RECORD HOST PORT MANNER worker
"""

import fcntl
import hashlib
import json
import os
import signal
import sys
import threading
import time
from socketserver import StreamRequestHandler, ThreadingTCPServer

RECORD, HOST, PORT, MANNER, _ = sys.argv[1:]
MACHINE, PROCESS = os.environ["WEIGHTLINE_MACHINE"], os.urandom(8).hex()
GPUS = [int(gpu) for gpu in os.environ["CUDA_VISIBLE_DEVICES"].split(",")]
LOG = os.open(f"{RECORD}/servers-{MACHINE}.jsonl", os.O_WRONLY | os.O_APPEND | os.O_CREAT, 0o644)
MOUNTS = "/dev/shm/weightline/models"
SLOW_S = 0.5
"""For the start-up and for each hook, so that faults can land in them."""
MAIN = ""
me = {"start": None, "rank": 0, "size": 1}
loaded: dict[str, tuple[str, str, dict[str, str]]] = {}
"""By attachment: its version, its folder and what that held."""
turn = threading.Lock()


def note(kind: str, **facts: object) -> None:
    entry = {"kind": kind, "at": time.time(), "machine": MACHINE, "process": PROCESS, **me, **facts}
    # No line crosses a page, so neither a reader nor a kill can meet half of one.
    os.write(LOG, json.dumps(entry).encode().ljust(511) + b"\n")


def read(folder: str) -> dict[str, str]:
    files = {}
    for path in (os.path.join(parent, name) for parent, _, names in os.walk(folder) for name in names):
        try:
            with open(path, "rb") as file:
                files[os.path.relpath(path, folder)] = hashlib.sha256(file.read()).hexdigest()[:16]
        except OSError as error:
            files[os.path.relpath(path, folder)] = f"errno {error.errno}"
    return files


def load(start: str, version: str, dir: str, rank: str, size: str) -> None:
    me.update(start=start, rank=int(rank), size=int(size))
    with turn:
        note("load_began", version=version, gpus=GPUS, is_first=not loaded.pop(MAIN, None))
    take("load_ended", MAIN, version, dir)


def attach(name: str, version: str, dir: str) -> None:
    note("attach_began", name=name, version=version, had=name in loaded)
    take("attach_ended", name, version, dir)


def take(kind: str, name: str, version: str, folder: str) -> None:
    files = read(folder)
    time.sleep(SLOW_S)
    note(kind, name=name, version=version, files=files)
    loaded[name] = version, folder, files


def detach(name: str) -> None:
    with turn:
        note("detached", name=name, had=bool(loaded.pop(name, None)))


def die() -> None:
    note("died")
    os._exit(1)


def obey(*_: object) -> None:
    note("sigterm")
    if MANNER != "deaf":
        os._exit(0)


class Handler(StreamRequestHandler):
    def handle(self) -> None:
        head = []
        while line := self.rfile.readline().decode().strip().lower():
            head.append(line)
        if head and head[0].startswith("post"):
            length = next(int(line.split(":")[1]) for line in head if line.startswith("content-length"))
            hook = {"/load": load, "/attach": attach, "/detach": detach, "/die": die}[head[0].split()[1]]
            hook(**json.loads(self.rfile.read(length)))
        body = json.dumps({"start": me["start"], "loaded": {k: v[0] for k, v in loaded.copy().items()}})
        self.wfile.write(f"HTTP/1.0 200 OK\r\nContent-Length: {len(body)}\r\n\r\n{body}".encode())


def keep_looking() -> None:
    while True:
        for _ in range(4):
            note("member_alive")
            time.sleep(0.5)
        with turn:
            for name, (version, folder, files) in loaded.copy().items():
                if (now := read(folder)) != files:
                    note("copy_changed", name=name, version=version, files=now)


signal.signal(signal.SIGTERM, obey)
is_launch = bool(os.environ.get("WEIGHTLINE_MODEL_DIR"))
note("process_began", start=os.environ.get("WEIGHTLINE_START_ID"), sees=is_launch or os.listdir(MOUNTS))
for gpu in GPUS:
    try:
        fcntl.flock(os.open(f"{RECORD}/gpu-{MACHINE}-{gpu}", os.O_CREAT), fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        note("shares_gpu", gpu=gpu)
if is_launch:
    given = {"WEIGHTLINE_RANK": "0", "WEIGHTLINE_MACHINES": "1"} | dict(os.environ)  # 0.6.0 sets neither.
    load(*(given[f"WEIGHTLINE_{name}"] for name in ("START_ID", "VERSION", "MODEL_DIR", "RANK", "MACHINES")))
else:
    time.sleep(SLOW_S)
threading.Thread(target=keep_looking, daemon=True).start()
ThreadingTCPServer.allow_reuse_address, ThreadingTCPServer.request_queue_size = True, 128
ThreadingTCPServer((HOST, int(PORT)), Handler).serve_forever()
