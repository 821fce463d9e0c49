"""The thread of a keeper that looks after a running server's root. It may wait for a disk."""

import time

from weightline.agent.launcher import view

_LOOK_EVERY_S = 1.0


def keep_up(files: dict[str, bool]) -> None:
    """Follows the files that the machine replaces."""
    while True:
        time.sleep(_LOOK_EVERY_S)
        view.show_again(files)
