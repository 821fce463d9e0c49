"""The only machine with the base has a slow disk. A sound machine starts the next version, while the origin is well and fast."""

import random
import time

import kit


def script():
    lab = kit.Lab("--machines", 2)
    lab.publish("policy:1", {"w": (data := random.randbytes(160 * kit.MB))})
    lab.use("policy:1", machine="m0")
    lab.configure("m0", "disk_bytes_per_s = 2000000")
    lab.publish("policy:2", {"w": kit.nudged(data)}, *["--base", "policy:1"] * (not kit.CONTROL))
    began, id = time.time(), lab.start("policy:2", machine="m1")
    early = lab.settled(id, 30)
    start = lab.settled(id, 100)
    took = time.time() - began
    return (
        took > 30,
        f"the start on m1 was {start['state']} after {took:.0f} s; after at most 30 s it was {kit.why(early)} with {early.get('progress')}",
    )


kit.main(script)
