"""Five machines are warmed. One of them also has an older, idle copy that no other machine has. A start there needs the room of one copy."""

import random
import time

import kit


def script():
    lab = kit.Lab("--machines", 5, "--disk", "50MB")
    for name in ("idle", "warmed", "new"):
        lab.publish(name + ":1", {"w": random.randbytes(20 * kit.MB)})
    lab.cli("warm", "warmed:1", "--copies", 5)
    kit.until(
        lambda: (
            len(held := lab.copies("warmed:1")) == 5
            and sum(bool(copy["custody"]) for copy in held.values()) == 3
        )
    )
    time.sleep(3)
    machine = next(name for name, copy in lab.copies("warmed:1").items() if not copy["custody"])
    for other in lab.copies("warmed:1").keys() - {machine} if kit.CONTROL else ():
        lab.serve("idle:1", machine=other)
    lab.use("idle:1", machine=machine)
    lab.use("warmed:1", machine=machine)
    time.sleep(15)
    lab.serve("new:1", machine=machine)
    left = sorted(copy["version"] for copy in lab.get("copies?machine=" + machine))
    return "idle:1" in left, f"after the eviction {machine} has {left}"


kit.main(script)
