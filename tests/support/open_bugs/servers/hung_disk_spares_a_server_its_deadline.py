"""A machine whose disk takes no writes is drained with a deadline. In the control the disk is well."""

import mounts

import subprocess
import time

from kit import CONTROL, Servers, judge, must, run, told, until
from known_kit import Ext4

RUNTIMES = """
[runtimes.slow-to-stop]
command = ["sh", "-c", 'trap "" TERM; while :; do echo working; sleep 0.2; done']
stop_grace = 120
"""


def main():
    lab = Servers(RUNTIMES, "--disk", "100MB")
    disk = Ext4(lab, "m0")
    lab.save("model:v1")
    start = run(lab, "model:v1", runtime="slow-to-stop")
    time.sleep(2)
    try:
        if not CONTROL:
            subprocess.run(["fsfreeze", "--freeze", disk.place], check=True)
        must(lab.cli("drain", "m0", "--within", "15s"))
        began = time.time()
        has_gone = until(lambda: not lab.servers(), 45)
        state = "had gone" if has_gone else "still ran"
        return (
            not has_gone,
            f"{time.time() - began:.0f} s after a drain with a deadline of 15 s the server {state}, and its start was {told(lab.show(start['id']))}.",
        )
    finally:
        subprocess.run(["fsfreeze", "--unfreeze", disk.place], capture_output=True)


judge(main)
