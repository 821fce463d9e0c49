"""A drain stops an old replica on the strength of a replacement that is far younger than `min_ready_s`."""

import time

from kit import CONTROL, Lab, judge, until

MIN_READY_S = 20


def main():
    lab = Lab(2, versions=("m:v1", "m:v2"))
    (old,) = lab.deploy("chat", replicas=1, gpus=8, min_ready_s=MIN_READY_S)
    began = time.time()
    lab.patch("chat", version="m:v2") if CONTROL else lab.fleet("drain", old["machine"])
    assert until(lambda: lab.now(old)["state"] != "running", 60)
    took = time.time() - began
    return (
        took < MIN_READY_S - 1,
        f"The old replica was stopped {took:.1f} s after its replacement was asked for, with min_ready_s {MIN_READY_S}.",
    )


judge(main)
