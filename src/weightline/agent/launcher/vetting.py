"""Makes a server's opening of files in some folders wait until its keeper has seen which file it is.

That keeps a file out of reach between its taking a hidden name and its cover, while the folder stays shared
with the machine. Only root may do it.
"""

import ctypes
import errno
import os

from weightline.agent.kernel import libc
from weightline.agent.launcher import mounting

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


class Vetting:
    """Made before the server's process, which calls `extend_to`. Its parent calls `answer`."""

    def __init__(self) -> None:
        self._events = libc.fanotify_init(_CLOEXEC | _CLASS_CONTENT, os.O_NONBLOCK | os.O_CLOEXEC)

    @property
    def is_possible(self) -> bool:
        return bool(self._events >= 0)

    def extend_to(self, folder: str, hidden: list[str]) -> bool:
        """Says whether the kernel agreed. Raises OSError.

        Any of the `hidden` files may be a mount of its own, which goes on showing a replaced file.
        """
        if not self.is_possible:
            return False
        # A mark is for a whole mount. One on the folder itself would hold up the machine's processes too.
        if folder != "/":
            mounting.mount(folder, folder, None, mounting.BIND | mounting.REC)
        return all(map(self._mark, (folder, *hidden)))

    def _mark(self, path: str) -> bool:
        flags = _MARK_ADD | _MARK_DONT_FOLLOW | _MARK_MOUNT
        wanted = flags, ctypes.c_uint64(_OPEN_PERM), _AT_FDCWD, os.fsencode(path)
        return libc.fanotify_mark(self._events, *wanted) == 0 or ctypes.get_errno() == errno.ENOENT

    def answer(self, hidden: "Container[str]") -> None:
        """It ends only by raising OSError. A look into `hidden` must open no file in those folders."""
        while True:
            try:
                event = memoryview(os.read(self._events, 4 * _EVENT_WORDS)).cast("i")
            except OSError as error:
                if error.errno in (errno.EBADF, errno.EINVAL):
                    raise
                continue  # The kernel could not open the file for this process, and has refused the server.
            # A file is at "/" only if it was a mount of its own, and has just been taken away as hidden.
            path = _path_of(file := event[_FILE_WORD])
            verdict = _DENY if path == "/" or path in hidden else _ALLOW
            # Neither result matters: the opener may have been killed, and a close reports others' errors.
            libc.write(self._events, (ctypes.c_int32 * 2)(file, verdict), 8)
            libc.close(file)


def _path_of(file: int) -> str:
    try:
        return os.readlink(f"/proc/self/fd/{file}").removesuffix(" (deleted)")
    except OSError as error:
        if error.errno != errno.ENAMETOOLONG:
            raise
        return ""
