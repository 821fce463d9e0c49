"""A bad release is rolled back after the backup. Its servers are still draining at the restore."""

import os
import signal
import time
from kit import CONTROL, cluster, judge, until


def main():
    c = cluster("m0")
    c.scale("chat", "--version", "demo:v1", "--replicas", 2, "--drain-seconds", 0, "--max-surge", 2)
    backup = c.back_up()
    c.scale("chat", "--version", "demo:v2")
    c.must("scale", "chat", "--drain-seconds", 0 if CONTROL else 40)
    c.must("rollback", "chat")
    assert until(lambda: c.versions_served("chat") == ["demo:v1"] * 2, 30)
    time.sleep(2)
    c.restore(backup)
    time.sleep(4)
    c.show("scale", "chat", "--replicas", 2)
    time.sleep(8)
    c.show("deployments")
    return "demo:v2" in (
        now := c.versions_served("chat")
    ), f"after a rollback to demo:v1, a restore and a write of the count alone, the endpoints serve {now}"


judge(main)
