"""Gives a server a view of the machine in which it cannot change the agent's directory or read its secrets.

Mode bits do not stop root or the owner, and a read-only mount does. The mounts are in a namespace of the
server's own, so they vanish with it, and it lacks the capabilities that would undo or sidestep them.
"""

import ctypes
import os

from weightline.agent.kernel import check, libc

_CLONE_NEWNS, _CLONE_NEWUSER = 0x20000, 0x10000000
_MS_RDONLY, _MS_NOSUID, _MS_NODEV, _MS_NOEXEC, _MS_REMOUNT = 1, 2, 4, 8, 32
_MS_BIND, _MS_REC, _MS_SLAVE = 1 << 12, 1 << 14, 1 << 19
PR_SET_PDEATHSIG, PR_SET_CHILD_SUBREAPER = 1, 36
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
"""What a root agent's servers keep. None of these gets past a read-only mount."""


def prctl(option: int, value: int) -> None:
    check(f"prctl {option}", libc.prctl(option, *map(ctypes.c_ulong, (value, 0, 0, 0))))


def confine(agent_dir: str, scratch_dir: str, scratch_bytes: int, hidden: list[str]) -> None:
    """Applies to this process and all that it starts. Raises OSError."""
    _enter_mount_namespace()
    _mount(None, "/", None, _MS_REC | _MS_SLAVE)
    for path in hidden:
        if os.path.isdir(path):
            _mount("hidden", path, "tmpfs", _MS_RDONLY, "size=4k")
        elif os.path.exists(path):
            _mount(os.devnull, path, None, _MS_BIND)
    _mount(agent_dir, agent_dir, None, _MS_BIND | _MS_REC)
    inherited = os.statvfs(agent_dir).f_flag & (_MS_NOSUID | _MS_NODEV | _MS_NOEXEC)
    _mount(None, agent_dir, None, _MS_REMOUNT | _MS_BIND | _MS_RDONLY | inherited)
    _mount("scratch", os.path.dirname(scratch_dir), "tmpfs", _MS_NOSUID | _MS_NODEV, f"size={scratch_bytes}")
    os.mkdir(scratch_dir)
    os.chdir(scratch_dir)
    _drop_capabilities()


def _enter_mount_namespace() -> None:
    user, group = os.geteuid(), os.getegid()
    if libc.unshare(_CLONE_NEWNS) == 0:
        return
    # Without CAP_SYS_ADMIN it takes a user namespace, in which the server is still the same user.
    check("unshare", libc.unshare(_CLONE_NEWUSER | _CLONE_NEWNS))
    for name, text in (
        ("setgroups", "deny"),
        ("uid_map", f"{user} {user} 1"),
        ("gid_map", f"{group} {group} 1"),
    ):
        with open(f"/proc/self/{name}", "wb", buffering=0) as file:
            file.write(text.encode())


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


def _mount(source: str | None, target: str, kind: str | None, flags: int, options: str | None = None) -> None:
    texts = [text and os.fsencode(text) for text in (source, target, kind, options)]
    check(f"mount {target}", libc.mount(*texts[:3], ctypes.c_ulong(flags), texts[3]))
