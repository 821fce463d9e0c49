"""A namesake's machine reports only after step 2. Later, a fresh backup is restored."""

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
    fresh = c.back_up("fresh")
    c.scale("chat", "--gpus", 2)  # Any later roll.
    before = set(c.pids())
    c.restore(fresh)
    until(lambda: not before & set(c.pids()), 10)
    time.sleep(3)
    c.show("deployments")
    gone = before - set(c.pids())
    return (
        gone,
        f"the second restore stopped {len(gone)} of {len(before)} servers; the endpoints now serve {c.versions_served('chat')}",
    )


judge(main)
