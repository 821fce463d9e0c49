"""The mount calls that confinement needs. Keepers run it, so it imports little."""

import ctypes
import os

from weightline.agent.kernel import check, libc

RDONLY, NOSUID, NODEV, NOEXEC, REMOUNT = 1, 2, 4, 8, 32
BIND, REC, PRIVATE, SLAVE, SHARED = 1 << 12, 1 << 14, 1 << 18, 1 << 19, 1 << 20
_MNT_DETACH = 2
_CLONE_NEWNS = 0x20000


def begin_mounts() -> None:
    """Gives this thread, and the processes that it starts, mounts that do not reach the machine."""
    check("unshare", libc.unshare(_CLONE_NEWNS))
    mount(None, "/", None, REC | SLAVE)


def mount(source: str | None, target: str, kind: str | None, flags: int, options: str | None = None) -> None:
    texts = [text and os.fsencode(text) for text in (source, target, kind, options)]
    check(f"mount {target}", libc.mount(*texts[:3], ctypes.c_ulong(flags), texts[3]))


def make_read_only(path: str) -> None:
    """Changes this one mount, and not those that follow it in other namespaces."""
    inherited = os.statvfs(path).f_flag & (NOSUID | NODEV | NOEXEC)
    mount(None, path, None, REMOUNT | BIND | RDONLY | inherited)


def unmount(path: str) -> None:
    """Raises EBUSY while a file on it is open or mapped, here or in a namespace that follows this one."""
    check(f"unmount {path}", libc.umount2(os.fsencode(path), 0))


def detach(path: str) -> None:
    check(f"unmount {path}", libc.umount2(os.fsencode(path), _MNT_DETACH))


def change_root(folder: str) -> None:
    """Makes a mount the root of this namespace, and lets go of all the mounts outside it."""
    os.chdir(folder)
    check("pivot_root", libc.pivot_root(b".", b"."))
    detach(".")
    os.chdir("/")
