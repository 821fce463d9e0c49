"""The control plane at full size: `python -m bench.control_plane --machines 10000 [CASE...]`."""

import argparse
import json
import signal
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from itertools import chain, islice
from pathlib import Path

from bench.control_plane.fleet import WORKERS, Fleet, light_fleet
from bench.control_plane.traffic import LEAD_S, send
from weightline.client import State
from weightline.lab.blueprint import Kind

Figures = dict[str, object]
STARTS_PER_S = 200


def idle(fleet: Fleet) -> Figures:
    # Agents make their standby connections in the first seconds.
    time.sleep(4)
    with _usage(fleet) as usage:
        time.sleep(5)
    return usage


def steady(fleet: Fleet) -> Figures:
    with _usage(fleet) as usage:
        answers = send(fleet, STARTS_PER_S, 1, 15, hold_s=_hold_s(fleet))
    return answers.summary() | usage


def throughput(fleet: Fleet) -> Figures:
    """Fills half the GPUs with requests of 25, faster than they can be placed, and times the first 90%."""
    count = 4 * fleet.machines
    with _usage(fleet) as usage:
        answers = send(fleet, 200, 25, count / 5000, hold_s=None)
        fleet.wait_until(lambda status: status.starts.get("queued", 0) < count / 10)
    starts = fleet.client.lookup(answers.ids)
    placed = sorted(start.placed_at for start in starts if start.placed_at)[: len(starts) * 9 // 10]
    rate = len(placed) / (placed[-1] - min(start.created_at for start in starts))
    return (
        {"placed_per_s": round(rate), "fetched": sum(s.fetched for s in starts)} | answers.summary() | usage
    )


def burst(fleet: Fleet) -> Figures:
    """300 warm replicas in one request, until the last is placed."""
    began = time.time()
    starts = fleet.client.wait(fleet.client.start(fleet.most_popular, min(300, fleet.machines)))
    return {"placed_ms": round(1000 * (max(start.placed_at for start in starts) - began))}


def lists(fleet: Fleet) -> Figures:
    client = fleet.client
    client.start(fleet.most_popular, min(1000, fleet.machines))
    calls: dict[str, Callable[[], object]] = {
        "status": client.status,
        "machines_100": lambda: client.call("GET", "/v1/machines?limit=100", dict),
        "copies_100": lambda: client.call("GET", "/v1/copies?limit=100", dict),
        "starts_100": lambda: client.call("GET", "/v1/starts?limit=100", dict),
        "versions_100": lambda: client.call("GET", "/v1/versions?limit=100", dict),
        "copies_of_machine": lambda: list(client.copies(machine="m7")),
        "all_machines": lambda: list(client.machines()),
        "explain": lambda: client.explain(next(islice(client.starts(), 1)).id),
    }
    return {f"{name}_ms": sorted(_time_ms(call) for _ in range(5))[2] for name, call in calls.items()}


def failover(action: str, undo: str) -> Callable[[Fleet], Figures]:
    def case(fleet: Fleet) -> Figures:
        leader = fleet.client.cluster().leader
        fault = threading.Timer(LEAD_S + 3, fleet.cluster.fault, (action, leader))
        fault.start()
        with _worst_silence(fleet) as silence:
            answers = send(fleet, STARTS_PER_S, 1, 12, hold_s=_hold_s(fleet))
        missing = len(answers.ids) - len(fleet.client.lookup(answers.ids))
        fleet.cluster.fault(undo, leader)
        fleet.wait_until(lambda status: all(each.state == "voting" for each in status.controllers))
        return answers.summary() | silence | {"acknowledged_and_missing": missing}

    return case


def half_cut(fleet: Fleet) -> Figures:
    fleet.cut_workers(range(WORKERS // 2), True)
    answers = send(fleet, STARTS_PER_S, 1, 10, hold_s=_hold_s(fleet))
    fleet.cut_workers(range(WORKERS // 2), False)
    with _worst_silence(fleet) as silence:
        healed_s = fleet.wait_until_ready()
    return answers.summary() | {"all_ready_after_s": round(healed_s, 1), "most_dead": silence["most_dead"]}


def restart(fleet: Fleet) -> Figures:
    """Every controller at once, while servers run."""
    before = fleet.client.wait(fleet.client.start(fleet.most_popular, fleet.machines // 4))
    names = [node.name for node in fleet.cluster.nodes(Kind.CONTROLLER)]
    fleet.cluster.fault("kill", *names)
    began = time.monotonic()
    fleet.cluster.fault("restart", *names)
    fleet.wait_until_ready()
    ready_s = time.monotonic() - began
    stopped = sum(start.state is not State.RUNNING for start in fleet.client.lookup(s.id for s in before))
    return {"all_ready_after_s": round(ready_s, 1), "servers_stopped": stopped}


CASES: dict[str, Callable[[Fleet], Figures]] = {
    "idle": idle,
    "burst": burst,
    "steady": steady,
    "lists": lists,
    "kill": failover("kill", "restart"),
    "pause": failover("pause", "resume"),
    "cut": failover("cut", "heal"),
    "throughput": throughput,
    "half-cut": half_cut,
    "restart": restart,
}


def _hold_s(fleet: Fleet) -> float:
    return min(5.0, 2 * fleet.machines / STARTS_PER_S)


def _time_ms(call: Callable[[], object]) -> float:
    began = time.monotonic()
    call()
    return round(1000 * (time.monotonic() - began), 1)


@contextmanager
def _usage(fleet: Fleet) -> Iterator[Figures]:
    """Each controller's share of a core and its memory, the leader first."""
    leader = fleet.client.cluster().leader
    processes = [
        process for name, process in sorted(fleet.controllers().items(), key=lambda p: p[0] != leader)
    ]
    porters = [[child for child in each.children() if "etcd" not in child.name()] for each in processes]
    for process in chain(processes, *porters):
        process.cpu_percent()
    usage: Figures = {}
    yield usage
    usage["cpu_percent"] = [round(process.cpu_percent()) for process in processes]
    usage["porters_cpu_percent"] = [round(sum(each.cpu_percent() for each in some)) for some in porters]
    usage["memory_mb"] = [
        sum(each.memory_info().rss for each in (process, *some)) // 10**6
        for process, some in zip(processes, porters, strict=True)
    ]


@contextmanager
def _worst_silence(fleet: Fleet) -> Iterator[Figures]:
    worst = {"most_silent": 0, "most_dead": 0}
    done = threading.Event()

    def note(status) -> bool:
        for state in ("silent", "dead"):
            worst[f"most_{state}"] = max(worst[f"most_{state}"], status.machines.get(state, 0))
        return done.is_set()

    watcher = threading.Thread(target=fleet.wait_until, args=(note,))
    watcher.start()
    try:
        yield worst
    finally:
        done.set()
        watcher.join()


def _stop_everything(fleet: Fleet) -> None:
    for state in (State.QUEUED, State.PLACED, State.RUNNING):
        fleet.client.stop([start.id for start in fleet.client.starts(state=state)])
    fleet.wait_until(lambda status: not any(status.starts.values()))


def main() -> None:
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="*", help=", ".join(CASES))
    parser.add_argument("--machines", type=int, default=10_000)
    parser.add_argument("--versions", type=int, default=20_000)
    parser.add_argument("--controllers", type=int, default=5)
    parser.add_argument("--seed", type=int, default=int(time.time()))
    parser.add_argument("--logs", type=Path, help="keep the nodes' logs in this folder")
    options = parser.parse_args()
    cases = {name: CASES[name] for name in options.cases or CASES}
    with light_fleet(
        options.machines, options.versions, options.controllers, options.seed, options.logs
    ) as fleet:
        status = fleet.client.status()
        print(json.dumps({"case": "up", "s": round(fleet.up_s, 1), "copies": status.copies}), flush=True)
        for name, case in cases.items():
            print(json.dumps({"case": name} | case(fleet)), flush=True)
            _stop_everything(fleet)


if __name__ == "__main__":
    main()
