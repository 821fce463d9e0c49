"""Starting a node, and finding everything that it started.

Each node gets its own value for the soft limit on file locks, which Linux has not enforced since 2.4.
Every descendant inherits that mark, whether it is orphaned, starts a session, clears its environment or
changes its user, and anyone can read it in /proc. So it does for us what a cgroup would, without root.
"""

import hashlib
import os
import re
import resource
import signal
import subprocess
import sys
import time
from collections.abc import Callable, Collection, Iterable
from contextlib import suppress
from typing import NamedTuple

from weightline.agent.launcher.processes import paused_by
from weightline.agent.store import mapper
from weightline.lab.blueprint import Blueprint, Kind, Layout, Node
from weightline.records.reasons import Code, WeightlineError

_RLIMIT_LOCKS = 10
_MARK = re.compile(rb"Max file locks +(\d+)")
_POLL_S = 0.005
_SIGNAL_TIMEOUT_S = 60.0


class Process(NamedTuple):
    """A process id with its start time, so that a later process with that id is not taken for it."""

    pid: int
    started: int
    """In clock ticks since boot. It tells this process from a later one with the same pid."""

    @classmethod
    def of(cls, pid: int) -> "Process | None":
        status = _status(pid)
        return cls(pid, status.started) if status else None

    @property
    def name(self) -> str:
        return os.fsdecode(_read_proc(self.pid, "comm")).strip()

    @property
    def alive(self) -> bool:
        status = _status(self.pid)
        return status is not None and status.started == self.started

    @property
    def active(self) -> bool:
        """Alive, and neither stopped nor asleep in the kernel, where a stop signal waits for it."""
        status = _status(self.pid)
        return status is not None and status.started == self.started and status.state not in b"TtD"

    def send(self, number: signal.Signals) -> None:
        if self.alive:
            with suppress(ProcessLookupError):
                os.kill(self.pid, number)


class NodeProcesses:
    """Starts one node, and signals it or all that it has started."""

    def __init__(self, layout: Layout, blueprint: Blueprint) -> None:
        self._layout = layout
        self._blueprint = blueprint
        self._baseline = blueprint.options.policy == "kubernetes"
        self._gpus = blueprint.options.gpus
        cluster = int.from_bytes(hashlib.blake2b(os.fsencode(layout.root), digest_size=5).digest())
        self._marks = {node.name: 1 << 60 | cluster << 20 | i for i, node in enumerate(blueprint.nodes)}

    def spawn(self, node: Node) -> subprocess.Popen[bytes]:
        layout, mark = self._layout, self._marks[node.name]

        def set_limits() -> None:
            resource.setrlimit(_RLIMIT_LOCKS, (mark, resource.RLIM_INFINITY))
            most_files = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
            resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))

        if "carrier" in node.addresses:
            command = ["weightline.lab.wan.carrier", str(layout.root), node.name]
        elif node.role is Kind.SWITCH:
            command = ["weightline.lab.cuts.etcd_forwarder", str(layout.root)]
        else:
            options = ["--baseline"] if node.role is Kind.CONTROLLER and self._baseline else []
            options += [f"--site={node.site}@{self._blueprint.carrier_of(node.site)}"] if node.site else []
            command = [
                "weightline.lab.node",
                *options,
                f"weightline.{node.role}",
                str(layout.config(node.name)),
            ]
        with open(layout.log(node.name), "ab") as log:
            child = subprocess.Popen(
                [sys.executable, "-m", *command],
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                cwd=layout.run,
                env=_environment(self._gpus),
                start_new_session=True,
                preexec_fn=set_limits,
            )
        if process := Process.of(child.pid):
            layout.pid(node.name).write_text(f"{process.pid} {process.started}\n")
        return child

    def own(self, name: str) -> Process | None:
        """The node's own process, if it is alive."""
        try:
            process = Process(*map(int, self._layout.pid(name).read_text().split()))
        except (FileNotFoundError, TypeError):
            return None
        # Start times repeat after a reboot; the mark does not.
        return process if process.alive and _mark(process.pid) == self._marks[name] else None

    def is_paused(self, name: str) -> bool:
        process = self.own(name)
        status = process and _status(process.pid)
        return status is not None and status.state == b"T"

    def find(self, names: Iterable[str]) -> dict[Process, str]:
        """Every live process of these nodes, with its node's name."""
        wanted = {self._marks[name]: name for name in names}
        found = {}
        for pid in map(int, filter(str.isdecimal, os.listdir("/proc"))):
            mark = _mark(pid)
            if mark in wanted and (process := Process.of(pid)) and _mark(pid) == mark:
                found[process] = wanted[mark]
        return found

    def kill(self, names: Collection[str]) -> None:
        self._signal_all(names, signal.SIGKILL, lambda process: process.alive)

    def pause(self, names: Collection[str]) -> None:
        """Freezes these nodes.

        An agent's mapper runs on, or its leases would hold up a write to the paused machine's disk.
        """
        self._signal_all(names, signal.SIGSTOP, lambda process: process.active, spared=mapper.PROCESS_NAME)

    def resume(self, names: Collection[str]) -> None:
        """A server that its keeper has paused stays so, as it would on a real machine."""
        found = self.find(names)
        held = {pid for process in found for pid in paused_by(process.pid)}
        for process in found:
            if process.pid not in held:
                process.send(signal.SIGCONT)

    def crash(self, names: Collection[str]) -> None:
        _signal(self._own_all(names), signal.SIGKILL, lambda process: process.alive)

    def terminate(self, names: Collection[str], grace_s: float) -> None:
        processes = self.find(names)
        for process in processes:
            process.send(signal.SIGTERM)
            process.send(signal.SIGCONT)
        _wait_while(processes, lambda process: process.alive, grace_s)
        self.kill(names)

    def _own_all(self, names: Iterable[str]) -> list[Process]:
        return [process for name in names if (process := self.own(name))]

    def _signal_all(
        self,
        names: Collection[str],
        number: signal.Signals,
        unaffected: Callable[[Process], bool],
        spared: str | None = None,
    ) -> None:
        # The nodes themselves need no search, so they are all hit at the same moment.
        batch = self._own_all(names)
        done: set[Process] = set()
        while True:
            _signal(batch, number, unaffected)
            done.update(batch)
            # Look again, for children that were born meanwhile.
            if not (batch := [p for p in self.find(names) if p not in done and p.name != spared]):
                return


