"""Where the time of a burst goes: each phase's tail, what the machines did meanwhile, and the last ones."""

import json
import os
import re
import threading
import time
from bisect import bisect_left
from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence
from contextlib import contextmanager, suppress
from datetime import datetime
from pathlib import Path
from statistics import fmean
from typing import NamedTuple

import psutil

from weightline.lab.bench.replicas import PlayedReplica
from weightline.lab.cluster import LocalCluster
from weightline.lab.workloads.model import Workload
from weightline.lab.workloads.summary import percentile

SAMPLE_EVERY_S = 0.5
PHASES = ("placed", "fetch began", "fetched", "launched", "ready")
_NODE = re.compile(r"weightline\.(agent|controller|origin)\b(?!\.)|/(etcd) |wan\.(carrier)")
_STEP = re.compile(r"(fetching|fetched|launched) .*?(\S+:\S+)")


class Sample(NamedTuple):
    at: float
    seconds: Counter[str]
    """Of processor time so far: by kind of node, and the host's `busy` and `stolen`."""


class Breakdown:
    """Samples the processors during a run, and reads the agents' logs after it."""

    def __init__(self, workload: Workload) -> None:
        self.lines: list[str] = []
        self._workload = workload
        self._samples: list[Sample] = []
        self._nodes: dict[int, tuple[psutil.Process, str] | None] = {}
        self._used: dict[int, tuple[str, float]] = {}

    @contextmanager
    def sampling(self) -> Iterator[None]:
        over = threading.Event()

        def sample() -> None:
            while not over.wait(SAMPLE_EVERY_S):
                self._samples.append(self._sample())

        (thread := threading.Thread(target=sample)).start()
        try:
            yield
        finally:
            over.set()
            thread.join()

    def _sample(self) -> Sample:
        for pid in psutil.pids():
            with suppress(psutil.Error):
                if pid not in self._nodes and time.time() - psutil.Process(pid).create_time() > 1:
                    process = psutil.Process(pid)
                    kind = _NODE.search(" ".join(process.cmdline()))
                    self._nodes[pid] = kind and (process, kind[kind.lastindex])
                if node := self._nodes.get(pid):
                    self._used[pid] = node[1], sum(node[0].cpu_times()[:2])
        host = psutil.cpu_times()
        seconds = Counter(busy=host.user + host.nice + host.system + host.softirq, stolen=host.steal)
        for kind, used in self._used.values():
            seconds[kind] += used
        return Sample(time.time(), seconds)

    def read(self, cluster: LocalCluster, replicas: Sequence[PlayedReplica]) -> None:
        """Only replicas of one machine that had to fetch are counted."""
        steps = {log.stem: steps_in(log) for log in cluster.layout.logs.glob("m*.log")}
        rows = []
        for replica in replicas:
            start = replica.settled
            logged = steps.get(start and start.machine, {}).get(replica.event.version, {})
            if (
                replica.wait_s is not None
                and replica.at_s >= self._workload.measure_from_s
                and len(logged) == 3
            ):
                asked_at = start.running_at - replica.wait_s
                times = (start.created_at, logged["fetching"], logged["fetched"], logged["launched"])
                rows.append((replica, asked_at, [*(at - asked_at for at in times), replica.wait_s]))
        if rows:
            rows.sort(key=lambda row: row[0].wait_s)
            self.lines = [*self._phases(rows), *self._machines(rows), *self._last(rows)]

    def _floor_s(self, replica: PlayedReplica) -> float:
        size = self._workload.models_by_name()[replica.event.version].bytes
        return size / self._workload.fleet.path_bytes_per_s(replica.site or None)

    def _phases(self, rows: list) -> Iterator[str]:
        yield f"{'seconds after the request':26}{'half':>7}{'90%':>7}{'last':>7}"
        for index, phase in enumerate(PHASES):
            times = [row[2][index] for row in rows]
            yield f"{phase:26}" + "".join(f"{percentile(times, share):7.2f}" for share in (0.5, 0.9, 1.0))

    def _machines(self, rows: list) -> Iterator[str]:
        early = rows[: max(1, round(0.9 * len(rows)))]
        before, fetch, check, server = (
            fmean(times[last] - (times[first] if first else 0) for *_, times in early)
            for first, last in ((0, 1), (1, 2), (2, 3), (3, 4))
        )
        floor_s = fmean(self._floor_s(replica) for replica, *_ in early)
        yield (
            f"first 90%, mean s: before the fetch {before:.2f}, bytes on the link {floor_s:.2f}, "
            f"link idle {fetch - floor_s:.2f}, disk and pin {check:.2f}, server {server:.2f}"
        )
        began, ended = min(row[1] for row in rows), max(asked_at + times[-1] for _, asked_at, times in early)
        first, last = (self._sample_at(at) for at in (began - SAMPLE_EVERY_S, ended))
        cores = {kind: used / (last.at - first.at) for kind, used in (last.seconds - first.seconds).items()}
        spent = ", ".join(f"{kind} {used:.1f}" for kind, used in cores.items())
        yield f"cores of {os.cpu_count()} meanwhile: {spent}"

    def _sample_at(self, at: float) -> Sample:
        return self._samples[min(bisect_left(self._samples, (at,)), len(self._samples) - 1)]

    def _last(self, rows: list) -> Iterator[str]:
        for replica, _, times in rows[-3:]:
            where = f"{replica.settled.machine}{' (moved)' * replica.moved}"
            yield f"last: {where}, floor {self._floor_s(replica):.1f}: " + " ".join(
                f"{at:.2f}" for at in times
            )


def steps_in(log: Path) -> dict[str, dict[str, float]]:
    """When the agent first began to fetch each version, had fetched it, and launched it."""
    steps: defaultdict[str, dict[str, float]] = defaultdict(dict)
    for line in log.read_text(errors="replace").splitlines():
        entry = json.loads(line) if line.startswith("{") and line.endswith("}") else {}
        if step := _STEP.match(entry.get("message", "")):
            steps[step[2]].setdefault(step[1], datetime.fromisoformat(entry["time"]).timestamp())
    return steps
