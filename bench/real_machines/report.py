"""Says how long each run of a trial took, and where its time went.

    python -m bench.real_machines.report SETUP LOGS [NAME...]

LOGS has what all hosts' `check` steps wrote, in any folders. A wait is split at the first chunk of the stripe
that began last: `hops` lies before it, and `link idle` is what the rest of the fetch took beyond the floor.
"""

import argparse
import gzip
import json
import math
import re
from bisect import bisect_left
from collections import Counter, defaultdict
from pathlib import Path
from statistics import fmean
from typing import Any

import msgspec

from bench.real_machines.client import Burst, Replica
from bench.real_machines.plan import Plan
from bench.real_machines.reading import entries, flowing_s, generalised, is_complaint, spread
from bench.real_machines.trial import ORIGIN
from bench.real_machines.wiring import UPLINK
from weightline.lab.workloads.summary import percentile

PARTS = ("before the fetch", "hops", "floor", "link idle", "pin", "launch")
_STEP = re.compile(r"(fetching|fetched|launched) ")


class Run:
    def __init__(self, plan: Plan, logs: Path, name: str) -> None:
        self.plan, self.name = plan, name
        self.hosts = [
            json.loads(gzip.decompress(p.read_bytes())) for p in logs.rglob(f"{name}.*.host.json.gz")
        ]
        self.logs = {node: entries(text) for host in self.hosts for node, text in host["logs"].items()}
        self.meters = [(s, entries(text), h) for h in self.hosts for s, text in h["meters"].items() if text]
        self.nodes = {node.name: node for node in plan.nodes}
        self.struck = {node for host in self.hosts for node in host["struck"]}
        found = next(logs.rglob(f"{name}.burst.json.gz"), None)
        self.is_torrent = found is None
        self.burst = (
            msgspec.json.decode(gzip.decompress(found.read_bytes()), type=Burst) if found else self._swarm()
        )
        self.replicas = [r for r in self.burst.replicas if self.burst.troubles.get(r.site) != "lost"]
        self.steps = {node: self._steps_of(lines) for node, lines in self.logs.items()}

    def _swarm(self) -> Burst:
        ends = {node: (lines or [{}])[-1] for node, lines in self.logs.items() if node != ORIGIN}
        replicas = [
            Replica(self.nodes[node].site, node, "", 0, end.get("wait_s"), None, None, None)
            for node, end in ends.items()
        ]
        late = {node: f"began {end['late_s']:.1f} s late" for node, end in ends.items() if end.get("late_s")}
        return Burst(self.name, self.hosts[0]["bytes"], self.hosts[0]["torrent_at"], replicas, late, 0)

    def _steps_of(self, lines: list[dict[str, Any]]) -> dict[str, dict[str, Any]]:
        """The first line about each step, with its time after the request."""
        steps: dict[str, dict[str, Any]] = {}
        for line in lines:
            if (step := _STEP.match(line.get("message", ""))) and f"{self.name}:1" in line["message"]:
                steps.setdefault(step[1], line | {"at": line["at"] - self.burst.at})
        return steps

    def floors(self, replica: Replica) -> float:
        return (replica.wait_s or math.inf) / self.plan.floor_s(self.burst.bytes, replica.site)

    def parts(self, replica: Replica) -> list[float] | None:
        steps = self.steps.get(replica.machine, {})
        if len(steps) < 3 or not steps["fetched"]["sources"] or not replica.wait_s:
            return None
        began, fetched, launched = (steps[step]["at"] for step in ("fetching", "fetched", "launched"))
        flowed_s, floor_s = flowing_s(steps["fetched"]), self.plan.floor_s(self.burst.bytes, replica.site)
        hops_s, idle_s = fetched - flowed_s - began, flowed_s - floor_s
        return [began, hops_s, floor_s, idle_s, launched - fetched, replica.wait_s - launched]

    def path(self, machine: str, stripe: int) -> list[str]:
        """The machines that sent most of the stripe, from this one up to the origin."""
        path = [machine]
        while sources := self.steps.get(path[-1], {}).get("fetched", {}).get("sources"):
            own = [(chunks, name.rpartition("/")[2]) for s, name, chunks, *_ in sources if s == stripe]
            if not own or max(own)[1] in path:
                break
            path.append(max(own)[1])
        return path

    def depth(self, machine: str) -> int:
        sources = self.steps[machine]["fetched"]["sources"]
        return max(len(self.path(machine, stripe)) - 1 for stripe, *_ in sources)

    def show(self) -> None:
        burst, replicas = self.burst, sorted(self.replicas, key=self.floors)
        copies = [is_right for host in self.hosts for is_right in host["copies"].values()]
        asked = sum(n for site, n in self.plan.replicas.items() if burst.troubles.get(site) != "lost")
        ready = sum(bool(replica.wait_s) for replica in replicas)
        print(
            f"== {self.name}: {ready} of {asked} replicas ready, {sum(copies)} of {len(copies)} copies right"
        )
        print(f"disks {burst.used_share:.0%} full, {len(self.struck)} nodes killed")
        print(f"floors: {spread(map(self.floors, replicas))}")
        if burst.troubles:
            print(f"troubles: {dict(list(burst.troubles.items())[:5])}")
        self._show_links(
            max(r.wait_s or 0 for r in replicas), percentile([r.wait_s or 0 for r in replicas], 0.5)
        )
        if not self.is_torrent:
            self._show_parts(replicas)
            self._show_complaints()

    def _show_links(self, last_s: float, median_s: float) -> None:
        busy, stolen, entered = defaultdict(list), [], []
        for site, samples, host in self.meters:
            times = [sample["at"] - self.burst.at for sample in samples]
            first, middle, last = (
                samples[min(bisect_left(times, at), len(times) - 1)] for at in (-0.5, median_s, last_s)
            )
            core_s = host["cores"] * max(middle["at"] - first["at"], 1e-3)
            kind = min(self.nodes[name].role for name in host["processor_s"])
            busy[kind].append((middle["busy_s"] - first["busy_s"]) / core_s)
            stolen.append((middle["stolen_s"] - first["stolen_s"]) / core_s)
            passed = {k: (v - first["kB"].get(k, 0)) * 1000 / self.burst.bytes for k, v in last["kB"].items()}
            if site == ORIGIN:
                print(f"copies from the origin, with all headers: {passed.get(f'from-{ORIGIN}', 0):.2f}")
            elif f"from-{UPLINK}" in passed:
                entered.append(passed[f"from-{UPLINK}"])
        if entered:
            print(f"copies into a site, with all other traffic: {spread(entered, 2)}")
        for kind, shares in sorted(busy.items()):
            print(f"busy share of the {kind}s' hosts: {spread(shares, 2)}")
        print(f"stolen share: {spread(stolen, 2)}")

    def _show_parts(self, replicas: list[Replica]) -> None:
        rows = [(replica, parts) for replica in replicas if (parts := self.parts(replica))]
        if not rows:
            return
        print(f"hops from the origin: {spread((self.depth(r.machine) for r, _ in rows), 0)}")
        print(f"{'mean seconds':28}" + "".join(f"{part:>{len(part) + 2}}" for part in PARTS))
        tenth = max(1, len(rows) // 10)
        groups = {"the first tenth": rows[:tenth], "all": rows, "the last tenth": rows[-tenth:]}
        groups |= {f"{r.site}/{r.machine}, try {r.attempt}": [(r, parts)] for r, parts in rows[-3:]}
        for label, group in groups.items():
            means = map(fmean, zip(*(parts for _, parts in group), strict=True))
            print(f"{label:28}" + "".join(f"{s:{len(p) + 2}.2f}" for p, s in zip(PARTS, means, strict=True)))

    def _show_complaints(self) -> None:
        kinds = Counter(
            generalised(line["message"])
            for lines in self.logs.values()
            for line in lines
            if is_complaint(line) and line["at"] > self.burst.at
        )
        for message, count in kinds.most_common(6):
            print(f"{count:6} x {message}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("setup", type=Path)
    parser.add_argument("logs", type=Path)
    parser.add_argument("names", nargs="*")
    options = parser.parse_args()
    plan, found = Plan.load(options.setup), options.logs.rglob("*.host.json.gz")
    for name in options.names or sorted({path.name.partition(".")[0] for path in found}):
        Run(plan, options.logs, name).show()


if __name__ == "__main__":
    main()
