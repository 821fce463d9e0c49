"""A model server that notes what it reads and on which GPUs.

Usage: server.py RECORD_FOLDER BEHAVIOUR. It imports little, because a run starts tens of thousands.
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

FOLDER, BEHAVIOUR = sys.argv[1:3]
MODEL = os.environ["WEIGHTLINE_MODEL_DIR"]
MACHINE = os.environ["WEIGHTLINE_MACHINE"]
START = os.environ["WEIGHTLINE_START_ID"]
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
        lock = os.open(f"{FOLDER}/gpu-{MACHINE}-{gpu}.lock", os.O_RDWR | os.O_CREAT, 0o644)
        try:
            fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
            os.pwrite(lock, START.ljust(64).encode(), 0)
        except BlockingIOError:
            holders.append(os.pread(lock, 64, 0).decode().strip())
    return holders


def paths() -> list[str]:
    return [os.path.join(parent, name) for parent, _, names in os.walk(MODEL) for name in names]


def read() -> None:
    began, files = now(), {}
    for path in paths():
        try:
            with open(path, "rb") as file:
                digest = hashlib.sha256(file.read()).hexdigest()[:16]
        except OSError as error:
            digest = str(error)
        files[os.path.relpath(path, MODEL)] = digest
    note("read", began=began, files=files)


def vandalise() -> None:
    for path in [*paths(), f"{MODEL}/server.lock"]:
        with contextlib.suppress(OSError):
            os.chmod(path, 0o666)
        with contextlib.suppress(OSError), open(path, "ab") as file:
            file.write(b"scribble")


def keep_reading(seconds: float) -> None:
    for _ in range(round(seconds / 0.5)):
        time.sleep(0.5)
        read()


def main() -> None:
    # Not sigtimedwait: after a pause that outlasts its timeout, Python 3.11 returns a signal that never came.
    signalled, wake = os.pipe2(os.O_NONBLOCK)
    signal.set_wakeup_fd(wake)
    signal.signal(signal.SIGTERM, lambda *_: None)
    gpus = [int(gpu) for gpu in os.environ["CUDA_VISIBLE_DEVICES"].split(",")]
    version = os.environ["WEIGHTLINE_VERSION"]
    note("launch", version=version, behaviour=BEHAVIOUR, gpus=gpus, clashes=take_gpus(gpus))
    if BEHAVIOUR == "vandal":
        vandalise()
    read()
    if BEHAVIOUR == "quitter":
        sys.exit(3)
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
