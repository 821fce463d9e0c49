"""With the controller's folder put back and the origin away, a restore starts retired versions and deleted deployments."""

import time

from kit import CONTROL, Installed, judge, until


def main():
    cluster = Installed()
    cluster.machines("m0")
    cluster.copy_folder()
    cluster.save("bad:v1")
    cluster.scale("chat", "--version", "bad:v1", "--replicas", 2, "--drain-seconds", 0)
    backup = cluster.back_up()
    cluster.must("scale", "chat", "--delete")
    cluster.must("retire", "bad:v1")
    assert until(lambda: not cluster.pids(), 30)
    time.sleep(3)
    if not CONTROL:
        cluster.end("origin")
    cluster.lose_folder()
    cluster.restore(backup)
    time.sleep(15)
    started = cluster.show("start", "bad:v1").returncode == 0
    cluster.restart("origin")
    assert until(lambda: cluster.read("versions/bad:v1").get("retired"), 60)
    time.sleep(15)
    served = cluster.versions_served("chat")
    return (
        started or bool(served),
        f"A start of the retired version {'ran' if started else 'was refused'}. With the origin back, the deleted deployment serves {served}.",
    )


judge(main)
