"""During a canary, a higher count begins to preempt other work although a machine has enough free GPUs."""

import time

from kit import CONTROL, Lab, judge, until


def main():
    lab = Lab(2, versions=("m:v1", "m:v2"))
    lab.deploy("evals", replicas=1, gpus=8, priority=-1, preemptible=True, drain_s=30)
    lab.deploy("chat", replicas=3, gpus=1)
    if not CONTROL:
        lab.patch("chat", version="m:v2", canary=1)
        lab.settle("chat")
    assert lab.endpoints("evals")
    free, began, out = lab.free(), time.time(), 0
    lab.patch("chat", replicas=4)
    if until(lambda: not lab.endpoints("evals"), 5):
        until(lambda: lab.endpoints("evals"), 60)
        out = time.time() - began
    return (
        out,
        f"One more replica of 1 GPU was asked for while the free GPUs were {free}. The preemptible deployment had no endpoint for {out:.0f} s.",
    )


judge(main)
