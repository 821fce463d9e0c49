"""A machine is silent for a few seconds during a group's roll, and a lower priority takes the GPUs that the roll freed."""

import time

from kit import CONTROL, Lab, judge, until


def main():
    lab = Lab(2, versions=("m:v1", "m:v2"))
    # Each of these servers takes 10 s to go, and rank 0 goes first.
    (group,) = lab.deploy(
        "big", replicas=1, gpus=8, machines=2, priority=10, max_unavailable=1, runtime="stubborn"
    )
    lab.put("low", replicas=1, gpus=1, priority=-10)
    lab.patch("big", version="m:v2")
    head = group["machine"]
    assert until(lambda: lab.free()[head] == 8, 40)
    if not CONTROL:
        lab.do("cut", head)
        assert until(lambda: lab.read("machines/" + head)["state"] == "silent", 10)
        time.sleep(0.5)
        lab.do("heal", head)
    back = until(lambda: lab.endpoints("big"), 50)
    return (
        not back,
        f"Priority 10 serves {len(back)} and priority -10 serves {len(lab.endpoints('low'))}. Free GPUs: {lab.free()}. Reason: {lab.view('big')['reason']}",
    )


judge(main)
