"""The thread of a keeper that looks after a running server's root. It may wait for a disk."""

import os
import select
import time

from weightline.agent.launcher import view

_LOOK_EVERY_S = 1.0


def keep_up(covers: list[str], files: list[str]) -> None:
    """Follows the files that the machine replaces. It ends only by raising OSError."""
    events = select.poll()
    if covers:
        # The table changes when a cover is lost with its file.
        events.register(os.open("/proc/self/mountinfo", os.O_RDONLY), select.POLLPRI)
    look_at = time.monotonic() + _LOOK_EVERY_S
    while True:
        events.poll(1000 * _LOOK_EVERY_S)
        view.cover_again(covers)
        if time.monotonic() >= look_at:
            view.show_again(files)
            look_at = time.monotonic() + _LOOK_EVERY_S / 2
