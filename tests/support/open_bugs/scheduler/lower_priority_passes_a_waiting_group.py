"""Machines come free one at a time, and a later deployment of a lower priority takes one that a waiting group needs."""

import time

from kit import CONTROL, Lab, judge, until


def main():
    lab = Lab(3, "--racks", 1)
    others = [lab.plain(gpus=8) for _ in range(3)]
    lab.put("big", replicas=1, gpus=8, machines=2, priority=10)
    time.sleep(2)
    lab.put("low", replicas=1, gpus=1, priority=-10)
    time.sleep(2)
    if CONTROL:
        lab.patch("low", replicas=0)
    lab.stop(others[:1])
    time.sleep(3)
    lab.stop(others[1:2])
    served = until(lambda: lab.endpoints("big"), 45)
    return (
        not served,
        f"Two machines came free. Priority 10 serves {len(served)}, priority -10 serves {len(lab.endpoints('low'))}, free GPUs {lab.free()}. Reason: {lab.view('big')['reason']}",
    )


judge(main)
