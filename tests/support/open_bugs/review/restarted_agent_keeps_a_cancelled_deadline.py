"""An agent that restarts stops its servers for a drain that was called off, although the catalog is well."""

import time

from kit import CONTROL, Lab, judge, until

WITHIN_S = 30


def main():
    lab = Lab("--machines", 1, "--controllers", 1)
    lab.save("base:v1", {"w.bin": 100_000})
    (replica,) = lab.deploy("chat", version="base:v1", replicas=1, drain_s=1)
    began = time.time()
    if not CONTROL:
        lab.must("POST", "fleet/drain", {"machines": ["m0"], "within_s": WITHIN_S})
    time.sleep(2)
    lab.do("crash", "m0")
    lab.must("POST", "fleet/uncordon", {"machines": ["m0"]})
    assert lab.read("machines/m0")["drain_by"] is None
    time.sleep(max(0, began + WITHIN_S + 2 - time.time()))
    assert lab.read("starts/" + replica["id"])["state"] == "running", "the replica ended before the restart"
    lab.do("restart", "m0")
    assert until(lambda: lab.read("machines/m0").get("state") != "silent", 30)
    time.sleep(6)
    start = lab.read("starts/" + replica["id"])
    why = (start["reason"] or {}).get("message", "no reason")
    return start[
        "state"
    ] != "running", f"After the uncordon and the agent's restart, the replica is {start['state']} ({why})."


judge(main)
