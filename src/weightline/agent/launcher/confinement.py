"""The namespaces in which a server runs: it sees its own copies, read-only, and nothing else of the store.

Mode bits do not stop root or the owner, and mounts do. The mounts are in a namespace of the server's own, so
they vanish with it, and it lacks the capabilities that would undo them. It also has a PID namespace with its
own /proc, since it could otherwise read other servers' files through /proc/PID/root.
"""

import ctypes
import os
import time

from weightline.agent.kernel import check, libc
from weightline.agent.launcher import hiding, mounting
from weightline.agent.launcher.mounting import (
    BIND,
    CLONE_NEWNS,
    NODEV,
    NOEXEC,
    NOSUID,
    REC,
    SHARED,
    SLAVE,
    make_read_only,
    mount,
)
from weightline.agent.launcher.vetting import Vetting

SHARED_MEMORY = "/dev/shm"
SERVER_HOME = f"{SHARED_MEMORY}/weightline"
"""Where a server finds its folders on every machine. No other place is private and needs no set-up."""
SCRATCH = f"{SERVER_HOME}/scratch"

Bind = tuple[tuple[str, ...], str, bool]
"""A folder of the machine, where the server sees it, and whether the server may write to it.

The folder is at the first of the paths that exists, since a staged copy may be committed at any moment.
"""

_CLONE_NEWIPC, _CLONE_NEWUSER, _CLONE_NEWPID = 0x8000000, 0x10000000, 0x20000000
PR_SET_PDEATHSIG = 1
_PR_CAPBSET_DROP, _PR_SET_NO_NEW_PRIVS = 24, 38
_CAPABILITY_VERSION = 0x20080522
_KEPT_CAPABILITIES = {
    "CHOWN": 0,
    "DAC_OVERRIDE": 1,
    "FOWNER": 3,
    "SETGID": 6,
    "SETUID": 7,
    "NET_BIND_SERVICE": 10,
    "IPC_LOCK": 14,
    "SYS_NICE": 23,
}
"""What a root agent's servers keep. None of these gets past a mount."""
_BYTES_PER_FILE = 16 * 1024
"""A server's tmpfs may hold one file for each this many bytes of its size.

Each file costs the kernel about 1 kB that tmpfs does not count.
"""
_FEWEST_FILES = 256
_PATIENCE_S, _RETRY_S = 10.0, 0.01


def prctl(option: int, value: int) -> None:
    check(f"prctl {option}", libc.prctl(option, *map(ctypes.c_ulong, (value, 0, 0, 0))))


def begin_pid_namespace() -> None:
    """Makes this process's next child the first process of a new PID namespace. Raises OSError."""
    user, group = os.geteuid(), os.getegid()
    if libc.unshare(_CLONE_NEWPID) == 0:
        return
    # Without CAP_SYS_ADMIN it takes a user namespace, in which the server is still the same user.
    check("unshare", libc.unshare(_CLONE_NEWUSER | _CLONE_NEWPID))
    for name, text in (
        ("setgroups", "deny"),
        ("uid_map", f"{user} {user} 1"),
        ("gid_map", f"{group} {group} 1"),
    ):
        with open(f"/proc/self/{name}", "wb", buffering=0) as file:
            file.write(text.encode())


def begin_mounts() -> None:
    """Gives this thread, and the processes that it starts, mounts that do not reach the machine."""
    check("unshare", libc.unshare(CLONE_NEWNS))
    mount(None, "/", None, REC | SLAVE)


def confine(
    store: str, hidden: list[str], binds: list[Bind], scratch_bytes: int, vetting: Vetting | None = None
) -> None:
    """Applies to this process, which is in the new PID namespace, and all that it starts. Raises OSError.

    With `vetting`, its parent has called `begin_mounts`, and will call `vet` and `keep_hidden`.
    """
    if not vetting:
        begin_mounts()
    check("unshare", libc.unshare(_CLONE_NEWIPC))
    mount("proc", "/proc", "proc", NOSUID | NODEV | NOEXEC)
    # An operator may have moved a part of the store to another disk.
    moved = [entry.path for entry in os.scandir(store) if entry.is_symlink()]
    hidden = [*(f"{folder}/" for folder in (store, *moved)), *hidden]
    sources = [_open_folder(source) for source, _, _ in binds]
    mask = os.umask(0o022)  # A server that gives up root must still reach its folders.
    _layer_shared_memory()
    hiding.hide(hiding.disk_devices(), SERVER_HOME)
    hiding.forestall(hidden, SERVER_HOME, vetting, scratch_bytes)
    covers = hiding.hide(hidden, SERVER_HOME, points=tuple(target for _, target, _ in binds))
    _unbind_shared_secrets(hidden)
    for source, (paths, target, writable) in zip(sources, binds, strict=True):
        os.makedirs(target, exist_ok=True)
        # The files of a staged copy are mounts themselves.
        mount(f"/proc/self/fd/{source}", target, None, BIND | REC * (len(paths) > 1))
        os.close(source)
        if not writable:
            make_read_only(target)
    for path in covers:
        make_read_only(path)
    os.makedirs(SCRATCH)
    _mount_memory(SCRATCH, scratch_bytes)
    # So that later covers reach a wrapper that makes mounts of its own, which are not vetted.
    mount(None, "/", None, REC | SHARED)
    os.umask(mask)
    os.chdir(SCRATCH)
    _drop_capabilities()


