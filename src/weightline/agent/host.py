"""Facts about the host: what tells it from a clone with the same files and key, and its memory."""

import os
from contextlib import suppress
from hashlib import sha256
from pathlib import Path


def host_id(root: Path) -> str:
    """Two agent processes have the same one exactly if the later can find the earlier's servers.

    That takes the same running kernel, the same PID namespace and the same store.
    """
    boot = Path("/proc/sys/kernel/random/boot_id").read_bytes()
    namespace = os.stat("/proc/self/ns/pid").st_ino
    return sha256(b"%s %d %s" % (boot, namespace, bytes(root))).hexdigest()[:16]


def default_memory_bytes() -> int:
    """Half of the machine's memory, or of the limit on the agent's cgroup, which pays for the page cache."""
    limits = [os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE")]
    for line in Path("/proc/self/cgroup").read_text().splitlines():
        _, controllers, group = line.split(":", 2)
        if controllers in ("", "memory"):
            name = "memory.limit_in_bytes" if controllers else "memory.max"
            for each in (Path(group), *Path(group).parents):
                with suppress(OSError, ValueError):
                    limits.append(int(Path(f"/sys/fs/cgroup/{controllers}{each}/{name}").read_text()))
    return min(limits) // 2
