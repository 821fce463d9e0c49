"""A team's start that an agent of 0.6.0 launched belongs to no team after a restore, even once that agent is upgraded."""

import json
import time
from pathlib import Path

from kit import CONTROL, NEW, Installed, judge, old_release, until, use


def main():
    use(old_release())
    cluster = Installed()
    cluster.machines("m0", hooks=False)
    cluster.save("base:v1")
    use(NEW)
    for node in ["c0", "origin"] + ["m0"] * CONTROL:
        cluster.restart(node)
    cluster.all_vote()
    assert until(lambda: cluster.cli("team", "search", "--gpus", 2).returncode == 0, 30)
    token = json.loads(cluster.must("token", "scaler", "--role", "start", "--team", "search", "--json"))[
        "token"
    ]
    (own := Path(cluster.dir, "search.json")).write_text(json.dumps(cluster.c | {"token": token}))
    backup = cluster.back_up()
    assert cluster.ready("m0")
    start = "start", "base:v1", "--runtime", "web", "-n", 2, "--cluster", own
    cluster.must(*start)
    ids = [*cluster.live()]
    cluster.restart("m0")
    time.sleep(6)
    assert cluster.ready("m0")
    cluster.restore(backup)
    assert until(lambda: [*cluster.live()] == ids, 30)
    cluster.show(*start)
    servers, stop = len(cluster.pids()), cluster.show("stop", *ids, "--cluster", own)
    return (
        servers > 2 or stop.returncode != 0,
        f"With a quota of 2 the team runs {servers} servers. Its stop of the first two says: {stop.stderr.strip() or 'done'}",
    )


judge(main)
