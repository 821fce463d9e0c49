"""A spot machine has the only copies of two versions, and the origin has lost one. The notice is long enough to copy either, but not both."""

import random
import sys
import time

import kit


def script():
    lab = kit.Lab("--machines", 4 if "--wide" in sys.argv else 2, "--link", "2MB/s")
    lab.must("POST", "fleet/cordon", {"machines": ["m1", "m2", "m3"] if "--wide" in sys.argv else ["m1"]})
    lab.publish("chat:1", {"w": (data := random.randbytes(34 * kit.MB))})
    lab.publish("code:1", {"w": random.randbytes(33 * kit.MB)})
    lab.publish(
        "other:1", {f"f{n}": random.randbytes(100) for n in range(600)}
    )  # So the audit's round is long, as at a real origin.
    lab.use("chat:1", machine="m0")
    if not kit.CONTROL:
        lab.use("code:1", machine="m0")
    lab.must("POST", "fleet/cordon", {"machines": ["m0"]})
    lab.lose(data)
    lab.must("POST", "fleet/drain", {"machines": ["m0"], "within_s": 28})
    began, seen = time.time(), {}
    while time.time() < began + 28:
        facts = {v + " is on m1": "m1" in lab.copies(v) for v in ("chat:1", "code:1")}
        facts["the loss is known"] = lab.get("versions/chat:1")["origin_broken"]
        seen = {what: round(time.time() - began) for what, holds in facts.items() if holds} | seen
        time.sleep(0.3)
    lab.fault("kill", "m0")
    time.sleep(2)
    places = [each for each in lab.places(data) if each != "m0"]
    return (
        not places,
        f"a copy takes 17 s and the notice was 28 s; seconds after it: {seen}; m0 has gone, and chat:1 is on {places}",
    )


kit.main(script)
