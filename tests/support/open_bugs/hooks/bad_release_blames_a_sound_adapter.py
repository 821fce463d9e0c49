"""A release crashes on each request for a trusted adapter, and is rolled out all the same. The control's release is sound."""

import time

from kit import CONTROL, LIVE, Servers, ask, judge, must


def main():
    lab = Servers(LIVE, machines=3)
    lab.save("model:v1", "model:v2", "lora:a")
    lab.deploy("model:v1", "live", "--drain-seconds", 0)
    must(lab.cli("attach", "chat", "sql=lora:a", "--wait"))
    time.sleep(33)  # It is trusted now.
    must(lab.cli("scale", "chat", "--version", "model:v2"))
    began, reasons = time.time(), set()
    while time.time() < began + 200 and any(each["version"] == "model:v1" for each in lab.endpoints()):
        for each in lab.endpoints("&attached=sql"):
            ask(each["endpoint"], "/exit/139" if each["version"] == "model:v2" and not CONTROL else "/")
        reasons.add((lab.get("deployments/chat")["reason"] or {}).get("code"))
        time.sleep(0.3)
    crashes = len(lab.get("starts?state=failed&limit=1000")["items"])
    is_gone = all(each["version"] != "model:v1" for each in lab.endpoints())
    return is_gone and crashes >= 3, (
        f"After {time.time() - began:.0f} s and {crashes} crashes of model:v2, model:v1 {'is stopped' if is_gone else 'serves on'}, "
        f"{len(lab.endpoints('&attached=sql'))} replicas have the adapter, and the roll was {'' if 'bad_release' in reasons else 'never '}halted."
    )


judge(main)
