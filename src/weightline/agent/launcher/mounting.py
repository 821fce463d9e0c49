"""The mount calls that confinement needs, and the table of mounts. Keepers run it, so it imports little."""

import _thread
import ctypes
import os

from weightline.agent.kernel import check, libc

RDONLY, NOSUID, NODEV, NOEXEC, REMOUNT = 1, 2, 4, 8, 32
BIND, REC, PRIVATE, SLAVE, SHARED = 1 << 12, 1 << 14, 1 << 18, 1 << 19, 1 << 20
_MNT_DETACH = 2
CLONE_NEWNS = 0x20000
_ESCAPES = {"\\040": " ", "\\011": "\t", "\\012": "\n", "\\054": ",", "\\134": "\\"}


class Mount:
    """One line of /proc/self/mountinfo."""

    def __init__(self, line: str) -> None:
        before, _, after = line.partition(" - ")
        self.id, self.parent, self.device, root, point = before.split(" ")[:5]
        self.kind, self.source, options = after.split(" ")[:3]
        self.root = _unescape(root)
        """What it shows, as a path within its file system."""
        self.point = _unescape(point)
        self.options = dict(_unescape(option).partition("=")[::2] for option in options.split(","))


def mounts(process: int | str = "self") -> list[Mount]:
    with open(f"/proc/{process}/mountinfo", "rb") as file:
        return [Mount(line) for line in os.fsdecode(file.read()).split("\n")[:-1]]


def mount(source: str | None, target: str, kind: str | None, flags: int, options: str | None = None) -> None:
    texts = [text and os.fsencode(text) for text in (source, target, kind, options)]
    check(f"mount {target}", libc.mount(*texts[:3], ctypes.c_ulong(flags), texts[3]))


def make_read_only(path: str) -> None:
    inherited = os.statvfs(path).f_flag & (NOSUID | NODEV | NOEXEC)
    mount(None, path, None, REMOUNT | BIND | RDONLY | inherited)


def detach(path: str) -> None:
    check(f"unmount {path}", libc.umount2(os.fsencode(path), _MNT_DETACH))


def remove_entry(path: str) -> None:
    """Takes away a mount and the read-only file beneath it in one step, if it can.

    Linux does that for a file which is deleted in other mounts, so a thread makes some.
    """

    def remove() -> None:
        try:
            check("unshare", libc.unshare(CLONE_NEWNS))
            mount(None, "/", None, REC | PRIVATE)
            detach(path)
            mount(None, os.path.dirname(path), None, REMOUNT | BIND | NOSUID | NODEV)
            os.unlink(path)
        except OSError:
            return
        finally:
            done.release()

    (done := _thread.allocate_lock()).acquire()
    try:
        _thread.start_new_thread(remove, ())
    except RuntimeError:
        return
    done.acquire()


def bind_entries(below: int, folder: str, left_out: "set[str]") -> None:
    """Shows the entries of the open folder `below` in the new mount at `folder`, except these paths."""
    for entry in os.scandir(below):
        if (path := f"{folder}/{entry.name}") in left_out:
            continue
        try:
            if entry.is_symlink():
                os.symlink(os.readlink(entry.name, dir_fd=below), path)
                continue
            (os.mkdir if entry.is_dir() else os.mknod)(path, 0o700 * entry.is_dir())
            mount(f"/proc/self/fd/{below}/{entry.name}", path, None, BIND | REC)
        except (FileNotFoundError, PermissionError):
            continue  # Its owner has just deleted it, or the server could not have used it either.


def _unescape(text: str) -> str:
    for escape, character in _ESCAPES.items() if "\\" in text else ():
        text = text.replace(escape, character)
    return text
