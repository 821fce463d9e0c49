"""A deployment was deleted and made again since the backup. Its machine reports only after step 2."""

import os
import signal
import time
from kit import CONTROL, adapters, cluster, judge, until


def main():
    c = cluster("m0", versions=("demo:v1", "other:v1", "lora:a"))
    c.scale("chat", "--version", "demo:v1", "--replicas", 2, "--drain-seconds", 0)
    c.must("attach", "chat", "x=lora:a", "--wait")
    backup = c.back_up()
    c.must("scale", "chat", "--delete")
    c.scale("chat", "--version", "other:v1", "--replicas", 2, "--drain-seconds", 0)
    assert until(lambda: len(c.pids()) == 2, 20) and adapters(c) == [{}, {}]
    c.running["m0"].send_signal(signal.SIGSTOP)
    c.restore(backup)
    time.sleep(0 if CONTROL else 18)
    c.show("scale", "chat", "--version", "other:v1", "--replicas", 2)
    c.running["m0"].send_signal(signal.SIGCONT)
    assert c.ready("m0") and until(lambda: c.versions_served("chat") == ["other:v1"] * 2, 40)
    time.sleep(5)
    return any(now := adapters(c)), f"the servers of the new deployment, of other:v1, have the adapters {now}"


judge(main)
