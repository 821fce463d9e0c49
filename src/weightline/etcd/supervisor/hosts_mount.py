"""Runs a command that sees another file as /etc/hosts: `hosts_mount.py FILE COMMAND...`.

It imports nothing of the package, so that it starts fast. Where the kernel allows no mount namespace,
the command runs with the host's own file, and is made to leave a silent name server after a second.
"""

import ctypes
import os
import sys

_NEW_MOUNTS, _NEW_USER = 0x20000, 0x10000000
_BIND, _RECURSIVE, _SLAVE = 0x1000, 0x4000, 0x80000


def _mount_over_hosts(file: str) -> bool:
    libc, user, group = ctypes.CDLL(None), os.geteuid(), os.getegid()
    if libc.unshare(_NEW_MOUNTS) != 0:
        if libc.unshare(_NEW_MOUNTS | _NEW_USER) != 0:
            return False
        maps = {"setgroups": "deny", "uid_map": f"{user} {user} 1", "gid_map": f"{group} {group} 1"}
        try:
            for name, text in maps.items():
                with open(f"/proc/self/{name}", "w") as setting:
                    setting.write(text)
        except OSError:
            return False
    # The first call keeps the second from reaching the rest of the host.
    return bool(
        libc.mount(None, b"/", None, ctypes.c_ulong(_RECURSIVE | _SLAVE), None) == 0
        and libc.mount(os.fsencode(file), b"/etc/hosts", None, ctypes.c_ulong(_BIND), None) == 0
    )


if __name__ == "__main__":
    # A user namespace that was only half set up cannot be left, so a child tries first.
    if (child := os.fork()) == 0:
        os._exit(not _mount_over_hosts(sys.argv[1]))
    if os.waitpid(child, 0)[1] == 0:
        _mount_over_hosts(sys.argv[1])
    else:
        # Go reads these options only through the C library's resolver.
        debug = ",".join(filter(None, [os.getenv("GODEBUG"), "netdns=cgo"]))
        os.environ.update(GODEBUG=debug, RES_OPTIONS="timeout:1 attempts:5")
    os.execv(sys.argv[2], sys.argv[2:])
