"""The model server of `bench`: a command like any user's, which reads and checks every byte of its copy.

Its arguments are the copy's folder and the digest that it must have, or one for each rank with commas
between, or a file that holds those. Hundreds start at once, so it imports next to nothing.
As a hook it gets a third argument and only checks. An attachment's name begins with its digests.
"""

import mmap
import os
import sys
import time

from blake3 import blake3

_BYTES_FOR_THREADS = 256 * 1024 * 1024


def digest_of(folder: str, left_out: frozenset[str] = frozenset()) -> str:
    """Covers the path and the bytes of every file. It is short, so that every rank's fits in one param."""
    whole = blake3()
    paths = (os.path.join(parent, name) for parent, _, names in os.walk(folder) for name in names)
    for path in sorted(path for path in paths if os.path.relpath(path, folder) not in left_out):
        with open(path, "rb", buffering=0) as file:
            size = os.fstat(file.fileno()).st_size
            part = blake3(max_threads=4 if size >= _BYTES_FOR_THREADS else 1)
            if size:
                with mmap.mmap(file.fileno(), size, prot=mmap.PROT_READ) as pages:
                    # Unlike a read, this moves no page between the kernel's LRU lists, under their one lock.
                    pages.madvise(mmap.MADV_SEQUENTIAL)
                    part.update(pages)
        whole.update(os.fsencode(os.path.relpath(path, folder)) + b"\0" + part.digest())
    return whole.hexdigest(12)


def main() -> None:
    folder, given = sys.argv[1:3]
    if given.startswith("/"):
        with open(given) as file:
            given = file.read()
    digests = given.partition("-")[0].replace(".", ",").split(",")
    expected = digests[int(os.environ["WEIGHTLINE_RANK"]) if digests[1:] else 0]
    # From inside, since a copy that is pinned early moves while it is read.
    os.chdir(folder)
    if digest_of(".") != expected:
        raise SystemExit(f"the files in {folder} are not those that were published")
    os.chdir("/")
    print("ready", flush=True)
    while not sys.argv[3:]:
        time.sleep(86_400)
