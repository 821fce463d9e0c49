"""Step 2 comes while the deployment's machine is still away. Then it returns."""

import os
import signal
import time
from kit import CONTROL, cluster, judge


def main():
    c = cluster("m0", versions=("demo:v1", "demo:v2", "demo:v3"))
    c.scale("chat", "--version", "demo:v1", "--replicas", 2, "--drain-seconds", 0)
    b = c.back_up()
    c.scale("chat", "--version", "demo:v2", "--gpus", 2)
    before = set(c.pids())
    c.end("m0", 9)
    c.restore(b)
    time.sleep(0 if CONTROL else 18)
    c.show("scale", "chat", "--version", "demo:v2", "--replicas", 2)
    c.restart("m0")
    time.sleep(12)
    gpus = c.read("deployments/chat")["gpus"]
    gone = before - set(c.pids())
    return (
        gone,
        f"step 2 named the version and count that ran; {len(gone)} of 2 servers were stopped, and gpus went from 2 to {gpus}",
    )


judge(main)
