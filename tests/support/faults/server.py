"""A model server that notes what it reads and on which GPUs.

Usage: server.py RECORD_FOLDER BEHAVIOUR [ARGUMENT...]
It imports little, because a run starts tens of thousands.
"""

import contextlib
import fcntl
import hashlib
import json
import os
import select
import signal
import sys
import time

FOLDER, BEHAVIOUR, *ARGUMENTS = sys.argv[1:]
NAMES = ("WEIGHTLINE_MODEL_DIR", "WEIGHTLINE_MACHINE", "WEIGHTLINE_START_ID")
MODEL, MACHINE, START = ARGUMENTS if BEHAVIOUR == "worker" else map(os.environ.__getitem__, NAMES)
# A clone has its original's name, but GPUs of its own.
HOST = f"{MACHINE}-{os.stat('/proc/self/ns/net').st_ino}"
WELL_FOR_S = 2
LOG = os.open(f"{FOLDER}/servers-{MACHINE}.jsonl", os.O_WRONLY | os.O_APPEND | os.O_CREAT, 0o644)
with (
    open("/proc/sys/kernel/random/boot_id") as boot,
    open(f"{FOLDER}/booted-{boot.read().strip()}") as anchor,
):
    BOOTED_AT = float(anchor.read())


def now() -> float:
    """The host's wall clock may be made to jump."""
    return BOOTED_AT + time.monotonic()


def note(kind: str, **facts: object) -> None:
    entry = {"kind": kind, "at": now(), "start": START, "machine": MACHINE, **facts}
    os.write(LOG, json.dumps(entry).encode() + b"\n")


def take_gpus(gpus: list[int]) -> list[str]:
    """Locks a file for each GPU until the last descendant exits, and returns the starts in the way."""
    holders = []
    for gpu in gpus:
        lock = os.open(f"{FOLDER}/gpu-{HOST}-{gpu}.lock", os.O_RDWR | os.O_CREAT, 0o644)
        os.set_inheritable(lock, True)
        try:
            fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
            os.pwrite(lock, START.ljust(64).encode(), 0)
        except BlockingIOError:
            holders.append(os.pread(lock, 64, 0).decode().strip())
    return holders


def paths() -> list[str]:
    return [os.path.join(parent, name) for parent, _, names in os.walk(MODEL) for name in names]


def read() -> None:
    began, files, private = now(), {}, False
    for path in paths():
        try:
            with open(path, "rb") as file:
                digest = hashlib.sha256(file.read()).hexdigest()[:16]
                private |= not os.fstatvfs(file.fileno()).f_blocks  # Only its tmpfs has no size.
        except OSError as error:
            digest = str(error)
        files[os.path.relpath(path, MODEL)] = digest
    note("read", began=began, files=files, private=private)


def vandalise() -> None:
    for path in [*paths(), f"{MODEL}/server.lock"]:
        with contextlib.suppress(OSError):
            os.chmod(path, 0o666)
        with contextlib.suppress(OSError), open(path, "ab") as file:
            file.write(b"scribble")


def snoop() -> None:
    """Notes each other copy that it can read: by its param, beside its own, or through the agent's folder."""
    import glob

    def contents(path: str) -> bytes | None:
        with contextlib.suppress(OSError), open(path, "rb") as file:
            return file.read()
        return None

    store, beside = os.environ["WEIGHTLINE_AGENT_DIR"], f"{os.path.dirname(MODEL)}/*/config.json"
    tried = [*ARGUMENTS, *glob.glob(beside), *glob.glob(f"{store}/**/config.json", recursive=True)]
    tried += glob.glob(f"/proc/[0-9]*/root{store}/copies/*/config.json")
    own = contents(f"{MODEL}/config.json")
    note("snoop", found=[path for path in tried if contents(path) not in (None, own)][:3])


def begin_worker() -> None:
    """As vLLM's do, it has an empty environment. It holds the GPUs and does the reading."""
    if not os.fork():
        os.setsid()
        os.execve(
            sys.executable, [sys.executable, "-IS", __file__, FOLDER, "worker", MODEL, MACHINE, START], {}
        )


def answer_probes(host: str, port: str) -> None:
    """Soon after its first answer, a hanger stops answering and a sickener answers 503."""
    import socket
    import threading

    ill = threading.Event()

    def fall_ill() -> None:
        ill.set()
        note("unwell")

    def answer(listener: socket.socket) -> None:
        onset = None if BEHAVIOUR == "http" else threading.Timer(WELL_FOR_S, fall_ill)
        while True:
            with contextlib.suppress(OSError), listener.accept()[0] as caller:
                caller.settimeout(5)
                caller.recv(4096)
                if ill.is_set() and BEHAVIOUR == "hanger":
                    threading.Event().wait()
                status = b"503 Service Unavailable" if ill.is_set() else b"200 OK"
                caller.sendall(b"HTTP/1.1 " + status + b"\r\nContent-Length: 0\r\nConnection: close\r\n\r\n")
            if onset:
                onset.start()
                onset = None

    threading.Thread(target=answer, args=[socket.create_server((host, int(port)))], daemon=True).start()


def keep_reading(seconds: float) -> None:
    for _ in range(round(seconds / 0.5)):
        time.sleep(0.5)
        read()


def main() -> None:
    # Not sigtimedwait: after a pause that outlasts its timeout, Python 3.11 returns a signal that never came.
    signalled, wake = os.pipe2(os.O_NONBLOCK)
    signal.set_wakeup_fd(wake)
    signal.signal(signal.SIGTERM, lambda *_: None)
    if BEHAVIOUR == "worker":
        while not select.select([signalled], [], [], 0.5)[0]:
            read()
        keep_reading(1)
        return
    gpus = [int(gpu) for gpu in os.environ["CUDA_VISIBLE_DEVICES"].split(",")]
    version = os.environ["WEIGHTLINE_VERSION"]
    note("launch", version=version, behaviour=BEHAVIOUR, gpus=gpus, clashes=take_gpus(gpus))
    if BEHAVIOUR == "vandal":
        vandalise()
    read()
    if BEHAVIOUR == "quitter":
        sys.exit(3)
    if BEHAVIOUR == "snooper":
        snoop()
    if BEHAVIOUR in ("http", "hanger", "sickener"):
        answer_probes(*ARGUMENTS)
    if BEHAVIOUR == "parent":
        begin_worker()
        print("ready", flush=True)
        select.select([signalled], [], [])
        note("sigterm")
        return
    if BEHAVIOUR != "mute":
        print("ready", flush=True)
    while not select.select([signalled], [], [], 2)[0]:
        read()
    note("sigterm")
    if BEHAVIOUR == "forker":
        if os.fork():
            return
        os.setsid()
    keep_reading({"lingerer": 1.5, "forker": 1.5, "deaf": 600}.get(BEHAVIOUR, 0))
    read()


main()
