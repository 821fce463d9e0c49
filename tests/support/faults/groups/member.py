"""One member of a group: it locks its GPUs, hashes its files, meets the others, and notes all of that.

It does not end when a peer does, so only Weightline can have ended it.
"""

import fcntl
import hashlib
import json
import os
import socket
import sys
import threading
import time
from pathlib import Path

RECORD = Path(sys.argv[1])
START, MACHINE, VERSION, HOST = (
    os.environ[f"WEIGHTLINE_{name}"] for name in ("START_ID", "MACHINE", "VERSION", "HEAD_HOST")
)
RANK, SIZE, PORT = (int(os.environ[f"WEIGHTLINE_{name}"]) for name in ("RANK", "MACHINES", "HEAD_PORT"))
LOG = os.open(RECORD / "members.jsonl", os.O_WRONLY | os.O_APPEND | os.O_CREAT)


def note(kind: str, **facts: object) -> None:
    entry = {"kind": kind, "at": time.time(), "start": START, "rank": RANK, "machine": MACHINE, **facts}
    # No line crosses a page, so neither a reader nor a kill can meet half of one.
    os.write(LOG, json.dumps(entry).encode().ljust(2047) + b"\n")


def meet() -> None:
    if RANK == 0:
        with socket.create_server((HOST, PORT)) as door:
            # A member of an earlier group, on a machine that is cut off, may still be calling this port.
            awaited = {f"{START} {rank}" for rank in range(1, SIZE)}
            while awaited:
                awaited.discard(door.accept()[0].recv(200).decode())
        return
    while True:
        with socket.socket() as head:
            if head.connect_ex((HOST, PORT)) == 0:
                head.sendall(f"{START} {RANK}".encode())
                return
        time.sleep(0.1)


def beat() -> None:
    while True:
        note("member_alive")
        time.sleep(0.25)


note("member_began", version=VERSION)
(heart := threading.Thread(target=beat, daemon=True)).start()
for gpu in os.environ["CUDA_VISIBLE_DEVICES"].split(","):
    try:
        fcntl.flock(os.open(RECORD / f"gpu-{MACHINE}-{gpu}", os.O_CREAT), fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        note("member_shares_gpu", gpu=gpu)
os.chdir(os.environ["WEIGHTLINE_MODEL_DIR"])
files = {
    str(path): hashlib.sha256(path.read_bytes()).hexdigest() for path in Path().rglob("*") if path.is_file()
}
note("member_read", version=VERSION, size=SIZE, files=files)
meet()
time.sleep(0.3)  # So that faults can land while it loads.
print("ready", flush=True)
heart.join()
