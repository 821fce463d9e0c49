"""The asked site's events of an `anywhere` start skip states that the start's own site has sent.

The control's starts run in the site that is asked.
"""

import json
import os
import threading
import time
import urllib.request
from collections import defaultdict
from contextlib import suppress
from pathlib import Path

from kit import CONTROL, Sites, judge, must, until


def follow(lab, site):
    cluster, states = json.loads(Path(lab.files[site]).read_text()), defaultdict(set)
    request = urllib.request.Request(
        cluster["api"][0] + "/v1/events", headers={"Authorization": "Bearer " + cluster["token"]}
    )
    stream = urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request)

    def read():
        with suppress(Exception):
            for line in stream:
                if line.startswith(b"data:") and "state" in (start := json.loads(line[5:])):
                    states[start["id"]].add(start["state"])

    threading.Thread(target=read, daemon=True).start()
    return states


def main():
    lab, site, ids = Sites(2, "--machines", 1, "--round-trip", "200ms"), "s0" if CONTROL else "s1", []
    must(lab.save(site, "m:1", os.urandom(100_000)))
    asked, own = follow(lab, "s0"), follow(lab, site)
    for _ in range(8):
        (start,) = lab.ok(
            "s0", "POST", "starts", {"version": "m:1", "replicas": 1, "anywhere": True, "regions": [site]}
        )["items"]
        assert until(lambda: "running" in asked[start["id"]], 30)
        ids.append(start["id"])
    time.sleep(2)
    missed = [own[id] - asked[id] for id in ids if own[id] - asked[id]]
    return (
        missed,
        f"The asked site's stream skipped {sorted(set().union(*missed))} for {len(missed)} of 8 starts.",
    )


judge(main)
