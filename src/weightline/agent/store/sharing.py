"""A cap that follows what other programs keep on the store's file system."""

import logging
import shutil
import stat
import time
from collections import deque
from contextlib import suppress
from pathlib import Path

from weightline.agent import trees
from weightline.records.units import format_bytes

log = logging.getLogger(__name__)

MEASURE_EVERY_S = 5.0
MEASUREMENTS_KEPT = 3
"""Until their blocks are freed, evicted files look like other programs' files.

So the cap follows several measurements, and not the last alone.
"""
STEP = 0.01
"""The least change of the cap, as a share of the file system. Each change is a write to the catalog."""
LEAST_BYTES = 16 * 1024 * 1024


class SharedCap:
    """Keeps the file system within `fill` of its size, as a Kubernetes node must to avoid disk pressure."""

    def __init__(self, root: Path, wanted_bytes: int, fill: float) -> None:
        self._root = root
        self._wanted_bytes = wanted_bytes
        self._fill = fill
        self._recent = deque([self._measure()], MEASUREMENTS_KEPT)
        self._measured_at = time.monotonic()
        self._set(self._recent[0])

    def moved(self) -> bool:
        if time.monotonic() < self._measured_at + MEASURE_EVERY_S:
            return False
        self._measured_at = time.monotonic()
        with suppress(OSError):
            self._recent.append(self._measure())
            # The nearest value that all recent measurements agree on.
            agreed = min(max(self.bytes, min(self._recent)), max(self._recent))
            step = STEP * shutil.disk_usage(self._root).total
            if agreed != self.bytes and (agreed == self._wanted_bytes or abs(agreed - self.bytes) >= step):
                self._set(agreed)
                return True
        return False

    def _set(self, cap_bytes: int) -> None:
        self.bytes = cap_bytes
        if cap_bytes < self._wanted_bytes:
            size, percent = format_bytes(cap_bytes), 100 * self._fill
            log.info("the store may hold %s, so that its disk stays at most %.0f%% full", size, percent)

    def _measure(self) -> int:
        usage = shutil.disk_usage(self._root)
        others_bytes = max(0, usage.total - usage.free - _bytes_under(self._root))
        return min(self._wanted_bytes, max(LEAST_BYTES, int(self._fill * usage.total) - others_bytes))


def _bytes_under(folder: Path) -> int:
    found = (status for _, status in trees.walk(str(folder), excused=lambda *_: True))
    return sum(
        {each.st_ino: 512 * each.st_blocks for each in found if not stat.S_ISDIR(each.st_mode)}.values()
    )
