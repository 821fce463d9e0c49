"""The space that this process holds through its open files."""

import os

MIB = 2**20


def held_bytes(folder) -> int:
    total = 0
    for name in os.listdir("/proc/self/fd"):
        try:
            if os.readlink(f"/proc/self/fd/{name}").startswith(str(folder)):
                total += os.stat(f"/proc/self/fd/{name}").st_size
        except FileNotFoundError:
            continue
    return total
