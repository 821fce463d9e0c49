"""Under an ordinary user's agent, one idle copy's folder comes to belong to root. Other versions must still start."""

import os
import time

from kit import CONTROL, judge, told
from nonroot_kit import Cluster


def main():
    lab = Cluster()
    home = lab.unit("m1")
    assert lab.ready("m1"), lab.log("m1")
    for version in ("idle:v1", "chat:v1"):
        assert lab.publish(version, {"weights": 1_000_000}).returncode == 0
        starts = lab.wait(lab.start(version))
        assert starts[0]["state"] == "running", starts
        lab.stop(starts)
    time.sleep(3)
    if not CONTROL:
        os.chown(copy := home / "store/copies/idle@v1", 0, 0)
        copy.chmod(0o700)
    lab.end("m1")
    lab.unit("m1")
    assert lab.connected("m1", 2, 30), lab.log("m1")
    time.sleep(8)
    (start,) = lab.wait(lab.start("chat:v1"), limit=40)
    print(lab.cli("status").stdout)
    copies = [each["version"] for each in lab.get("copies")["items"]]
    return start[
        "state"
    ] != "running", f"The machine lists {copies}. A start of the sound version is {told(start)}.".replace(
        lab.tmp, ""
    )


judge(main)
