"""Notices the containers that the kubelet has created without being held.

It rewrites the Pod's `etc-hosts` for each one that has no `/etc/hosts` of its own. And for every one, it adds
a file for the termination message to a folder that is named after the container.
"""

import time
from contextlib import suppress
from math import inf
from pathlib import Path

import msgspec

CREATED_WITHIN_S = 5.0
"""How soon the container that was let go must be seen, to count as that one."""


class Sightings:
    """Compares time stamps with those at the last check, which `record` keeps for the next driver."""

    def __init__(self, hosts: Path, record: Path) -> None:
        self._hosts = hosts
        self._record = record
        self._checked: tuple[int, dict[str, int]] = (-1, {})
        self._expected_until = -inf
        with suppress(OSError, msgspec.DecodeError):
            self._checked = msgspec.json.decode(record.read_bytes(), type=tuple[int, dict[str, int]])

    def containers(self) -> dict[str, int]:
        return {folder.name: _stamp(folder) for folder in self._hosts.parent.glob("containers/*")}

    def pass_all(self, containers: dict[str, int], one_more: bool) -> None:
        """Counts these containers as checked, and perhaps one that the kubelet is about to create."""
        self._checked = _stamp(self._hosts), containers
        self._expected_until = time.monotonic() + CREATED_WITHIN_S if one_more else -inf
        with suppress(OSError):  # It costs the next driver a check.
            self._record.write_bytes(msgspec.json.encode(self._checked))

    def has_unchecked(self) -> bool:
        (hosts, before), containers = self._checked, self.containers()
        created = len(containers.items() - before.items())
        if _stamp(self._hosts) != hosts or created > (time.monotonic() < self._expected_until):
            return True
        if created:
            self.pass_all(containers, one_more=False)
        return False


def _stamp(path: Path) -> int:
    try:
        return path.stat().st_mtime_ns
    except OSError:
        return 0
