"""Cases with a fault or a flood."""

import multiprocessing
import threading
import time
from collections import Counter, defaultdict
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from itertools import chain

import psutil

from bench.api.load import quantiles, run_hammer
from bench.control_plane.calm import PEAK_PER_S, begin_cold_bursts
from bench.control_plane.fleet import FIRST_RACK, WORKERS, Fleet
from bench.control_plane.light_agent import LINK_BYTES_PER_S
from bench.control_plane.measuring import (
    STARTS_PER_S,
    Figures,
    hold_s,
    time_ms,
    watch_metrics,
    watch_silence,
    watch_usage,
)
from bench.control_plane.traffic import LEAD_S, send
from weightline.client import ClusterFile, State
from weightline.lab.blueprint import Kind

FLOOD_FACTOR = 10


def failover(action: str, undo: str) -> Callable[[Fleet], Figures]:
    """Of the controller that leads both the scheduler and etcd."""

    def case(fleet: Fleet) -> Figures:
        leader = fleet.client.cluster().leader
        fleet.etcd_statuses(make_leader=leader)
        fault = threading.Timer(LEAD_S + 2, fleet.cluster.fault, (action, leader))
        fault.start()
        with watch_silence(fleet) as silence:
            answers = send(fleet, STARTS_PER_S, 1, 10, hold_s=hold_s(fleet))
        missing = len(answers.ids) - len(fleet.client.lookup(answers.ids))
        fleet.cluster.fault(undo, leader)
        back_s = fleet.wait_until(lambda status: all(each.state == "voting" for each in status.controllers))
        # Until agents have spare connections again.
        time.sleep(4)
        return answers.summary() | silence | {"missing": missing, "back_s": round(back_s, 1)}

    return case


def slow_leader(fleet: Fleet) -> Figures:
    """The leader and its etcd run for 50 ms after each 600 ms. Only answers after the first 5 s count."""
    leader, over = fleet.client.cluster().leader, threading.Event()
    fleet.etcd_statuses(make_leader=leader)
    controller = fleet.controllers()[leader]
    processes = [controller, *controller.children(recursive=True)]

    def stutter() -> None:
        while not over.wait(0.05):
            for act, pause_s in ((psutil.Process.suspend, 0.6), (psutil.Process.resume, 0.0)):
                for process in processes:
                    with suppress(psutil.NoSuchProcess):
                        act(process)
                time.sleep(pause_s)

    with ThreadPoolExecutor(1) as thread, watch_silence(fleet) as silence:
        stuttering = thread.submit(stutter)
        try:
            first = send(fleet, STARTS_PER_S, 1, 5 - LEAD_S, hold_s=hold_s(fleet))
            answers = send(fleet, STARTS_PER_S, 1, 10, hold_s=hold_s(fleet))
        finally:
            over.set()
        stuttering.result()
    after = {
        "first_max_ms": first.summary()["max_ms"],
        "same_leader": fleet.client.cluster().leader == leader,
    }
    time.sleep(4)
    return answers.summary() | silence | after


def cold_cut_in(fleet: Fleet) -> Figures:
    """The slowest failover, to a leader that has three fan-outs of 1,000 to take over."""
    begin_cold_bursts(fleet)
    return failover("cut-in", "heal")(fleet)


def overload_kill(fleet: Fleet) -> Figures:
    """The leader is killed under a flood, beside three cold bursts. What was acknowledged is then audited."""
    leader = fleet.client.cluster().leader
    begin_cold_bursts(fleet)
    seconds = 4 * fleet.machines / PEAK_PER_S
    fault = threading.Timer(LEAD_S + seconds / 2, fleet.cluster.fault, ("kill", leader))
    with watch_silence(fleet) as silence, watch_metrics(fleet) as scrapes:
        fault.start()
        answers = send(fleet, PEAK_PER_S / 25, 25, seconds, hold_s=None)
        fault.join()
        fleet.cluster.fault("restart", leader)
        fleet.wait_until(lambda status: all(each.state == "voting" for each in status.controllers))
    starts = fleet.client.lookup(answers.ids)
    placed = [start for start in starts if start.state in (State.PLACED, State.RUNNING)]
    gpus = Counter((start.machine, gpu) for start in placed for gpu in start.gpus)
    audit = {
        "missing": len(answers.ids) - len({start.id for start in starts if not start.ended_at}),
        "booked_twice": sum(count > 1 for count in gpus.values()),
        "refused_scrapes": scrapes["refused_scrapes"],
    }
    return answers.summary() | silence | audit


