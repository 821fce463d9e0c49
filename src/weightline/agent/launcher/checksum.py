"""The built-in `checksum` server: it reads every file, checks it against the manifest, and says "ready".

Hundreds start at once, so it imports next to nothing. Its standard input has the manifest. Its argument,
if any, is where the copy lies until it is committed. As a hook it gets a version too, and only checks.
"""

import marshal
import mmap
import os
import sys
import time

from blake3 import blake3

STARTUP = "WEIGHTLINE_STARTUP_S"
"""Only a prestarted server has it. It stands for an engine's own start-up."""
_BYTES_PER_THREAD = 128 * 1024 * 1024

Entry = tuple[str, int, int, str]
"""A file's path, size, chunk size and digest."""


def main() -> None:
    if sys.argv[2:]:
        return print(f"loaded {sys.argv[2]}: {_check()}")
    if STARTUP in os.environ:
        time.sleep(float(os.environ[STARTUP]))
    print("ready for its weights" if STARTUP in os.environ else f"ready: {_check()}", flush=True)
    os.chdir("/")
    while True:
        time.sleep(86_400)


def _check() -> str:
    files: list[Entry] = marshal.loads(open(0, "rb").read())  # noqa: SIM115
    try:
        os.chdir(sys.argv[1])
    except (IndexError, OSError):
        os.chdir(os.environ["WEIGHTLINE_MODEL_DIR"])
    total = sum(entry[1] for entry in files)
    if (threads := min(len(files), len(os.sched_getaffinity(0)), total // _BYTES_PER_THREAD)) > 1:
        from concurrent.futures import ThreadPoolExecutor

        with ThreadPoolExecutor(threads) as pool:
            faults = list(pool.map(_fault, files))
    else:
        faults = list(map(_fault, files))
    if any(faults):
        raise SystemExit("; ".join(filter(None, faults)))
    return f"{len(files)} files, {total} bytes, every checksum matches"


def _fault(entry: Entry) -> str | None:
    path, size, chunk_bytes, digest = entry
    chunk_list = blake3()
    try:
        with open(path, "rb", buffering=0) as file:
            if os.fstat(file.fileno()).st_size != size:
                return f"checksum mismatch: {path} has the wrong size"
            if size:
                with mmap.mmap(file.fileno(), size, prot=mmap.PROT_READ) as pages, memoryview(pages) as view:
                    # Unlike a read, this moves no page between the kernel's LRU lists, under their one lock.
                    pages.madvise(mmap.MADV_SEQUENTIAL)
                    for start in range(0, size, chunk_bytes):
                        chunk_list.update(blake3(view[start : start + chunk_bytes]).digest())
    except OSError as error:
        return f"checksum mismatch: cannot read {path}: {error.strerror}"
    return None if chunk_list.hexdigest() == digest else f"checksum mismatch in {path}"
