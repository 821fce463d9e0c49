"""Start requests sent on schedule through the Python client, from several processes."""

import multiprocessing
import time
from collections import deque
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from dataclasses import dataclass, field
from datetime import UTC, datetime
from pathlib import Path

from bench.control_plane.fleet import Fleet
from weightline.client import Client, State
from weightline.records.reasons import WeightlineError

PROCESSES = 4
THREADS = 256
LEAD_S = 1.5


@dataclass
class Answers:
    waits_s: list[float] = field(default_factory=list)
    slowest: tuple[float, float] = (0.0, 0.0)
    """The longest wait, and when that request was due."""
    ids: list[str] = field(default_factory=list)
    refused: int = 0
    errors: list[str] = field(default_factory=list)

    def summary(self) -> dict[str, object]:
        waits = sorted(self.waits_s)
        shares = {"p50": 0.5, "p99": 0.99, "max": 1.0}
        return {
            **{
                f"{name}_ms": round(1000 * waits[round(share * (len(waits) - 1))])
                for name, share in shares.items()
            },
            "slowest_at": datetime.fromtimestamp(self.slowest[1], UTC).strftime("%T.%f")[:-5],
            "starts": len(self.ids),
            "refused": self.refused,
            "errors": {code: self.errors.count(code) for code in set(self.errors)},
        }


def send(fleet: Fleet, requests_per_s: float, replicas: int, seconds: float, hold_s: float | None) -> Answers:
    """A wait runs from when the request was due. With `hold_s`, each start is stopped that much later."""
    began = time.time() + LEAD_S
    schedule, due = [], began
    while (due := due + fleet.rng.expovariate(requests_per_s)) < began + seconds:
        schedule.append((due, fleet.popular_version()))
    answers = Answers()
    with ProcessPoolExecutor(PROCESSES, multiprocessing.get_context("spawn")) as pool:
        cluster_file = fleet.cluster.layout.cluster_file
        shares = [
            pool.submit(_send_share, cluster_file, schedule[i::PROCESSES], replicas, hold_s)
            for i in range(PROCESSES)
        ]
        for share in (future.result() for future in shares):
            answers.waits_s += share.waits_s
            answers.slowest = max(answers.slowest, share.slowest)
            answers.ids += share.ids
            answers.refused += share.refused
            answers.errors += share.errors
    return answers


def _send_share(
    cluster_file: Path, schedule: list[tuple[float, str]], replicas: int, hold_s: float | None
) -> Answers:
    answers = Answers()
    held: deque[tuple[float, list[str]]] = deque()

    def start(due: float, version: str) -> None:
        try:
            starts = client.start(version, replicas)
            ids = [start.id for start in starts if start.state is not State.REFUSED]
            answers.ids += ids
            answers.refused += len(starts) - len(ids)
            held.append((time.time(), ids))
        except WeightlineError as error:
            answers.errors.append(error.reason.code)
        answers.waits_s.append(time.time() - due)
        answers.slowest = max(answers.slowest, (time.time() - due, due))

    with Client.from_file(cluster_file) as client, ThreadPoolExecutor(THREADS) as threads:
        for due, version in schedule:
            time.sleep(max(0.0, due - time.time()))
            threads.submit(start, due, version)
            while hold_s and held and held[0][0] + hold_s < due:
                threads.submit(client.stop, held.popleft()[1])
    return answers
