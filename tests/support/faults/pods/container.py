"""A stand-in container: it binds a Pod's volumes in a mount namespace of its own, and keeps hashing them.

Usage: container.py RECORD_FILE ROOT UID ASKED_AT TARGET...
First it follows each target's links, as a runtime does, and exits if that fails. It prints a line once it has
its mounts, and exits when its standard input closes.
"""

import ctypes
import hashlib
import json
import os
import select
import sys
import time
from contextlib import suppress

CLONE_NEWNS = 0x20000
MS_BIND, MS_REC, MS_PRIVATE = 1 << 12, 1 << 14, 1 << 18
READ_EVERY_S = 0.4

libc = ctypes.CDLL(None, use_errno=True)


def checked(result: int) -> None:
    if result:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))


def mount(source: str, point: str, kind: bytes | None, flags: int) -> None:
    checked(libc.mount(os.fsencode(source), os.fsencode(point), kind, ctypes.c_ulong(flags), None))


def hashes(folder: str) -> dict[str, str]:
    found = {}
    for path in (os.path.join(parent, name) for parent, _, names in os.walk(folder) for name in names):
        try:
            with open(path, "rb") as file:
                digest = hashlib.sha256(file.read()).hexdigest()[:16]
        except OSError as error:
            digest = str(error)
        found[os.path.relpath(path, folder)] = digest
    return found


def main(record_file: str, root: str, uid: str, asked_at: str, *targets: str) -> None:
    try:
        sources = {target: os.path.realpath(target, strict=True) for target in targets}
    except OSError:
        return
    record = os.open(record_file, os.O_WRONLY | os.O_APPEND | os.O_CREAT)
    checked(libc.unshare(CLONE_NEWNS))
    mount("none", "/", None, MS_REC | MS_PRIVATE)
    mount("none", root, b"tmpfs", 0)
    folders = {target: os.path.join(root, str(index)) for index, target in enumerate(targets)}
    for target, folder in folders.items():
        os.mkdir(folder)
        # A copy that was deleted under its volume cannot be bound. The empty folder puts that on record.
        with suppress(FileNotFoundError):
            mount(sources[target], folder, None, MS_BIND)
    print(flush=True)
    ending = False
    while True:
        for target, folder in folders.items():
            read = {"kind": "pod_read", "began": time.time(), "uid": uid, "target": target}
            read["asked_at"] = float(asked_at)
            read |= {"files": hashes(folder), "writable": not os.statvfs(folder).f_flag & os.ST_RDONLY}
            os.write(record, json.dumps(read | {"at": time.time()}).encode() + b"\n")
        if ending:
            return
        ending = bool(select.select([sys.stdin], [], [], READ_EVERY_S)[0])


if __name__ == "__main__":
    main(*sys.argv[1:])
