"""A workload's faults, done to a local cluster."""

import os
import threading
from collections import Counter
from collections.abc import Callable
from contextlib import suppress

from weightline.client import Client
from weightline.lab.blueprint import Kind
from weightline.lab.cluster import Action, LocalCluster
from weightline.lab.disks import files_under, flip_byte
from weightline.lab.workloads.model import FaultEvent
from weightline.records.reasons import Code, WeightlineError

_UNDO: dict[Action, Action] = {"kill": "restart", "pause": "resume", "cut": "heal"}


class Faults:
    """Begins and ends a workload's faults.

    They may overlap: a node is mended when the last fault of that kind on it ends.
    """

    def __init__(self, cluster: LocalCluster, client: Client, before_kill: Callable[[list[str]], None]):
        self._cluster = cluster
        self._client = client
        self._before_kill = before_kill
        self._active: Counter[tuple[Action, str]] = Counter()
        self._lock = threading.RLock()

    def do(self, alike: list[FaultEvent], over: threading.Event) -> None:
        """Returns when the fault has been undone, which is early if the run is `over`."""
        event = alike[0]
        names = sorted({name for each in alike for name in self._targets(each.target, over)})
        if not names:
            return
        if event.kind == "corrupt":
            self._corrupt(names)
            return
        action: Action = "kill" if event.kind == "wipe" else event.kind
        with self._lock:
            if action == "kill":
                self._before_kill(names)
            self._begin(action, names)
            if event.kind == "wipe":
                for name in names:
                    self._cluster.wipe(name)
        over.wait(event.for_s)
        self._end(action, names)

    def _begin(self, action: Action, names: list[str]) -> None:
        with self._lock:
            self._active.update((action, name) for name in names)
            self._cluster.fault(action, *names)

    def _end(self, action: Action, names: list[str]) -> None:
        with self._lock:
            self._active.subtract((action, name) for name in names)
            if mended := [name for name in names if not self._active[action, name]]:
                self._cluster.fault(_UNDO[action], *mended)

    def _targets(self, target: str, over: threading.Event) -> list[str]:
        match target.split(":"):
            case ["machine", index]:
                return [f"m{int(index)}"]
            case ["rack", index]:
                return [n.name for n in self._cluster.nodes(Kind.AGENT) if n.rack == f"r{int(index)}"]
            case ["catalog", "leader"]:
                return self._leader(over)
            case ["catalog", index]:
                return [f"c{int(index)}"]
        return [target]

    def _leader(self, over: threading.Event) -> list[str]:
        while True:
            with suppress(WeightlineError):
                if leader := self._client.cluster().leader:
                    return [leader]
            if over.wait(0.05):
                return []

    def _corrupt(self, names: list[str]) -> None:
        if "origin" in names:
            self._corrupt_origin()
        if machines := [node.name for node in self._cluster.nodes(Kind.AGENT) if node.name in names]:
            # Frozen, so that no copy is pinned between our look and our write.
            self._begin("pause", machines)
            try:
                for machine in machines:
                    self._corrupt_unpinned(machine)
            except WeightlineError as error:
                # With no catalog there is no telling which copies are pinned.
                if error.reason.code is not Code.CATALOG_UNAVAILABLE:
                    raise
            finally:
                self._end("pause", machines)

    def _corrupt_unpinned(self, machine: str) -> None:
        # A queued start may hold a pin that has not been reported yet.
        in_use = {start.version for start in self._client.starts(machine=machine, state="live")}
        spared: set[int] = set()
        files: dict[int, str] = {}
        for copy in self._client.copies(machine=machine):
            found = {status.st_ino: path for path, status in files_under(copy.path) if status.st_size}
            files.update(found)
            if copy.pins or copy.version in in_use:
                spared.update(found)
        for inode in files.keys() - spared:
            flip_byte(files[inode])

    def _corrupt_origin(self) -> None:
        hashes = {file.sha256 for version in self._client.versions() for file in version.files}
        for path, status in files_under(self._cluster.layout.disk("origin")):
            if os.path.basename(path) in hashes and status.st_size:
                flip_byte(path)
