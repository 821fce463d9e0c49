"""A count that falls and rises cuts a long drain short, although the new replica cannot use those GPUs."""

import time

from kit import CONTROL, Lab, judge, until

DRAIN_S = 30


def main():
    lab = Lab(2)
    replicas = lab.deploy("chat", replicas=2, gpus=8, drain_s=DRAIN_S)
    lab.patch("chat", replicas=1)
    began = time.time()
    (leaving,) = until(lambda: [each for each in replicas if lab.now(each)["state"] == "stopping"], 10)
    lab.fleet("cordon", leaving["machine"])
    if not CONTROL:
        lab.patch("chat", replicas=2)
    lab.lasts(leaving["id"], DRAIN_S + 10)
    lasted = time.time() - began
    time.sleep(5)
    return (
        lasted < DRAIN_S - 2,
        f"The server ended {lasted:.0f} s into a drain of {DRAIN_S} s. Free GPUs 5 s later: {lab.free()}.",
    )


judge(main)
