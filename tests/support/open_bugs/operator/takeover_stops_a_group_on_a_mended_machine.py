"""A machine that is dead in the backup has come back and runs a member of a group. A takeover stops that group."""

import time

from kit import CONTROL, Site, judge


def main():
    old = Site()
    old.machines("m0", "m1")
    old.save("big:v1")
    if not CONTROL:
        old.end("m1")
        old.must("declare-dead", "m1")
    backup = old.back_up()
    old.restart("m1")
    time.sleep(5)
    assert old.ready("m1")
    old.must("start", "big:v1", "--machines", 2, "--runtime", "web")
    (id,), before = old.live(), old.pids()
    assert len(before) == 2
    new = old.successor()
    new.restore(backup, "--take-over")
    for name in ("m0", "m1"):
        new.enrol_again(name, old)
    time.sleep(20)
    start, after = new.read("starts/" + id), old.pids()
    return (
        after != before,
        f"{len(before.keys() & after)} of the group's 2 servers outlasted the takeover. It is {start.get('state')}: {start.get('reason')}",
    )


judge(main)
