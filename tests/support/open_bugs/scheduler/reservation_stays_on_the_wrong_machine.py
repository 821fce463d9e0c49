"""A wide replica reserves a machine on which nothing ends, while a lower priority takes the machine that empties."""

import time

from kit import CONTROL, Lab, judge, until


def main():
    lab = Lab(2)
    seen = []
    for emptied in "m0", "m1":
        others = {machine: [lab.plain(gpus=4, machine=machine) for _ in range(2)] for machine in ("m0", "m1")}
        lab.put("wide", replicas=1, gpus=8, priority=10)
        time.sleep(2)
        lab.put("low", replicas=0 if CONTROL else 1, gpus=1, priority=-10)
        for start in others[emptied]:
            time.sleep(2)
            lab.stop([start])
        if not until(lambda: lab.endpoints("wide"), 20):
            seen.append(
                f"when {emptied} emptied, priority 10 got nothing and priority -10 ran on {[each['machine'] for each in lab.endpoints('low')]}"
            )
        for name in "wide", "low":
            lab.must("DELETE", "deployments/" + name)
        lab.stop([*others["m0"], *others["m1"]])
        assert until(lambda: set(lab.free().values()) == {8}, 20)
    return seen, f"The wide replica was passed in {len(seen)} of 2 cases: {seen}"


judge(main)
