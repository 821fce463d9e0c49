"""`stop --wait`, and `start` in a script, print nothing while they wait, although the start has a reason."""

import time

from kit import CONTROL, Lab, finish, run, said


def main():
    with Lab("--machines", 2, "--controllers", 1) as lab:
        lab.publish("m:v1")
        lab.publish("m:v2")
        [first] = lab.json("start", "m:v1", "--machine", "m0")["items"]
        if not CONTROL:
            lab.fault("pause", "origin", "m0")
        commands = {
            "start": lab.begin("start", "m:v2", "--machine", "m1"),
            "stop --wait": lab.begin("stop", first["id"], "--wait"),
        }
        time.sleep(5 if CONTROL else 45)
        reasons = [str(each.reason.code) for each in lab.client().starts(state="live") if each.reason]
        results = {name: finish(child, 60 if CONTROL else 1) for name, child in commands.items()}
        is_silent = any(not (each.stdout or each.stderr) for each in results.values())
        return is_silent, f"the starts' reasons are {reasons}; " + "; ".join(
            f"`{name}` gave {said(each)!r}" for name, each in results.items()
        )


run(main)
