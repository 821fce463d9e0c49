"""A version is stopped while one of its replicas is `lost`. When the cut heals, that server is adopted and gets traffic."""

import time

from kit import CONTROL, Lab, judge, until


def main():
    lab = Lab("--machines", 1, "--controllers", 1, "--dead-after", 20)
    lab.save("chat:v1")
    lab.scale("chat", "--version", "chat:v1", "--replicas", 2, "--drain-seconds", 0)
    before, ids = set(lab.pids()), [*lab.live()]
    lab.do("cut", "m0")
    assert until(lambda: lab.read("machines/m0").get("state") == ("silent" if CONTROL else "dead"), 60)
    assert lab.show("retire", "chat:v1", "--force").returncode == 0
    stop = lab.show("stop", "--version", "chat:v1")
    assert until(lambda: lab.read("machines/m0").get("state") == "dead", 60)
    lab.do("heal", "m0")
    assert until(lambda: lab.read("machines/m0").get("state") == "ready", 60)
    time.sleep(15)
    listed = [each for each in lab.items("deployments/chat/endpoints") if each.get("launched_as") in ids]
    return (
        stop.returncode == 0 and before & set(lab.pids()),
        f"`retire --force` and `stop --version` succeeded. 15 s after the cut healed, {len(before & set(lab.pids()))} of its 2 servers run, and {len(listed)} are among the endpoints.",
    )


judge(main)
