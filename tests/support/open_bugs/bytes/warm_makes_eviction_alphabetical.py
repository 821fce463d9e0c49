"""A full disk has a copy that was just used, an older one, and one that `warm` asked for. A start needs the room of one."""

import random
import time

import kit


def script():
    lab = kit.Lab("--machines", 1, "--disk", "90MB")
    for name in ("apple", "warmed", "zebra", "filler", "new"):
        lab.publish(name + ":1", {"w": random.randbytes(20 * kit.MB)})
    lab.serve("warmed:1")
    lab.use("zebra:1")
    time.sleep(6)
    for _ in range(5):
        lab.use("apple:1")
    if not kit.CONTROL:
        lab.cli("warm", "warmed:1", "--copies", 1)
    time.sleep(6)
    lab.serve("filler:1")  # Only now is the disk so full that the agent chooses its next victim.
    time.sleep(5)
    lab.serve("new:1")
    left = sorted(copy["version"] for copy in lab.get("copies"))
    return (
        "zebra:1" in left,
        f"zebra:1 was used least recently and apple:1 most recently; after the eviction the machine has {left}",
    )


kit.main(script)
