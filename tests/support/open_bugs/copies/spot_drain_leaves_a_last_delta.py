"""The origin's disk has died. A spot machine has a version as a base and a delta, and gets its notice beside an empty machine."""

import time

import kit


def script():
    lab = kit.Lab("--machines", 2, "--memory", "50MB", "--disk", "200MB")
    lab.must("POST", "fleet/cordon", {"machines": ["m1"]})
    file, delta = lab.publish_family(not kit.CONTROL)
    for name in ("policy:2", "policy:3", "policy:4"):
        lab.use(name)
    lab.fault("kill", "origin")
    lab.lose(file), lab.lose(delta)
    before = lab.places(file), lab.places(delta)
    assert "m0" in before[0] + before[1]
    lab.must("POST", "fleet/uncordon", {"machines": ["m1"]})
    lab.must("POST", "fleet/drain", {"machines": ["m0"], "within_s": 40})
    kit.until(lambda: "m1" in lab.copies("policy:2"), 40, must=False)
    got = sorted(each["version"] for each in lab.get("copies") if each["machine"] == "m1")
    lab.fault("kill", "m0")
    lab.fault("restart", "origin")
    lab.cli("declare-dead", "m0")
    start = lab.attempt("policy:2", 20)
    return (
        start["state"] != "running",
        f"the file and the delta of policy:2 were on {before}; in 40 s m1 got {got}; a start is now {kit.why(start)}",
    )


kit.main(script)
