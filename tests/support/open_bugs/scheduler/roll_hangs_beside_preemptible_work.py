"""A roll to wider replicas never moves if the room that it needs is partly its own and partly preemptible."""

import time

from kit import CONTROL, Lab, judge, until


def main():
    lab = Lab(2)
    assert len({each["machine"] for each in lab.deploy("chat", replicas=2, gpus=4)}) == 2
    if not CONTROL:
        lab.deploy("evals", replicas=2, gpus=4, priority=-1, preemptible=True)
    lab.patch("chat", gpus=8, max_unavailable=2)
    began = time.time()
    done = until(lambda: lab.view("chat")["settled"], 60)
    view = lab.view("chat")
    return (
        not done,
        f"After {time.time() - began:.0f} s at max_unavailable 2 of 2, {view['up_to_date']} replicas are up to date. Reason: {view['reason']}",
    )


judge(main)
