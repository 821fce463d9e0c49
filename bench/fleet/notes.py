"""What a host's processes write down in its folder of logs, for the report and for each other."""

import os
import time
from contextlib import suppress
from pathlib import Path

import msgspec
import psutil


class Notes:
    """A file of JSON lines for each kind. Many processes may add to one."""

    def __init__(self, logs: Path) -> None:
        self._logs, self._files = logs, dict[str, int]()

    def add(self, kind: str, **fields: object) -> None:
        if kind not in self._files:
            self._files[kind] = os.open(
                self._logs / f"{kind}.log", os.O_WRONLY | os.O_APPEND | os.O_CREAT, 0o644
            )
        os.write(self._files[kind], msgspec.json.encode({"at": round(time.time(), 3), **fields}) + b"\n")


def note_process(logs: Path, name: str, pid: int) -> None:
    (logs / f"{name}.pid").write_text(f"{pid} {psutil.Process(pid).create_time()}")


def process_of(logs: Path, name: str) -> psutil.Process | None:
    """None if it has ended."""
    with suppress(OSError, ValueError, psutil.Error):
        pid, born = (logs / f"{name}.pid").read_text().split()
        found = psutil.Process(int(pid))
        if abs(found.create_time() - float(born)) < 2 and found.status() != psutil.STATUS_ZOMBIE:
            return found
    return None


def sleep_until(at: float) -> None:
    time.sleep(max(0, at - time.time()))
