"""With every controller well, `retire` gets `catalog_unavailable` for as long as the origin is paused. The control pauses nothing."""

import time

from kit import CONTROL, Servers, judge, must


def main():
    lab = Servers()
    lab.save("model:v1")
    time.sleep(3)
    if not CONTROL:
        must(lab.fault("pause", "origin"))
    began = time.time()
    while (answer := lab.api("POST", "versions/model:v1/retire"))[0] == 503 and time.time() < began + 20:
        time.sleep(0.5)
    assert answer[0] in (200, 503), answer
    reason = answer[1].get("reason") or {}
    return reason.get(
        "code"
    ) == "catalog_unavailable", f"After {time.time() - began:.0f} s, retire gets {answer[0]} {reason}"


judge(main)
