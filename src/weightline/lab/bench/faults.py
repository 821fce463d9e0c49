"""A workload's faults, done to a local cluster."""

import threading
from collections import Counter
from collections.abc import Callable, Mapping
from contextlib import suppress
from itertools import groupby

from weightline.client import Client
from weightline.lab.bench.origin_disk import OriginDisk
from weightline.lab.blueprint import Kind
from weightline.lab.cluster import Action, LocalCluster, select
from weightline.lab.disks import files_under, flip_byte
from weightline.lab.workloads.model import FaultEvent
from weightline.records.reasons import Code, WeightlineError

_UNDO: dict[Action, Action] = {"kill": "restart", "pause": "resume"}
_CUTS: dict[tuple[bool, bool], Action] = {
    (False, False): "heal",
    (True, False): "cut-in",
    (False, True): "cut-out",
    (True, True): "cut",
}
"""By whether what comes in is held, and what goes out."""


class Faults:
    """Begins and ends a workload's faults.

    They may overlap: a node is mended when the last fault of that kind on it ends.
    """

    def __init__(
        self, cluster: LocalCluster, clients: Mapping[str, Client], before_kill: Callable[[list[str]], None]
    ):
        self._cluster = cluster
        self._clients = clients
        """By site."""
        self._blueprint = cluster.layout.read_blueprint()
        self._before_kill = before_kill
        self._active: Counter[tuple[Action, str]] = Counter()
        self._lock = threading.RLock()

    def do(self, alike: list[FaultEvent], over: threading.Event) -> list[str]:
        """Returns the nodes that were hit, once the fault is undone. That is early if the run is `over`."""
        event = alike[0]
        targets = sorted({target for each in alike for target in self._targets(each, over)})
        names = [node.name for node in select(self._blueprint, targets)] if targets else []
        if not names:
            return []
        if event.kind == "corrupt":
            self._corrupt(names)
            return names
        action: Action = "kill" if event.kind == "wipe" or event.kills else event.kind
        # A site is cut off as a whole, but killed or paused node by node.
        hit = names if action in _UNDO else targets
        with self._lock:
            if action == "kill":
                self._before_kill(names)
            self._begin(action, hit)
            if event.kind == "wipe":
                for name in names:
                    self._cluster.wipe(name)
        over.wait(event.for_s)
        self._end(action, hit)
        return names

    def _begin(self, action: Action, names: list[str]) -> None:
        with self._lock:
            self._active.update((action, name) for name in names)
            if action in _UNDO:
                self._cluster.fault(action, *names)
            else:
                self._set_cuts(names)

    def _end(self, action: Action, names: list[str]) -> None:
        with self._lock:
            self._active.subtract((action, name) for name in names)
            if action not in _UNDO:
                self._set_cuts(names)
            elif mended := [name for name in names if not self._active[action, name]]:
                self._cluster.fault(_UNDO[action], *mended)

    def _set_cuts(self, targets: list[str]) -> None:
        def cut_of(target: str) -> Action:
            both, inward, outward = (self._active[cut, target] for cut in ("cut", "cut-in", "cut-out"))
            return _CUTS[both + inward > 0, both + outward > 0]

        for action, alike in groupby(sorted(targets, key=cut_of), cut_of):
            self._cluster.fault(action, *alike)

    def _targets(self, event: FaultEvent, over: threading.Event) -> list[str]:
        """A rack or a controller is that of the event's site."""
        site = event.site or next(iter(self._clients))
        place = site or self._blueprint.options.site_names[0]
        match event.target.split(":"):
            case ["machine", index]:
                return [f"m{int(index)}"]
            case ["rack", index]:
                return [
                    n.name for n in self._blueprint.in_site(place, Kind.AGENT) if n.rack == f"r{int(index)}"
                ]
            case ["catalog", "leader"]:
                return _leader(self._clients[site], over)
            case ["catalog", index]:
                return [self._blueprint.in_site(place, Kind.CONTROLLER)[int(index)].name]
        return [event.target]

    def _corrupt(self, names: list[str]) -> None:
        for store in (node.name for node in self._blueprint.of(Kind.ORIGIN) if node.name in names):
            for path in OriginDisk(self._cluster.layout.disk(store)).weights():
                flip_byte(path)
        if machines := [node for node in self._blueprint.of(Kind.AGENT) if node.name in names]:
            # Frozen, so that no copy is pinned between our look and our write.
            self._begin("pause", [node.name for node in machines])
            try:
                for node in machines:
                    _corrupt_unpinned(self._clients.get(node.site or "") or self._clients[""], node.name)
            except WeightlineError as error:
                # With no catalog there is no telling which copies are pinned.
                if error.reason.code is not Code.CATALOG_UNAVAILABLE:
                    raise
            finally:
                self._end("pause", [node.name for node in machines])


def _leader(client: Client, over: threading.Event) -> list[str]:
    while True:
        with suppress(WeightlineError):
            if leader := client.cluster().leader:
                return [leader]
        if over.wait(0.05):
            return []


def _corrupt_unpinned(client: Client, machine: str) -> None:
    # A queued start may hold a pin that has not been reported yet.
    in_use = {start.version for start in client.starts(machine=machine, state="live")}
    spared: set[int] = set()
    files: dict[int, str] = {}
    for copy in client.copies(machine=machine):
        found = {status.st_ino: path for path, status in files_under(copy.path) if status.st_size}
        files.update(found)
        if copy.pins or copy.version in in_use:
            spared.update(found)
    for inode in files.keys() - spared:
        flip_byte(files[inode])
