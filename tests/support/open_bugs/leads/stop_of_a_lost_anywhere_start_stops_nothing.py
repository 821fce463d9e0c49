"""A site is removed and joins again. A stop of its `--anywhere` starts, at the site that was asked, succeeds and stops nothing."""

import time

from kit import CONTROL, Fleet, judge, said, until


def main():
    with Fleet(2) as lab:
        lab.publish("s0", "m:v1")
        lab.ok("s0", "cordon", "m0")
        _status, reply = lab.http(
            "s0", "POST", "/v1/starts", {"version": "m:v1", "replicas": 2, "anywhere": True}
        )
        ids = [each["id"] for each in reply["items"]]

        def states(site):
            return [lab.http(site, "GET", "/v1/starts/" + id)[1].get("state") for id in ids]

        assert until(lambda: states("s1") == states("s0") == ["running"] * 2, 40)
        if not CONTROL:
            lab.remove("s0", "s1")
            lab.join("s0", "s1")
            time.sleep(8)
        stop = lab.w("s0", "stop", *ids, "--wait")
        print(said(stop))
        until(lambda: "running" not in states("s1"), 30)
        print(lab.w("s0", "starts", "--site", "all").stdout)
        return (
            stop.returncode == 0 and "running" in states("s1"),
            f"`stop --wait` at s0 exited {stop.returncode}. 30 s later at most, s0 shows {states('s0')}, and s1 shows {states('s1')}.",
        )


judge(main)
