"""What tells the next agent of a server that it cannot find in /proc, or whose keeper has gone.

A keeper writes these, so nothing here imports much.
"""

import fcntl
import os
import struct
from itertools import pairwise

DAEMON = ".daemon"
"""Ends the name of a start's file in the logs, which holds its `Launched` until its daemon has let go."""
FILE_LOCK = struct.Struct("hhqqi4x")


def announce(root: str) -> None:
    """Locks the byte of the store's folder that has this process's number. Any user's agent can see that."""
    try:
        fcntl.lockf(os.open(root, os.O_RDONLY | os.O_DIRECTORY), fcntl.LOCK_SH, 1, os.getpid())
    except OSError:
        return  # A disk that has failed, or that has no locks, leaves only /proc.


def announced(root: str, known: "set[int]") -> int | None:
    """The process id of some keeper on this store that has launched its server, other than these."""
    try:
        folder = os.open(root, os.O_RDONLY | os.O_DIRECTORY)
    except (FileNotFoundError, NotADirectoryError):
        return None
    try:
        bounds = [0, *sorted(known), 1 << 32]
        for low, high in pairwise(bounds):
            if high - low > 1:
                asked = FILE_LOCK.pack(fcntl.F_WRLCK, os.SEEK_SET, low + 1, high - low - 1, 0)
                kind, _, start, length, _ = FILE_LOCK.unpack(fcntl.fcntl(folder, fcntl.F_GETLK, asked))
                if kind != fcntl.F_UNLCK and length == 1:
                    return int(start)
        return None
    finally:
        os.close(folder)


def note_daemon(files: str, launched: bytes) -> None:
    """Raises OSError. The file has the server's environment, so only the agent's user may read it."""
    with open(os.open(files + DAEMON, os.O_WRONLY | os.O_CREAT | os.O_TRUNC, 0o600), "wb") as file:
        file.write(launched)


def sync_daemon(files: str) -> None:
    """A container can be set to start again after a loss of power."""
    sync(files + DAEMON, os.path.dirname(files))


def sync(*paths: str) -> None:
    for path in paths:
        try:
            os.fsync(descriptor := os.open(path, os.O_RDONLY))
            os.close(descriptor)
        except OSError:
            continue
