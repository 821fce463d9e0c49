"""Room that the stand-in keeps from uploads, since a purge must write some records before it frees any."""

import os
import shutil
import tempfile
import threading
from contextlib import suppress
from pathlib import Path
from typing import IO

MOST_BYTES, MOST_SHARE = 16 * 1024 * 1024, 0.05


class Reserve:
    """A file with no name. Safe across threads."""

    _file: IO[bytes] | None = None

    def __init__(self, folder: Path) -> None:
        self._bytes = min(MOST_BYTES, int(shutil.disk_usage(folder).total * MOST_SHARE)) or MOST_BYTES
        self._folder, self._lock, self._is_held = folder, threading.Lock(), False
        with suppress(OSError):  # A disk that is full or read-only is still served.
            self.hold()

    def __del__(self) -> None:
        if self._file:
            self._file.close()

    def hold(self) -> None:
        """Raises OSError."""
        with self._lock:
            self._file = self._file or tempfile.TemporaryFile(dir=self._folder, buffering=0)  # noqa: SIM115
            try:
                if not self._is_held:
                    os.posix_fallocate(self._file.fileno(), 0, self._bytes)
            except OSError:
                self._file.truncate(0)
                raise
            self._is_held = True

    def release(self) -> None:
        with self._lock:
            if self._file:
                self._file.truncate(0)
            self._is_held = False
