"""One canary is rolled back and the next is set. The first is still draining when the catalog is restored."""

import os
import signal
import time
from kit import CONTROL, cluster, judge, say, until


def main():
    c = cluster("m0", versions=("demo:v1", "demo:v2", "demo:v3"))
    c.scale("chat", "--version", "demo:v1", "--replicas", 3, "--drain-seconds", 0, "--max-surge", 4)
    backup = c.back_up()
    c.scale("chat", "--version", "demo:v2", "--canary", 1)
    c.must("scale", "chat", "--drain-seconds", 0 if CONTROL else 60)
    c.must("rollback", "chat")
    assert until(lambda: c.versions_served("chat") == ["demo:v1"] * 3, 30)
    c.must("scale", "chat", "--version", "demo:v3", "--canary", 1)
    assert until(lambda: c.versions_served("chat") == ["demo:v1"] * 2 + ["demo:v3"], 30)
    c.restore(backup)
    time.sleep(5)
    say(c.versions_served("chat"))
    c.show("deployments")
    c.show("scale", "chat", "--version", "demo:v3", "--replicas", 3)
    until(lambda: c.versions_served("chat") == ["demo:v3"] * 3, 12)
    return (now := c.versions_served("chat")).count(
        "demo:v3"
    ) > 1, f"demo:v3 was a canary of 1 that nobody promoted; after step 2 the endpoints serve {now}"


judge(main)
