"""An `anywhere` start that is `stopping` changes its machine, since its own site has yet to hear of the stop.

The control leaves out the cut between the sites.
"""

import os

from kit import CONTROL, Sites, judge, must, until


def main():
    lab = Sites(2, "--machines", 2)
    must(lab.save("s1", "m:1", os.urandom(1_000_000)))
    lab.ok("s0", "GET", "versions/m:1")
    must(lab.fault("kill", "origin"))  # This keeps the start queued, as a long fetch would.
    (start,) = lab.ok(
        "s0", "POST", "starts", {"version": "m:1", "replicas": 1, "anywhere": True, "regions": ["s1"]}
    )["items"]

    def now(site="s0"):
        return lab.ok(site, "GET", "starts/" + start["id"])

    machine = until(lambda: now()["machine"], 20)
    if not CONTROL:
        must(lab.fault("cut", "site:s1"))
    before = lab.ok("s0", "DELETE", "starts/" + start["id"])
    until(lambda: now()["state"] == "stopped", 2)
    must(lab.fault("kill", machine))
    until(lambda: now("s1")["machine"] not in (None, machine), 10)
    must(lab.fault("heal", "site:s1"))
    assert until(lambda: now()["state"] == "stopped", 60), now()
    places = [(each["machine"], each["attempt"]) for each in (before, now())]
    return (
        before["state"] != "queued" and places[0] != places[1],
        f"It was {before['state']} with the machine and attempt {places[0]}, and then stopped with {places[1]}.",
    )


judge(main)
