"""The namespaces in which a server runs: it sees its own copies, read-only, and what its runtime needs.

Mode bits do not stop root or the owner, and mounts do. The mounts are in a namespace of the server's own, so
they vanish with it, and it lacks the capabilities that would undo them. It also has a PID namespace with its
own /proc, since it could otherwise read other servers' files through /proc/PID/root.
"""

import ctypes
import os

from weightline.agent.kernel import check, libc
from weightline.agent.launcher import mounting, view
from weightline.agent.launcher.keeper_record import SCRATCH, Exposure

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


def confine(exposure: Exposure, environment: dict[str, str], private_copy: str | None = None) -> view.Upkeep:
    """Applies to this process, which is in the new PID namespace, and all that it starts. Raises OSError.

    Its parent has called `begin_mounts`, and stays in those mounts.
    """
    mask = os.umask(0o022)  # A server that gives up root must still reach its folders.
    upkeep = view.Builder(exposure, environment, private_copy).build()
    os.umask(mask)
    enter(upkeep)
    return upkeep


def enter(upkeep: view.Upkeep) -> None:
    """Moves a child of the server's parent into the root that has been built. Raises OSError."""
    check("unshare", libc.unshare(_CLONE_NEWIPC))
    mounting.begin_mounts()
    mounting.change_root(view.STAGE)
    for path in upkeep[2]:
        mounting.make_read_only(path)
    # So that a copy which comes later reaches a wrapper that makes mounts of its own.
    mounting.mount(None, "/", None, mounting.REC | mounting.SHARED)
    os.chdir(SCRATCH)
    _drop_capabilities()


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
