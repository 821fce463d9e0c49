"""A runtime whose server checks its weights, answers with a token of its run, and crashes on request."""

import hashlib
import json
import socket
import sys
from contextlib import suppress
from pathlib import Path
from random import Random

_SERVER = """
import contextlib, hashlib, os, socket, sys
os.chdir(sys.argv[1])
assert hashlib.file_digest(open("weights.bin", "rb"), "sha256").hexdigest() == open("sum.txt").read()
run, listener = os.urandom(8).hex(), socket.create_server((sys.argv[2], int(sys.argv[3])))
print("run", run, flush=True)
while True:
    with contextlib.suppress(OSError), listener.accept()[0] as peer:
        peer.settimeout(5)
        if b"/crash" in peer.recv(4096):
            os._exit(3)
        peer.sendall(b"HTTP/1.0 200 OK\\r\\nContent-Length: 16\\r\\n\\r\\n" + run.encode())
"""


def write_runtimes(folder: Path) -> str:
    command = [sys.executable, "-ISc", _SERVER, "{model_dir}", "{host}", "{port}"]
    path = folder / "runtimes.toml"
    path.write_text(f'[runtimes.crashable]\ncommand = {json.dumps(command)}\nready = {{ http = "/" }}\n')
    return str(path)


def write_weights(folder: Path, size: int, rng: Random) -> Path:
    folder.mkdir(parents=True)
    (folder / "weights.bin").write_bytes(content := rng.randbytes(size))
    (folder / "sum.txt").write_text(hashlib.sha256(content).hexdigest())
    return folder


def run_at(endpoint: str, path: str = "/") -> str:
    """The token of the run that answers there, or nothing."""
    host, _, port = endpoint.rpartition(":")
    with suppress(OSError), socket.create_connection((host, int(port)), 5) as peer:
        peer.sendall(f"GET {path} HTTP/1.0\r\n\r\n".encode())
        return peer.makefile().read().rpartition("\n")[2]
    return ""
