"""After a power cut, the API shows a start whose server is long gone as `running` with no reason, which tells a router to use it."""

import threading
import time

import kit


def script():
    lab = kit.Lab("--machines", 1, "--controllers", 1)
    lab.publish("chat:v1")
    lab.cli("scale", "chat", "--version", "chat:v1", "--replicas", 1, "--runtime", "one", "--wait")
    (old,) = lab.get("endpoints")
    lab.fault("kill", *[] if kit.CONTROL else ["c0"], "m0")
    time.sleep(12)
    assert not kit.ask(old["endpoint"])
    if not kit.CONTROL:
        threading.Thread(target=lab.fault, args=("restart", "c0")).start()  # The machine stays off.
    kit.until(lambda: lab.call("GET", "starts/" + old["id"])[0] == 200)
    wrong, ends = [], time.time() + 15
    while time.time() < ends:
        status, start = lab.call("GET", "starts/" + old["id"])
        if status == 200 and start["state"] == "running" and not start["reason"]:
            wrong.append(time.time())
        time.sleep(0.05)
    return (
        bool(wrong),
        f"{len(wrong)} reads over {wrong[-1] - wrong[0] if wrong else 0:.1f} s showed the dead server as running with no reason",
    )


kit.main(script)