def _environment(gpus: int) -> dict[str, str]:
    """A node's environment.

    A local machine has as many GPUs as it was given. Those beyond the visible ones are made up.
    """
    environment = dict(os.environ)
    if (visible := environment.get("CUDA_VISIBLE_DEVICES")) is not None:
        made_up = [f"none-{index}" for index in range(gpus)]
        environment["CUDA_VISIBLE_DEVICES"] = ",".join([f",{visible}".partition(",-")[0], *made_up])
    return environment


def _signal(
    processes: Collection[Process], number: signal.Signals, unaffected: Callable[[Process], bool]
) -> None:
    # Parents first, so that none sees what happens to its children.
    for process in sorted(processes, key=lambda process: (process.started, process.pid)):
        process.send(number)
    if left := _wait_while(processes, unaffected, _SIGNAL_TIMEOUT_S):
        raise WeightlineError(
            Code.STALLED, f"process {left[0].pid} has not obeyed {number.name} in {_SIGNAL_TIMEOUT_S:.0f} s"
        )


def _wait_while(
    processes: Iterable[Process], condition: Callable[[Process], bool], timeout_s: float
) -> list[Process]:
    deadline = time.monotonic() + timeout_s
    left = list(processes)
    while (left := list(filter(condition, left))) and time.monotonic() < deadline:
        time.sleep(_POLL_S)
    return left


class _Status(NamedTuple):
    state: bytes
    started: int


def _status(pid: int) -> _Status | None:
    fields = _read_proc(pid, "stat").rpartition(b")")[2].split()
    # A zombie has let go of its ports and locks only when its other threads have ended too.
    if not fields or (fields[0] in b"ZX" and int(fields[17]) <= 1):
        return None
    return _Status(fields[0], int(fields[19]))


def _mark(pid: int) -> int:
    match = _MARK.search(_read_proc(pid, "limits"))
    return int(match[1]) if match else 0


def _read_proc(pid: int, name: str) -> bytes:
    try:
        with open(f"/proc/{pid}/{name}", "rb", buffering=0) as file:
            return file.read(4096)
    except OSError:
        return b""
