"""A group that has lost a machine is not replaced while the only other machine runs preemptible work."""

import time

from kit import CONTROL, Lab, judge, until


def main():
    lab = Lab(3, "--racks", 1)
    (group,) = lab.deploy("big", replicas=1, gpus=8, machines=2, priority=10)
    if not CONTROL:
        lab.deploy("evals", replicas=1, gpus=8, priority=-1, preemptible=True)
    lab.do("kill", group["members"][1]["machine"])
    began = time.time()
    back = until(lambda: [each for each in lab.endpoints("big") if each["id"] != group["id"]], 75)
    view = lab.view("big")
    return (
        not back,
        f"{time.time() - began:.0f} s after the crash the deployment has {view['serving']} serving and {view['counts']}. Reason: {view['reason']}",
    )


judge(main)
