"""A server runs on the only copy of a version, which a slow disk is still writing. The origin loses it, and another machine starts it."""

import random
import time

import kit


def script():
    lab = kit.Lab("--machines", 2, "--disk-rate", "40MB/s" if kit.CONTROL else "2MB/s")
    lab.publish("chat:1", {"w": (data := random.randbytes(120 * kit.MB))})
    lab.cli("cordon", "m1")  # So that it is not warmed before the loss.
    lab.serve("chat:1", machine="m0")
    lab.lose(data)
    time.sleep(8)
    lab.cli("uncordon", "m1")
    start = lab.settled(lab.start("chat:1", machine="m1"), 120)
    listed = {name: copy["synced"] for name, copy in lab.copies("chat:1").items()}
    return (
        start["state"] != "running",
        f"the listed copies, and whether each is synced: {listed}; the start on m1 is {kit.why(start)}",
    )


kit.main(script)
