"""A priority is accepted for a deployment whose machines all run 0.6.0, and from then on no lost replica is replaced."""

import os
import signal
import time

from kit import CONTROL, NEW, Installed, judge, old_release, until, use


def main():
    use(old_release())
    cluster = Installed()
    cluster.machines("m0", "m1", hooks=False)
    cluster.save("chat:v1")
    cluster.scale("chat", "--version", "chat:v1", "--replicas", 2)
    use(NEW)
    cluster.restart("c0")
    cluster.all_vote()
    assert until(lambda: cluster.cli("team", "any").returncode == 0 and len(cluster.served("chat")) == 2, 30)
    if not CONTROL and cluster.show("scale", "chat", "--priority", 5, "--wait").returncode:
        return False, "The priority was refused."
    for pid in cluster.pids():
        os.kill(pid, signal.SIGKILL)
    time.sleep(5)
    is_whole = until(lambda: len(cluster.served("chat")) == 2, 40)
    return (
        not is_whole,
        f"After their servers crashed, {len(cluster.served('chat'))} of 2 replicas serve: {cluster.read('deployments/chat').get('reason')}",
    )


judge(main)