def half_cut(fleet: Fleet) -> Figures:
    fleet.cut(range(WORKERS // 2), True)
    answers = send(fleet, STARTS_PER_S, 1, 10, hold_s=hold_s(fleet))
    fleet.cut(range(WORKERS // 2), False)
    with watch_silence(fleet) as silence:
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


def reconnect(fleet: Fleet) -> Figures:
    """Every agent is cut off until it has dropped both its connections, and then all return at once."""
    fleet.cut(range(FIRST_RACK, WORKERS), True)
    time.sleep(6)
    fleet.cut(range(FIRST_RACK, WORKERS), False)
    return {"all_ready_after_s": round(fleet.wait_until_ready(), 1)}


def rack(fleet: Fleet) -> Figures:
    """Deployments hold 80% of the GPUs, and one rack is lost. Times their return to full count.

    Each machine of that rack runs a version that it alone held, so those replacements have to fetch.
    """
    client = fleet.client
    wanted = Counter(fleet.rare)
    wanted.update(fleet.popular_version(among=20) for _ in range(fleet.machines * 8 // 5 - len(fleet.rare)))
    for number, (version, replicas) in enumerate(wanted.items()):
        client.scale(f"d{number}", version, replicas, gpus=4, drain_s=0)
    fleet.wait_until(lambda status: status.starts["running"] == wanted.total())
    lost = sum(machine.starts for machine in client.machines(rack="r0"))
    began = time.time()
    fleet.cut([FIRST_RACK], True)
    back_s = fleet.wait_until(lambda status: status.starts["running"] == wanted.total() + lost, 150)
    fetched = [
        start.version
        for start in client.starts(state=State.RUNNING)
        if start.created_at > began and start.fetched
    ]
    floor_s = max(map(fleet.sizes.get, fetched), default=0) / LINK_BYTES_PER_S
    fleet.cut([FIRST_RACK], False)
    for number in range(len(wanted)):
        client.delete_deployment(f"d{number}")
    fleet.wait_until_ready()
    return {"lost": lost, "back_s": round(back_s, 1), "fetched": len(fetched), "floor_s": round(floor_s, 1)}


def flood(fleet: Fleet) -> Figures:
    """Finds how many starts the API takes, then sends ten times as many, beside ordinary clients."""
    capacity = len(_hammer_all(fleet, 100, 3, None)()["200"]) // 3
    fleet.stop_everything()
    return {"capacity_per_s": capacity} | _beside_flood(fleet, 4_000, FLOOD_FACTOR * capacity)


def stampede(fleet: Fleet) -> Figures:
    """Each controller gets starts on 4,000 connections that ask again as soon as they are answered."""
    return _beside_flood(fleet, 4_000, None)


def _beside_flood(fleet: Fleet, connections: int, per_s: float | None) -> Figures:
    seconds, leader = 8, fleet.client.cluster().leader
    with watch_silence(fleet) as silence, watch_usage(fleet) as usage:
        results = _hammer_all(fleet, connections, seconds, per_s)
        answers = send(fleet, 20, 1, seconds - LEAD_S, hold_s=None)
        taken = results()
    replies = {status: f"{len(times) // seconds}/s, {quantiles(times)} ms" for status, times in taken.items()}
    after = {
        "next_answer_ms": time_ms(lambda: fleet.client.start(fleet.most_popular)),
        "same_leader": fleet.client.cluster().leader == leader,
    }
    return answers.summary() | replies | silence | after | usage


def _hammer_all(
    fleet: Fleet, connections: int, seconds: float, per_s: float | None
) -> Callable[[], dict[str, list[float]]]:
    """Begins to flood every controller. The result waits for the end, and gives the times by status."""
    described = ClusterFile.load(fleet.cluster.layout.cluster_file)
    body = f'{{"version": "{fleet.most_popular}", "replicas": 1}}'
    head = f"Host: x\r\nAuthorization: Bearer {described.token}\r\nContent-Length: {len(body)}"
    request = f"POST /v1/starts HTTP/1.1\r\n{head}\r\n\r\n{body}".encode()
    pool = multiprocessing.get_context("spawn").Pool(len(described.api))
    share = per_s and per_s / len(described.api)
    floods = pool.starmap_async(
        run_hammer, [(url, request, connections, seconds, share) for url in described.api]
    )

    def results() -> dict[str, list[float]]:
        taken = defaultdict(list)
        with pool:
            for status, times in chain.from_iterable(each.items() for each in floods.get()):
                taken[status] += times
        return taken

    return results
