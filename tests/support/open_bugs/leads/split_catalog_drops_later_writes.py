"""`accept-loss` names two controllers that are only cut off. They go on acknowledging writes, which vanish when the cut heals."""

import json
import time
from pathlib import Path

from kit import CONTROL, Lab, judge, until


def main():
    lab = Lab("--machines", 2, "--controllers", 3)
    lab.save("chat:v1"), lab.save("chat:v2")
    lab.scale("chat", "--version", "chat:v1", "--replicas", 2, "--drain-seconds", 0)
    for side, addresses in {"alone": lab.c["api"][:1], "majority": lab.c["api"][1:]}.items():
        Path(lab.dir, side + ".json").write_text(json.dumps(lab.c | {"api": addresses}))
    lab.do("cut", "c0")
    time.sleep(10)
    # The lab's cut spares clients. The pause puts the operator on the side of c0 too.
    lab.do("pause", "c1", "c2")
    if (
        not CONTROL
        and lab.show("catalog", "accept-loss", "c1", "c2", "--cluster", lab.dir + "/alone.json").returncode
    ):
        return False, "`accept-loss` was refused."
    lab.do("resume", "c1", "c2")
    for args in (("cordon", "m1"), ("scale", "chat", "--version", "chat:v2", "--wait")):
        if not until(lambda: lab.show(*args, "--cluster", lab.dir + "/majority.json").returncode == 0, 30):
            assert not CONTROL
            return False, "The controllers that were left out acknowledge no write."
    lab.do("heal", "c0")
    assert until(
        lambda: [each["state"] for each in lab.read("catalog").get("replicas", [])] == ["voting"] * 3, 90
    )
    time.sleep(20)
    version, state, notices = (
        lab.read("deployments/chat")["version"],
        lab.read("machines/m1")["state"],
        lab.read("status").get("notices"),
    )
    return (
        (version, state) != ("chat:v2", "cordoned"),
        f"A cordon and the release chat:v2 were acknowledged. After the heal the machine is {state}, the release is {version}, and the notices are {notices}.",
    )


judge(main)
