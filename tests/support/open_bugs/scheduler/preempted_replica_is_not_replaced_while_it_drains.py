"""A preempted deployment has no endpoint for its whole drain period, although another machine has room for it."""

import time

from kit import CONTROL, Lab, judge, until

DRAIN_S = 40


def main():
    lab = Lab(2)
    (replica,) = lab.deploy("evals", replicas=1, gpus=1, priority=-1, preemptible=True, drain_s=DRAIN_S)
    lab.plain(gpus=1, machine=({"m0", "m1"} - {replica["machine"]}).pop())
    if CONTROL:
        lab.must("DELETE", "starts/" + replica["id"])
    else:
        lab.start("m:v1", gpus=8, runtime="idle")
    assert until(lambda: replica["id"] not in [each["id"] for each in lab.endpoints("evals")], 30)
    began, free = time.time(), lab.free()
    until(lambda: lab.endpoints("evals"), DRAIN_S + 20)
    gap = time.time() - began
    return (
        gap > DRAIN_S / 2,
        f"The deployment had no endpoint for {gap:.0f} s, while the free GPUs were {free}.",
    )


judge(main)
