"""The record of a run: JSON lines in one folder, written by clients, servers and the faults."""

import json
import time
from pathlib import Path
from typing import Any

Entry = dict[str, Any]


class Recorder:
    def __init__(self, path: Path) -> None:
        self._file = path.open("a", buffering=1)

    def note(self, kind: str, **facts: Any) -> None:
        self._file.write(json.dumps({"kind": kind, "at": time.time(), **facts}) + "\n")


def read_record(folder: Path) -> list[Entry]:
    """Every entry in or below `folder`, in the order of writing."""
    entries: list[Entry] = []
    for path in folder.rglob("*.jsonl"):
        with path.open() as lines:
            entries.extend(map(json.loads, lines))
    return sorted(entries, key=lambda entry: entry["at"])
