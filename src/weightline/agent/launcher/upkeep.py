"""The thread of a keeper that looks after a running server's root. It may wait for a disk."""

import os
import stat
import time

from weightline.agent.launcher import mounting
from weightline.agent.launcher.machine_tree import MachineTree
from weightline.agent.launcher.mount_table import within
from weightline.agent.launcher.view import STAGE, SingleFiles

_LOOK_EVERY_S = 1.0
_ASIDE = f"{STAGE}/proc/version"
"""Where a file is made read-only first, since the server would not follow that change."""


def keep_up(single_files: SingleFiles) -> None:
    """A mount stays with its file, such as /etc/resolv.conf, which the machine may replace or delete."""
    files, links, barred = single_files
    while True:
        time.sleep(_LOOK_EVERY_S)
        files |= {link: True for link, real in links.items() if os.path.realpath(link) != real}
        for path, is_read_only in files.items():
            if _identity(path, follows_links=True) != _identity(STAGE + path, follows_links=False):
                try:
                    _show_again(path, is_read_only, barred)
                except OSError:
                    continue  # The next look tries again.


def _show_again(path: str, is_read_only: bool, barred: list[str]) -> None:
    """Only ever a single file. What a link leads to is read-only."""
    if os.path.realpath(folder := os.path.dirname(target := STAGE + path)) != folder:
        return
    if os.path.lexists(target) and not os.path.islink(target):
        mounting.detach(target)
    if os.path.lexists(target):
        os.unlink(target)
    (tree := MachineTree("")).opaque.clear()
    real, mode, links = tree.resolve(path)
    if links and any(within(step, place) for step in (real, *links) for place in barred):
        return
    if not mode or stat.S_ISDIR(mode) or (links and not stat.S_ISREG(mode)):
        return
    mounting.mount(real, _ASIDE, None, mounting.BIND)
    try:
        if is_read_only or links:
            mounting.make_read_only(_ASIDE)
        os.mknod(target)
        try:
            mounting.mount(_ASIDE, target, None, mounting.BIND)
        except OSError:
            os.unlink(target)
            raise
    finally:
        mounting.detach(_ASIDE)


def _identity(path: str, follows_links: bool) -> tuple[int, int] | None:
    try:
        status = os.stat(path, follow_symlinks=follows_links)
    except OSError:
        return None
    return status.st_dev, status.st_ino
