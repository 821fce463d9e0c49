"""One site with all its data: `python -m bench.control_plane.full_site [--machines 10000] [CASE...]`.

The machines are light agents whose disks are 90% full, with about 100 copies each, most of which few others
have. The cases build on each other, so what `deploy` and `attach` start keeps running.
"""

import itertools
import json
import math
import time
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, nullcontext, suppress
from datetime import UTC, datetime
from functools import cached_property
from random import Random
from threading import Timer

from bench.control_plane.fleet import Fleet, light_fleet
from bench.control_plane.light_agent import DISK_BYTES, Hardware
from bench.control_plane.measuring import STARTS_PER_S, Figures, parse_options, profile, show
from bench.control_plane.traffic import LEAD_S, send
from weightline.client import State
from weightline.client.catalog import CatalogClient
from weightline.records.reasons import WeightlineError

GB = 10**9
DEPLOYMENTS, ATTACHMENTS = 2_000, 10_000
LONGEST_CALM_S = 60
CALM_SHARE = 0.4
"""Of a core. A leader that has used less for three seconds has caught up."""


class FullFleet(Fleet):
    hardware = Hardware(reserve_bytes=DISK_BYTES // 3)

    @staticmethod
    def size_of(rng: Random) -> int:
        """One in seven is an adapter."""
        least, most = (0.05, 0.5) if rng.random() < 1 / 7 else (8, 180)
        return round(GB * math.exp(rng.uniform(math.log(least), math.log(most))))

    @cached_property
    def _ranked(self) -> tuple[list[str], list[float]]:
        names = [*self._live, *self._all[: -len(self._live)]]
        return names, list(itertools.accumulate(rank**-0.9 for rank in range(1, len(names) + 1)))

    def initial_copies(self, machine: int) -> list[str]:
        (names, weights), room, copies = self._ranked, 0.9 * DISK_BYTES, []
        for name in dict.fromkeys(self.rng.choices(names, cum_weights=weights, k=300)):
            if (room := room - self.sizes[name]) < 0:
                break
            copies.append(name)
        return copies

    def models(self) -> list[str]:
        """The most popular first."""
        return [name for name in self._ranked[0] if self.sizes[name] > GB]

    def before_machines_join(self) -> None:
        super().before_machines_join()
        self.joined_at = datetime.now(UTC)

    def names(self) -> list[str]:
        return list(self.controllers())

    def await_calm(self) -> None:
        give_up_at = time.monotonic() + LONGEST_CALM_S
        while time.monotonic() < give_up_at:
            with suppress(WeightlineError, KeyError):
                if self.controllers()[self.client.cluster().leader].cpu_percent(3) < 100 * CALM_SHARE:
                    return

    def await_first_start(self) -> None:
        while True:
            with suppress(WeightlineError, TimeoutError):
                (start,) = self.client.wait(self.client.start(self.models()[0]), timeout_s=20)
                self.client.stop([start.id])
                if start.state is State.RUNNING:
                    return
            time.sleep(0.2)

    def troubles_since(self, since: datetime) -> Figures:
        """From the controllers' logs, which miss nothing that a poll would."""
        lines = (line for name in self.names() for line in self.cluster.layout.log(name).open())
        entries = (json.loads(line) for line in lines if line.startswith("{"))
        silent, terms, stall_s = set(), 0, 0.0
        for entry in (each for each in entries if datetime.fromisoformat(each["time"]) >= since):
            message = entry["message"]
            silent.update(entry["machines"] if message == "machines are silent" else ())
            terms += message == "leading"
            if message.startswith("this controller stood still"):
                stall_s = max(stall_s, float(message.split()[-2]))
        return {"called_silent": len(silent), "terms_begun": terms, "longest_stall_s": stall_s}


@contextmanager
def measured(fleet: FullFleet, since: datetime | None = None) -> Iterator[Figures]:
    """Ends once the leader is calm. A controller that was restarted counts from then."""
    since, figures = since or datetime.now(UTC), Figures()
    before = {each.pid: sum(each.cpu_times()[:2]) for each in fleet.controllers().values()}
    yield figures
    fleet.await_calm()
    processes = fleet.controllers().values()
    figures["calm_after_s"] = round((datetime.now(UTC) - since).total_seconds() - 3)
    figures["cpu_s"] = [round(sum(each.cpu_times()[:2]) - before.get(each.pid, 0)) for each in processes]
    figures["mb"] = [each.memory_info().rss // 10**6 for each in processes]
    figures |= fleet.troubles_since(since)


def join(fleet: FullFleet, figures: Figures) -> None:
    figures |= {"all_ready_after_s": round(fleet.up_s, 1), "copies": fleet.client.status().copies}


def deploy(fleet: FullFleet, figures: Figures) -> None:
    """Deployments of uneven sizes take 60% of the GPUs, which leaves room for the bursts."""
    count, replicas = min(DEPLOYMENTS, fleet.machines), fleet.machines * 8 * 6 // 10 // 2
    wanted, models = Counter(range(count)), fleet.models()
    wanted.update(fleet.rng.choices(range(count), [1 / (n + 1) for n in range(count)], k=replicas - count))
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(lambda n: fleet.client.scale(f"d{n}", models[n], wanted[n], gpus=2), wanted))
    fleet.wait_until(lambda status: status.starts.get("running", 0) >= replicas, 300)


def attach(fleet: FullFleet, figures: Figures) -> None:
    """Each adapter goes to one replica, of the 200 largest deployments in turn."""
    client, began = fleet.client, time.monotonic()
    adapters = [name for name, size in fleet.sizes.items() if size < GB]

    def attach_one(number: int) -> float:
        target, asked_at = f"d{number % 200}", time.monotonic()
        asked = client.attach(target, f"a{number}", adapters[number % len(adapters)], replicas=1)
        client.wait_for_attachment(target, asked, 120)
        return time.monotonic() - asked_at

    with ThreadPoolExecutor(128) as pool:
        waits = sorted(pool.map(attach_one, range(min(ATTACHMENTS, 5 * fleet.machines))))
    figures["per_s"] = round(len(waits) / (time.monotonic() - began))
    figures |= {"p50_s": round(waits[len(waits) // 2], 2), "longest_s": round(waits[-1], 2)}


def bursts(fleet: FullFleet, figures: Figures, kills_leader: bool = False) -> None:
    """The steady load, while three cold bursts each fetch onto a tenth of the machines."""
    client, leader = fleet.client, fleet.client.cluster().leader
    large = [name for name in fleet.models()[DEPLOYMENTS:] if fleet.sizes[name] > 100 * GB]
    ids = [
        start.id
        for version in fleet.rng.sample(large, 3)
        for start in client.start(version, fleet.machines // 10, gpus=2)
    ]
    if kills_leader:
        Timer(LEAD_S + 5, fleet.cluster.fault, ("kill", leader)).start()
    answers = send(fleet, STARTS_PER_S, 1, 15, hold_s=2)
    figures |= answers.summary() | {"missing": len(answers.ids) - len(client.lookup(answers.ids))}
    if kills_leader:
        fleet.cluster.fault("restart", leader)
        fleet.wait_until(lambda status: all(each.state == "voting" for each in status.controllers), 300)
    client.stop(ids + answers.ids)


def restart(fleet: FullFleet, figures: Figures) -> None:
    """Every controller at once."""
    fleet.cluster.fault("kill", *(names := fleet.names()))
    began = time.monotonic()
    fleet.cluster.fault("restart", *names)
    _recover(fleet, figures, began)


def backup(fleet: FullFleet, figures: Figures) -> None:
    began, path = time.monotonic(), fleet.cluster.layout.root / "backup"
    CatalogClient.from_file(fleet.cluster.layout.cluster_file).back_up(path)
    figures |= {"took_s": round(time.monotonic() - began, 1), "file_mb": path.stat().st_size // 10**6}


def restore(fleet: FullFleet, figures: Figures) -> None:
    """Of what `backup` saved, after every controller has lost its disk."""
    cluster = fleet.cluster
    cluster.fault("kill", *(names := fleet.names()))
    for name in names:
        cluster.wipe(name)
    cluster.fault("restart", *names)
    time.sleep(8)  # For the controllers to hear each other, as they have by the time that an operator acts.
    began = time.monotonic()
    CatalogClient.from_file(cluster.layout.cluster_file).restore(cluster.layout.root / "backup")
    _recover(fleet, figures, began)


def _recover(fleet: FullFleet, figures: Figures, began: float) -> None:
    fleet.await_first_start()
    figures["first_start_s"] = round(time.monotonic() - began, 1)
    fleet.wait_until_ready(300)
    fleet.wait_until(lambda status: all(each.state == "voting" for each in status.controllers), 300)
    figures["all_voting_s"] = round(time.monotonic() - began, 1)
    figures["running"] = fleet.client.status().starts.get("running", 0)


CASES: dict[str, Callable[[FullFleet, Figures], None]] = {
    "deploy": deploy,
    "attach": attach,
    "bursts": bursts,
    "bursts-kill": lambda fleet, figures: bursts(fleet, figures, kills_leader=True),
    "restart": restart,
    "backup": backup,
    "restore": restore,
}


def main() -> None:
    options = parse_options(__doc__, CASES, machines=2_000, versions=70_000, controllers=3)
    sizes = options.machines, options.versions, options.controllers
    with light_fleet(*sizes, options.seed, options.logs, kind=FullFleet) as fleet:
        for name, case in [("join", join), *((name, CASES[name]) for name in options.cases or CASES)]:
            with (
                profile(fleet, options.profile / name) if options.profile else nullcontext(),
                measured(fleet, fleet.joined_at if case is join else None) as figures,
            ):
                case(fleet, figures)
            show(name, figures)


if __name__ == "__main__":
    main()
