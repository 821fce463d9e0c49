"""The record of a run: JSON lines in one folder, written by clients, servers and the faults."""

import json
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

Entry = dict[str, Any]


class Recorder:
    def __init__(self, path: Path, now: Callable[[], float] = time.time) -> None:
        self.folder = path.parent
        self._now = now
        self._file = path.open("a", buffering=1)

    def note(self, kind: str, **facts: Any) -> None:
        self._file.write(json.dumps({"kind": kind, "at": self._now(), **facts}) + "\n")

    @contextmanager
    def fault(self, action: str, *nodes: str, **details: object) -> Iterator[Entry]:
        """The beginning is noted too, because a power loss may end the writer first.

        The caller may add facts, such as the times `in_effect` and `mending`, between which it surely held.
        """
        facts = {"action": action, "nodes": nodes, "began": self._now(), **details}
        self.note("fault_began", **facts)
        try:
            yield facts
        finally:
            self.note("fault", **facts)


def steady_clock(folder: Path) -> Callable[[], float]:
    """Unix time that ignores jumps after this boot's first call. server.py reads the same file."""
    anchor = folder / f"booted-{Path('/proc/sys/kernel/random/boot_id').read_text().strip()}"
    if not anchor.exists():
        anchor.write_text(str(time.time() - time.monotonic()))
    booted_at = float(anchor.read_text())
    return lambda: booted_at + time.monotonic()


def read_record(folder: Path) -> list[Entry]:
    """Every entry in or below `folder`, in the order of writing."""
    entries: list[Entry] = []
    for path in folder.rglob("*.jsonl"):
        with path.open() as lines:
            entries.extend(map(json.loads, lines))
    return sorted(entries, key=lambda entry: entry["at"])
