"""A start is stopped while its prestarted process is stuck in the kernel. In the control it is not prestarted.

A write to a frozen file system of the script's own stands for a hung GPU driver.
"""

import mounts

import subprocess
import time

from kit import CONTROL, Servers, judge, must, told, until

RUNTIMES = f"""
[runtimes.stuck]
command = ["sh", "-c", 'touch "$0/began"; echo > "$0/driver/call"; sleep 3600', "@OUT@"]
prestart = {str(not CONTROL).lower()}
ready = {{ stdout = "now serving" }}
on_load = {{ command = ["true"] }}
"""


def main():
    lab = Servers(RUNTIMES, "--gpus", 1)
    lab.save("model:v1")
    (driver := lab.out / "driver").mkdir()
    subprocess.run(
        [
            "sh",
            "-ec",
            'truncate -s 16M "$0"; mkfs.ext4 -q "$0"; mount -o loop "$0" "$1"; fsfreeze --freeze "$1"',
            lab.tmp + "/image",
            driver,
        ],
        check=True,
    )
    try:
        (first,) = lab.start("model:v1", runtime="stuck")
        assert until(lambda: (lab.out / "began").exists() and lab.show(first["id"])["state"] == "placed", 30)
        must(lab.cli("stop", first["id"]))
        time.sleep(25)
        assert lab.servers(), "the process was not stuck"
        if (now := lab.show(first["id"]))["state"] == "stopping":
            return False, f"While its process lives, the start is {told(now)}"
        (second,) = lab.wait(lab.start("model:v1", runtime="checksum"), limit=80)
        return (
            True,
            f"While its process lives, the start is {told(now)}. The next was given its GPU, and is {told(second)}",
        )
    finally:
        subprocess.run(["sh", "-c", 'fsfreeze --unfreeze "$0"; umount --lazy "$0"', driver])


judge(main)
