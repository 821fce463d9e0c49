"""Whether a learner that does not answer yet is getting anywhere."""

from contextlib import suppress
from pathlib import Path

import psutil

STALLED_S = 10.0
STALLED_BEFORE_LOG_S = 30.0
"""Before etcd begins its log it asks every member for its version, and waits up to 20 s for one."""


class CopyProgress:
    """A learner makes progress while its files change, or while etcd works on them."""

    def __init__(self, copy: Path) -> None:
        self._copy = copy
        self._mark: object = None
        self._marked_s = 0.0

    def is_stalled(self, pid: int, waited_s: float) -> bool:
        """`waited_s` is how long etcd has not answered. It blocks."""
        with suppress(OSError, psutil.Error):
            files = {path: path.stat().st_mtime_ns for path in self._copy.glob("member/*/*")}
            mark = files, int(sum(psutil.Process(pid).cpu_times()[:2]))
            if mark != self._mark or waited_s < self._marked_s:
                self._mark, self._marked_s = mark, waited_s
            has_log = any(path.suffix == ".wal" for path in files)
            return waited_s - self._marked_s > (STALLED_S if has_log else STALLED_BEFORE_LOG_S)
        return False
