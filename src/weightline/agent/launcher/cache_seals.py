"""A cache folder's seal: a file beside it with the fingerprint of a state that was whole and on the disk.

Whatever cuts a later write short leaves another fingerprint, so no record of the fault is needed. All of
these functions block.
"""

import os
import stat
from contextlib import ExitStack, suppress
from hashlib import sha256
from pathlib import Path

from weightline.agent import trees
from weightline.records.shared_caches import Span

SEALED, OPENED = ENDINGS = "~sealed", "~opened"
"""The second name says that a server has begun on the folder since, and may never have become ready."""
EMPTY = sha256().hexdigest()


def fingerprint(folder: str) -> str:
    digest = sha256()
    for path, status in sorted(_entries(folder), key=lambda entry: entry[0]):
        facts = () if stat.S_ISDIR(status.st_mode) else (status.st_size, status.st_mtime_ns)
        digest.update(ascii((path, facts)).encode())
    return digest.hexdigest()


def read(folder: str) -> str | None:
    for ending in ENDINGS:
        with suppress(OSError):
            return Path(folder + ending).read_text("latin-1")
    return None


def is_unopened(folder: str) -> bool:
    return os.path.exists(folder + SEALED)


def mark_opened(folder: str) -> None:
    with suppress(OSError):
        os.rename(folder + SEALED, folder + OPENED)


def sync(folder: str) -> None:
    """Raises OSError. It follows no link, since a server may be changing the folder."""
    for _, names, parent in trees.walk_opened(folder):
        for name in names:
            with suppress(FileNotFoundError):
                if stat.S_ISREG(os.stat(name, dir_fd=parent, follow_symlinks=False).st_mode):
                    with open(os.open(name, os.O_NOFOLLOW | os.O_NONBLOCK, dir_fd=parent), "rb") as file:
                        os.fsync(file)


def write(folder: str, seal: str) -> None:
    """Raises OSError. One that is torn or lost matches nothing, so it needs no sync."""
    Path(folder + OPENED).write_text(seal)
    os.rename(folder + OPENED, folder + SEALED)


def remove(folder: str) -> None:
    for ending in ENDINGS:
        with suppress(OSError):
            os.unlink(folder + ending)


def _entries(folder: str) -> list[tuple[str, os.stat_result]]:
    return [*trees.walk(folder, excused=lambda *_: True)] if os.path.isdir(folder) else []


def sizes(folder: str) -> dict[str, int]:
    """Of the regular files that a version could have."""
    files = (entry for entry in _entries(folder) if stat.S_ISREG(entry[1].st_mode) and entry[0].isprintable())
    return dict(sorted((path, status.st_size) for path, status in files))


def read_span(folder: str, span: Span) -> bytes:
    """Raises OSError. It follows no link, which a server could lead to the agent's secrets."""
    with ExitStack() as closing:
        opened = None
        for name in (folder, *span.path.split("/")):
            flags = os.O_NOFOLLOW | os.O_NONBLOCK
            closing.callback(os.close, opened := os.open(name if name != ".." else "", flags, dir_fd=opened))
        assert opened is not None
        return os.pread(opened, span.length, span.offset)
