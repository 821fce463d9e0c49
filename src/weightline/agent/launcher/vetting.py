"""Makes a server's opening of files on some of its mounts wait until its keeper has seen which file it is.

That keeps a file out of reach between its taking a hidden name and its cover, while every folder stays shared
with the machine. Only root may do it.
"""

import ctypes
import errno
import os

from weightline.agent.kernel import libc

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Container

_CLOEXEC, _CLASS_CONTENT = 1, 4
_MARK_ADD, _MARK_DONT_FOLLOW, _MARK_MOUNT = 1, 4, 0x10
_OPEN_PERM = 0x10000
_ALLOW, _DENY = 1, 2
_AT_FDCWD = -100
_EVENT_WORDS, _FILE_WORD = 6, 4
"""An event as 32-bit words, and the one with a descriptor of the file."""
_MOST_REMEMBERED = 64


class Vetting:
    """Made before the server's process, which calls `extend_to`. Its parent calls `answer`."""

    def __init__(self) -> None:
        # With O_NONBLOCK, a file that somebody has a lease on would be refused instead of awaited.
        self._events = libc.fanotify_init(_CLOEXEC | _CLASS_CONTENT, os.O_CLOEXEC)

    @property
    def is_possible(self) -> bool:
        return bool(self._events >= 0)

    def extend_to(self, path: str) -> bool:
        """Vets the whole mount that this lies on, if it is there. Says whether the kernel agreed.

        A mark on a folder would hold up the machine's processes too, and miss one that takes its place. A
        mount of the folder alone would end renames into it.
        """
        flags = _MARK_ADD | _MARK_DONT_FOLLOW | _MARK_MOUNT
        wanted = flags, ctypes.c_uint64(_OPEN_PERM), _AT_FDCWD, os.fsencode(path)
        return self.is_possible and (
            libc.fanotify_mark(self._events, *wanted) == 0 or ctypes.get_errno() == errno.ENOENT
        )

    def answer(self, hidden: "Container[str]") -> None:
        """It ends only by raising OSError. A look into `hidden` must open no file on those mounts."""
        refused: list[tuple[int, int, int]] = []
        while True:
            try:
                event = memoryview(os.read(self._events, 4 * _EVENT_WORDS)).cast("i")
            except OSError as error:
                if error.errno in (errno.EBADF, errno.EINVAL):
                    raise
                continue  # The kernel could not open the file for this process, and has refused the server.
            # A file is at "/" only if it was a mount of its own, and has just been taken away as hidden.
            path, identity = _path_of(file := event[_FILE_WORD]), _identity(file)
            if (is_hidden := path == "/" or path in hidden) and identity and identity not in refused:
                refused = [*refused[-_MOST_REMEMBERED:], identity]
            # A folder may be moved aside between an opening under its hidden name and this answer.
            verdict = _DENY if is_hidden or identity in refused else _ALLOW
            # Neither result matters: the opener may have been killed, and a close reports others' errors.
            # The close comes first, or the server could not take a lease on the file that it has just opened.
            libc.close(file)
            libc.write(self._events, (ctypes.c_int32 * 2)(file, verdict), 8)


def _identity(file: int) -> tuple[int, int, int] | None:
    """With its time stamp, since a new file often gets the number of a deleted one."""
    try:
        status = os.fstat(file)
    except OSError:
        return None
    return status.st_dev, status.st_ino, status.st_mtime_ns


def _path_of(file: int) -> str:
    try:
        return os.readlink(f"/proc/self/fd/{file}").removesuffix(" (deleted)")
    except OSError as error:
        if error.errno != errno.ENAMETOOLONG:
            raise
        return ""
