"""A machine comes free early in a loser's drain, and the loser is stopped half a minute later all the same."""

import time

from kit import CONTROL, Lab, judge


def main():
    lab = Lab(2, versions=("m:v1", "other:v1"))
    (loser,) = lab.deploy("evals", replicas=1, gpus=8, priority=-1, preemptible=True, drain_s=30)
    blocker = lab.plain("other:v1" if CONTROL else "m:v1", gpus=8)
    winners = lab.start("other:v1", gpus=8, runtime="idle")
    time.sleep(2)
    lab.stop([blocker])
    (winner,) = lab.wait(winners)
    state = lab.now(loser)["state"]
    return (
        state != "running",
        f"{blocker['machine']} came free 2 s into the drain. The winner of 10 kB runs on {winner['machine']}, and the loser is {state}.",
    )


judge(main)
