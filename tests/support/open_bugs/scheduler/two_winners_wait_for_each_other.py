"""Two deployments await the same GPUs, and after a change of `preemptible` neither gets them, although they are idle."""

import time

from kit import CONTROL, Lab, judge, until


def main():
    lab = Lab(1)
    lab.deploy("batch", replicas=1, gpus=8, priority=-2, preemptible=True, drain_s=15)
    lab.put("evals", replicas=1, gpus=8, priority=-1, preemptible=True)
    time.sleep(2)
    lab.put("chat", replicas=1, gpus=8, priority=5)
    time.sleep(2)
    if not CONTROL:
        lab.patch("evals", preemptible=False)
    lab.patch("batch", replicas=0)
    served = until(lambda: lab.endpoints("chat") or lab.endpoints("evals"), 75)
    starts = [
        (each["deployment"], each["state"], (each["reason"] or {}).get("message"))
        for each in lab.read("starts")["items"]
    ]
    return not served, f"{len(lab.servers())} servers run on the machine. Starts: {starts}"


judge(main)
