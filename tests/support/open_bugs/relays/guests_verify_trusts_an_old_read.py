"""`verify NAME:TAG` must find that the origin has altered a file, in a guest too."""

import time

from kit import CONTROL, Lab, alter, fleet, run, said, try_start


def main():
    with Lab(fleet=fleet((1, 1), (1, 0), origin=50e6)) as lab:
        if not CONTROL:
            lab.make_guest("s1")
        (stored,) = lab.at_origin(
            lab.publish("s0", "m:v1", 100_000_000, allow_guest=[] if CONTROL else ["s1"])
        )
        assert (held := try_start(lab["s1"], "m:v1"))[0], held
        lab.ok("s1", "verify", "m:v1")
        alter(stored)
        time.sleep(15)
        verify = lab.w("s1", "verify", "m:v1")
        return (
            verify.returncode == 0,
            f"15 s after the origin's file was altered, `verify m:v1` gave {said(verify)[:200]}",
        )


run(main)
