"""A restore that comes while one member of a group is still in `on_load` stops the whole group."""

import time

from kit import CONTROL, Lab, ask, judge, until


def main():
    lab = Lab("--machines", 2, "--controllers", 1)
    lab.save("big:v1")
    lab.save("big:v2", files={"slow-1": b"25"})
    lab.scale(
        "big",
        "--version",
        "big:v1",
        "--replicas",
        0,
        "--machines",
        2,
        "--drain-seconds",
        0,
        "--max-unavailable",
        1,
    )
    backup = lab.back_up()
    lab.scale("big", "--replicas", 1)
    (group,), before = lab.live().values(), lab.pids()
    lab.must("scale", "big", "--version", "big:v2", "--reload", *["--wait"] * CONTROL)
    assert until(lambda: ask(group["endpoint"]).get("version") == "big:v2", 30)
    lab.restore(backup)
    time.sleep(40)
    start, after = lab.read("starts/" + group["id"]), lab.pids()
    seen = f"{len(before.keys() & after)} of the group's 2 servers outlasted the restore, and {len(lab.served('big'))} of 1 replicas serve."
    return not before.keys() <= after.keys(), f"{seen} It is {start.get('state')}: {start.get('reason')}"


judge(main)
