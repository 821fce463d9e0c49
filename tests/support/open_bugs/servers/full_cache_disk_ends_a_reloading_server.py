"""A deployment is reloaded while the disk with the compile caches is full. In the control it has room."""

import mounts

import os
import subprocess
from contextlib import suppress
from pathlib import Path

from kit import CONTROL, LIVE, Servers, ask, judge, must, told, until
from known_kit import configure


def main():
    lab = Servers(LIVE + 'env = { CACHE = "{cache_dir}" }\n')
    os.mkdir(disk := lab.tmp + "/cache-disk")
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1m", "cache", disk], check=True)
    try:
        configure(lab, "m0", f'cache_dir = "{disk}/caches"')
        lab.save("model:v1", "model:v2")
        (replica,) = lab.deploy("model:v1", "live", "--max-unavailable", 1, "--drain-seconds", 0)
        with suppress(OSError):
            Path(disk, "other-files").write_bytes(bytes(1000 if CONTROL else 2 << 20))
        must(lab.cli("scale", "chat", "--version", "model:v2", "--reload"))
        until(lambda: lab.show(replica["id"])["state"] == "failed", 20)
        now = lab.show(replica["id"])
        is_blamed = (now["reason"] or {}).get("cause") == "hook_failed"
        serves = now["state"] == "running" and ask(replica["endpoint"])
        return (
            is_blamed or not serves,
            f"on_load ran {len(lab.events('load'))} times, the server {'answers' if ask(replica['endpoint']) else 'has gone'}, and its start is {told(now)}",
        )
    finally:
        subprocess.run(["umount", "--lazy", disk])


judge(main)
