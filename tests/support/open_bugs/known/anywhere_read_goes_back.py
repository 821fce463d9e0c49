"""A later read of an `anywhere` start shows an earlier state than an answer before it did. The control waits between the two."""

import os
import time

from kit import CONTROL, Sites, judge, must, until

ORDER = ["queued", "placed", "running", "stopping", "stopped"]


def main():
    lab, back = Sites(2, "--machines", 1, "--round-trip", "200ms"), []
    must(lab.save("s1", "m:1", os.urandom(100_000)))

    def compare(first, call):
        time.sleep(2 * CONTROL)
        later = lab.ok("s0", "GET", "starts/" + first["id"])
        if ORDER.index(later["state"]) < ORDER.index(first["state"]):
            back.append(f"{first['state']} by {call}, then {later['state']}")

    for _ in range(10):
        starts = lab.ok(
            "s0", "POST", "starts", {"version": "m:1", "replicas": 2, "anywhere": True, "regions": ["s1"]}
        )["items"]
        assert until(
            lambda: (
                (
                    view := lab.ok("s0", "GET", f"starts/{starts[0]['id']}?site=s1")
                    if lab.ok("s0", "GET", "starts/" + starts[0]["id"])["machine"]
                    else None
                )
                and view["state"] == "running"
                and not compare(view, "a read with site=s1")
            ),
            30,
        )
        assert until(
            lambda: all(lab.ok("s0", "GET", "starts/" + each["id"])["state"] == "running" for each in starts),
            30,
        )
        lab.ok("s1", "DELETE", "starts/" + starts[1]["id"])
        compare(lab.ok("s1", "DELETE", "starts/" + starts[0]["id"]), "a stop at its own site")
        assert until(lambda: not lab.ok("s0", "GET", "starts?state=live")["items"], 30)
    return back, f"{len(back)} of 20 later reads showed an earlier state: {sorted(set(back))}."


judge(main)
