"""Purged versions stay on a disk, and in the list of copies, beside a later version that lives in memory."""

import os

import kit


def script():
    lab = kit.Lab("--machines", 1, "--controllers", 1)
    data = lab.publish("policy:0")
    lab.cli(
        "scale",
        "chat",
        "--version",
        "policy:0",
        "--replicas",
        1,
        "--runtime",
        "one",
        "--drain-seconds",
        0,
        "--max-unavailable",
        1,
        "--wait",
    )
    for tag in (1, 2, 3):
        data = lab.publish(
            f"policy:{tag}",
            "--base",
            f"policy:{tag - 1}",
            *["--in-memory"] * (tag == 3 and not kit.CONTROL),
            data=kit.nudged(data),
        )
        lab.cli("scale", "chat", "--version", f"policy:{tag}", "--reload", "--wait")
    for tag in (0, 1, 2):
        lab.must("POST", f"versions/policy:{tag}/retire?force=true")
        kit.until(lambda: lab.call("POST", f"versions/policy:{tag}/purge")[0] == 200)

    def left():
        return sorted({"policy@0", "policy@1", "policy@2"} & set(os.listdir(lab.dir + "/disks/m0/copies")))

    kit.until(lambda: not left(), 45, must=False)
    return (
        bool(left()),
        f"45 s after the purges the disk has {left()} (the base of policy:3 is policy:2); listed: {[(c['version'], c['custody']) for c in lab.get('copies')]}",
    )


kit.main(script)
