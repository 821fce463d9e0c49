"""Starting nodes and waiting for them, with the cause at hand when one fails."""

import os
import signal
import subprocess
import time
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from itertools import islice
from typing import NamedTuple

import msgspec

from weightline.lab.addresses import is_listening
from weightline.lab.blueprint import Blueprint, Kind, Layout, Node
from weightline.lab.processes import NodeProcesses
from weightline.records.reasons import Code, WeightlineError

_POLL_S = 0.02
_SPAWNERS = 4
_PATIENCE_S = 90.0
"""How long a wait may go without any progress."""
_LOG_TAIL_BYTES = 8192


class _Started(NamedTuple):
    address: str
    child: subprocess.Popen[bytes]


class Launch:
    """The nodes that one command has started."""

    def __init__(self, layout: Layout, blueprint: Blueprint, processes: NodeProcesses) -> None:
        self._layout = layout
        self._processes = processes
        self._switch_address = blueprint.of(Kind.CONTROLLER)[-1].addresses["switch"]
        self._started: dict[str, _Started] = {}
        self._booting: list[str] = []
        self.dispensable: set[str] = set()
        """Nodes whose exit is no failure. They are no longer waited for."""

    def start(self, nodes: Iterable[Node]) -> None:
        """Boots only a few for each core at a time, since a thousand at once would starve the catalog."""
        cores, left = len(os.sched_getaffinity(0)), iter(nodes)
        # Most of a spawn is waiting for the child's exec.
        with ThreadPoolExecutor(_SPAWNERS) as pool:
            while batch := list(islice(left, cores)):
                self.wait_for("to listen", lambda: self._still_booting()[cores:])
                for node, started in zip(batch, pool.map(self._spawn, batch), strict=True):
                    self._started[node.name] = started
                    self._booting.append(node.name)

    def wait_until_listening(self) -> None:
        self.wait_for("to listen", self._still_booting)

    def wait_for(self, what: str, missing: Callable[[], list[str]], poll_s: float = _POLL_S) -> None:
        """`missing` names the nodes that are not there yet."""
        fewest, deadline = None, 0.0
        while names := [name for name in missing() if not self._has_bowed_out(name)]:
            self._check_exits()
            if fewest is None or len(names) < fewest:
                fewest, deadline = len(names), time.monotonic() + _PATIENCE_S
            if time.monotonic() > deadline:
                others = f" and {len(names) - 1} more" if names[1:] else ""
                raise WeightlineError(
                    Code.STALLED,
                    f"waited {_PATIENCE_S:.0f} s for {names[0]}{others} {what}: {self._last_words(names[0])}",
                )
            time.sleep(poll_s)

    def _spawn(self, node: Node) -> _Started:
        if node.role is not Kind.SWITCH:
            self._layout.disk(node.name).mkdir(parents=True, exist_ok=True)
        address = node.addresses.get("http") or node.addresses.get("carrier") or self._switch_address
        return _Started(address, self._processes.spawn(node))

    def _has_bowed_out(self, name: str) -> bool:
        return name in self.dispensable and name in self._started and bool(self._started[name].child.poll())

    def _still_booting(self) -> list[str]:
        self._booting = [name for name in self._booting if not self._has_booted(name)]
        return self._booting

    def _has_booted(self, name: str) -> bool:
        address, child = self._started[name]
        # Another `fault` call may have killed or paused it already.
        gone = child.poll() == -signal.SIGKILL or self._has_bowed_out(name)
        return gone or is_listening(address) or self._processes.is_paused(name)

    def _check_exits(self) -> None:
        for name, (_, child) in self._started.items():
            if child.poll() not in (None, -signal.SIGKILL) and name not in self.dispensable:
                raise WeightlineError(
                    Code.BAD_CONFIG, f"{name} exited with status {child.returncode}: {self._last_words(name)}"
                )

    def _last_words(self, name: str) -> str:
        path = self._layout.log(name)
        with open(path, "rb") as log:
            log.seek(max(0, path.stat().st_size - _LOG_TAIL_BYTES))
            line = log.read().decode(errors="replace").strip().rpartition("\n")[2]
        try:
            entry = msgspec.json.decode(line, type=dict[str, object])
        except msgspec.DecodeError:
            entry = {"message": line or "it logged nothing"}
        words = str(entry.get("exception") or entry.get("message")).strip().rpartition("\n")[2]
        return f"{words} (see {path})"
