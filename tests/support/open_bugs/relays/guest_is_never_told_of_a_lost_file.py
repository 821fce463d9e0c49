"""If the origin has lost a file that no machine holds, a start must fail with `origin_changed`, in a guest too."""

import sys

from kit import CONTROL, Lab, alter, brief, fleet, follow, run, said


def main():
    with Lab(fleet=fleet((1, 1), (1, 0))) as lab:
        if not CONTROL:
            lab.make_guest("s1")
        (stored,) = lab.at_origin(lab.publish("s0", "m:v1", 5_000_000, allow_guest=[] if CONTROL else ["s1"]))
        alter(stored) if "--alter" in sys.argv else stored.unlink()
        start, took, _ = follow(lab["s1"], lab["s1"].start("m:v1")[0], 330 if "--long" in sys.argv else 45)
        named = [site for site in ("s0", "s1") if "m:v1" in said(lab.w(site, "status"))]
        is_right = start.state.value == "failed" and start.reason.code.value == "origin_changed"
        return (
            not is_right,
            f"After {took:.0f} s the start is {brief(start)}. Sites whose status names it: {named}.",
        )


run(main)
