"""If the origin has lost a file, a guest must get it from a trusted holder or fail with `origin_changed`."""

import sys
import time

from kit import CONTROL, Lab, brief, fleet, follow, run, try_start


def main():
    with Lab(fleet=fleet((1, 1), (1, int(CONTROL)), (1, 1), (1, 0))) as lab:
        lab.make_guest("s3")
        (stored,) = lab.at_origin(lab.publish("s1", "m:v1", 5_000_000, allow_guest=["s3"]))
        assert (held := try_start(lab["s1"], "m:v1"))[0], held
        time.sleep(4)
        lab.fault("kill", "origin") if "--away" in sys.argv else stored.unlink()
        start, took, _ = follow(lab["s3"], lab["s3"].start("m:v1")[0], 45)
        is_right = start.state.value == "running" or (start.state.value, start.reason.code.value) == (
            "failed",
            "origin_changed",
        )
        return not is_right, f"After {took:.0f} s the start is {brief(start)}."


run(main)
