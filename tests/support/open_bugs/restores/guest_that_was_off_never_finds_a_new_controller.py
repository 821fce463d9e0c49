"""A guest that only dials out is off while the trusted site's controller moves to another host."""

import json
import shutil
import time
from pathlib import Path
from kit import CONTROL, Site, judge, until


def main():
    paris, guest = Site("--site", "paris"), Site("--guest")
    invitation = paris.must("site", "invite", "rented", "--guest").strip()
    guest.must("site", "join", invitation, "--dial-out")
    assert paris.reaches_all()
    if not CONTROL:
        guest.end("c0")
    paris.show("catalog", "replace", "c0", paris.host + ":21050", "--dir", paris.dir)
    for file in ("tokens.toml", "origin-read.token", "origin-write.token"):
        shutil.copy(f"{paris.dir}/c0/{file}", paris.dir + "/c1")
    paris.restart("c1")
    paris.c = json.loads(Path(paris.dir, "cluster.json").read_text())
    assert until(
        lambda: (
            [(each["name"], each["state"]) for each in paris.read("catalog").get("replicas", ())]
            == [("c1", "voting")]
        ),
        90,
    )
    paris.end("c0")
    guest.restart("c0")
    time.sleep(5)
    back = until(lambda: [each["state"] for each in guest.items("sites")] == ["reachable"] * 2, 30)
    if not back:
        guest.show("status")
        paris.show("status")
        paris.show("site", "invite", "rented", "--guest")
    return (
        not back,
        f"35 s after its return, the guest has {[(each['name'], each['state']) for each in guest.items('sites')]}",
    )


judge(main)
