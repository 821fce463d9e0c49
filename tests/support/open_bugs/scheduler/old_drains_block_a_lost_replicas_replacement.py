"""While replicas of a scale-down drain beside a canary, a crashed machine's replicas are not replaced."""

import time

from kit import CONTROL, Lab, judge, until


def main():
    lab = Lab(3, versions=("m:v1", "m:v2"))
    lab.deploy("chat", replicas=8, gpus=1)
    if not CONTROL:
        lab.patch("chat", version="m:v2", canary=1)
        lab.settle("chat")
    lab.patch("chat", replicas=2, drain_s=600)
    assert until(lambda: len(lab.endpoints("chat")) == 2, 20)
    in_use = [each["machine"] for each in lab.endpoints("chat")]
    lab.do("kill", lost := max(in_use, key=lab.free().get))
    began = time.time()
    back = until(lambda: sum(each["machine"] != lost for each in lab.endpoints("chat")) == 2, 60)
    view = lab.view("chat")
    return (
        not back,
        f"{time.time() - began:.0f} s after the crash of {lost}, {view['serving']} of 2 serve, with {view['counts']}. Free GPUs: {lab.free()}. Reason: {view['reason']}",
    )


judge(main)