def vet(vetting: Vetting, store: str, hidden: list[str]) -> None:
    """Refuses the server what `keep_hidden` has yet to cover. It ends only by raising OSError."""
    vetting.answer(hiding.Names([store, *hidden], SERVER_HOME))


def keep_hidden(machine: int, store: str, hidden: list[str]) -> None:
    """Covers what takes the place of anything that `confine` hid. It ends only by raising OSError.

    `machine` is the root folder, opened before `begin_mounts`.
    """
    changes = hiding.Changes(paths := [store, *hidden], machine)
    give_up_at = None
    while True:
        targets = changes.watch()
        try:
            hiding.hide(list({*paths, *targets}), SERVER_HOME)
            give_up_at = None
        except OSError:
            # Whoever is changing those files may not be done yet.
            if time.monotonic() >= (give_up_at := give_up_at or time.monotonic() + _PATIENCE_S):
                raise
            time.sleep(_RETRY_S)
            continue
        _drop_deleted_shared_memory()
        hiding.drop_deleted(machine)
        changes.wait()


def begin_shared_mounts() -> None:
    """Gives this process mounts of its own. Its changes reach its server, but not the machine."""
    check("unshare", libc.unshare(CLONE_NEWNS))
    for propagation in (SLAVE, SHARED):
        mount(None, "/", None, REC | propagation)


def mount_huge_memory(path: str) -> None:
    """A tmpfs with no limit. Huge pages fill several times as fast, where the kernel has them."""
    huge = ",huge=within_size" if os.path.isdir("/sys/kernel/mm/transparent_hugepage") else ""
    mount("private", path, "tmpfs", NOSUID | NODEV, f"size=0{huge}")


def _open_folder(paths: tuple[str, ...]) -> int:
    try:
        return os.open(paths[0], os.O_PATH | os.O_DIRECTORY)
    except OSError as error:
        if paths[1:]:
            return _open_folder(paths[1:])
        raise OSError(error.errno, f"{paths[0]}: {error.strerror}") from None


def _layer_shared_memory() -> None:
    """What is in /dev/shm stays in view. What the server adds is private, and vanishes with it."""
    below, usage = os.open(SHARED_MEMORY, os.O_RDONLY | os.O_DIRECTORY), os.statvfs(SHARED_MEMORY)
    _mount_memory(SHARED_MEMORY, usage.f_blocks * usage.f_frsize)
    mounting.bind_entries(below, SHARED_MEMORY, {SERVER_HOME})
    os.close(below)


def _unbind_shared_secrets(hidden: list[str]) -> None:
    """Leaves an empty file for each. Its mount would show the old secret if a new one took the cover away."""
    for path in map(os.path.realpath, hidden):
        while os.path.dirname(path) == SHARED_MEMORY and not os.path.isdir(path):
            try:
                mounting.detach(path)
            except OSError:
                break


def _drop_deleted_shared_memory() -> None:
    """A mount would keep such a file's memory for as long as the server runs."""
    for each in mounting.mounts():
        if each.root.endswith("//deleted") and os.path.dirname(each.point) == SHARED_MEMORY:
            try:
                mounting.detach(each.point)
                (os.rmdir if os.path.isdir(each.point) else os.unlink)(each.point)
            except OSError:
                continue


def _mount_memory(path: str, size: int) -> None:
    files = max(_FEWEST_FILES, size // _BYTES_PER_FILE) if size else 0
    mount("private", path, "tmpfs", NOSUID | NODEV, f"size={size},nr_inodes={files}")


def _drop_capabilities() -> None:
    with open("/proc/sys/kernel/cap_last_cap", "rb") as file:
        for capability in {*range(int(file.read()) + 1)} - {*_KEPT_CAPABILITIES.values()}:
            prctl(_PR_CAPBSET_DROP, capability)
    # The bounding set limits what root gains at exec; emptying the inheritable set ends the other way in.
    header, sets = (ctypes.c_uint32 * 2)(_CAPABILITY_VERSION, 0), (ctypes.c_uint32 * 6)()
    check("capget", libc.capget(header, sets))
    sets[2] = sets[5] = 0
    check("capset", libc.capset(header, sets))
    prctl(_PR_SET_NO_NEW_PRIVS, 1)
