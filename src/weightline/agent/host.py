"""Telling this host from a clone of it, which has the same files and the same key."""

import os
from hashlib import sha256
from pathlib import Path


def host_id(root: Path) -> str:
    """Two agent processes have the same one exactly if the later can find the earlier's servers.

    That takes the same running kernel, the same PID namespace and the same store.
    """
    boot = Path("/proc/sys/kernel/random/boot_id").read_bytes()
    namespace = os.stat("/proc/self/ns/pid").st_ino
    return sha256(b"%s %d %s" % (boot, namespace, bytes(root))).hexdigest()[:16]
