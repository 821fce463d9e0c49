"""A start of priority -1 is preempted, although starts of priority -8 on another machine would have done."""

import time

from kit import CONTROL, Lab, judge


def main():
    lab = Lab(2)
    layout = [("m0", -1 if CONTROL else -9), ("m0", -1), ("m1", -8), ("m1", -8)]
    others = [
        lab.plain(gpus=4, machine=machine, priority=priority, preemptible=True)
        for machine, priority in layout
    ]
    lab.plain(gpus=8)
    time.sleep(1)
    lost = [
        priority
        for each, (_, priority) in zip(others, layout, strict=False)
        if lab.now(each)["state"] != "running"
    ]
    return (
        -1 in lost,
        f"Of the priorities {[priority for _, priority in layout]}, those preempted were {lost}.",
    )


judge(main)
