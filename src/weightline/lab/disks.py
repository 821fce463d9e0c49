"""Looking at a node's disk from outside, and damaging it."""

import os
import random
import shutil
import stat
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path


def files_under(folder: Path | str) -> Iterator[tuple[str, os.stat_result]]:
    """Skips what vanishes meanwhile."""
    for parent, _, names in os.walk(folder):
        for name in names:
            path = os.path.join(parent, name)
            with suppress(FileNotFoundError):
                yield path, os.lstat(path)


def used_bytes(folder: Path | str) -> int:
    """What the disk cap covers: every file, hard links once."""
    return sum({status.st_ino: status.st_size for _, status in files_under(folder)}.values())


def flip_byte(path: Path | str) -> None:
    """Damages one byte as bit rot would, so the size, mode and modification time stay."""
    status = os.stat(path)
    offset = random.randrange(status.st_size)
    os.chmod(path, status.st_mode | stat.S_IWUSR)
    with open(path, "r+b", buffering=0) as file:
        os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, offset)[0] ^ 0xFF]), offset)
    os.chmod(path, status.st_mode)
    os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))


def remove_tree(folder: Path) -> None:
    """Deletes a folder, even if an agent has made parts of it read-only."""
    files: list[str] = []
    for parent, _, names in os.walk(folder):
        os.chmod(parent, stat.S_IRWXU)
        files += (os.path.join(parent, name) for name in names)
    # Freeing a large cluster's pages takes one core many seconds.
    with ThreadPoolExecutor() as pool:
        list(pool.map(os.unlink, files))
    shutil.rmtree(folder)
