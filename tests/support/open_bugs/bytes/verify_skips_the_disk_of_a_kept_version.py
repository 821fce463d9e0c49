"""A version in memory is kept, so it is written to the disk. That file rots, and `verify` is run. Later the machine reboots while the origin is away."""

import os
import random
import time

import kit


def script():
    lab = kit.Lab("--machines", 1)
    lab.publish("policy:1", {"w": (data := random.randbytes(20 * kit.MB))})
    lab.use("policy:1")
    lab.publish(
        "policy:2",
        {"w": (data := kit.nudged(data))},
        "--base",
        "policy:1",
        *["--in-memory"] * (not kit.CONTROL),
    )
    lab.use("policy:2")
    lab.cli("warm", "policy:2", "--copies", 1, "--keep")

    def on_disk():
        return [
            path
            for path in lab.files_with(data)
            if "/copies/" in path and not os.path.realpath(path).startswith("/dev/shm/")
        ]

    kit.until(on_disk)
    time.sleep(3)
    for path in on_disk():
        kit.flip(path)
    said = lab.cli("verify", "policy:2", must=False), lab.cli("verify", must=False)
    mended = kit.until(on_disk, 30, must=False)
    return (
        not mended,
        f"a sound file is on the disk 30 s after verify: {bool(mended)}; verify said {[(each.returncode, each.stdout.strip()) for each in said]}",
    )


kit.main(script)
