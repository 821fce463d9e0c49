"""In a takeover, a group that the backup lacks is stopped if its machines enrol again over `dead_after_s` apart."""

import time
from pathlib import Path

from kit import CONTROL, Site, judge


def main():
    old = Site()
    old.machines("m0", "m1")
    old.save("big:v1")
    backup = old.back_up()
    old.must("start", "big:v1", "--machines", 2, "--runtime", "web")
    backup = old.back_up() if CONTROL else backup
    (id,), before = old.live(), old.pids()
    assert len(before) == 2
    new = old.successor()
    (config := Path(new.dir, "c0/config.toml")).write_text("dead_after_s = 20\n" + config.read_text())
    new.restart("c0")
    new.all_vote()
    new.restore(backup, "--take-over")
    new.enrol_again("m0", old)
    time.sleep(30)
    new.enrol_again("m1", old)
    time.sleep(20)
    start, after = new.read("starts/" + id), old.pids()
    return (
        after != before,
        f"{len(before.keys() & after)} of the group's 2 servers outlasted the takeover. It is {start.get('state')}: {start.get('reason')}",
    )


judge(main)
