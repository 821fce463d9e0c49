"""A program that cannot run as a group gets a sound machine set aside, because it runs alone elsewhere."""

import time

from kit import CONTROL, Lab, judge

SINGLE = """
[runtimes.single]
command = ["bash", "-c", 'test "$0" = 1 || exit 1; echo ready; exec sleep 3000', "{machines}"]
ready = { stdout = "ready" }
"""


def main():
    lab = Lab(3, runtimes=SINGLE)
    lab.plain(gpus=8, runtime="idle" if CONTROL else "single")
    for _ in range(6):
        lab.wait(lab.start("m:v1", gpus=8, machines=2, runtime="single"), ("queued", "placed", "stopping"))
        time.sleep(1)
    starts = lab.wait(lab.start("m:v1", 2, gpus=8, runtime="single"))
    states = {each["name"]: each["state"] for each in lab.read("machines")["items"]}
    return any(
        each["state"] != "running" for each in starts
    ), f"The machines are {states}, and two sound starts are {[each['state'] for each in starts]}."


judge(main)
