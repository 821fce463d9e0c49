"""All that the hosts of a run wrote down."""

import tarfile
from bisect import bisect_left
from collections import defaultdict
from collections.abc import Callable
from itertools import pairwise
from pathlib import Path

from bench.fleet.plan import Plan
from bench.fleet.scenes import BY_NAME, STRUCK_AFTER_S
from bench.fleet.watching import Change
from bench.real_machines.reading import Line, entries

_RECOVERY_S = 20.0
"""A machine counts as struck for so long after its fault was mended."""


class Record:
    def __init__(self, plan: Plan, archives: Path) -> None:
        self.plan, self._lines = plan, defaultdict[tuple[str, str], list[Line]](list)
        newest = {
            path.name: path for path in sorted(archives.rglob("*.tar.xz"), key=lambda p: p.stat().st_size)
        }
        for name, path in newest.items():
            with tarfile.open(path) as archive:
                for member in archive:
                    text = archive.extractfile(member).read().decode(errors="replace")
                    self._lines[name.removesuffix(".tar.xz"), member.name.removesuffix(".log")] = entries(
                        text
                    )
        self.changes = [Change(line["at"], *line["row"]) for line in self.noted("events")]
        self.latest = {change.id: change for change in self.changes}
        self.running = {change.id: change for change in reversed(self.changes) if change.state == "running"}
        """When a client first heard that of each start."""
        self.requests = {id: request for request in self.noted("requests") for id in request["ids"]}
        self.spans = {
            line["name"]: (line["begins"], line["begins"] + BY_NAME[line["name"]].lasts_s)
            for line in self.noted("scenes")
        }
        self._outages = defaultdict[str, list[tuple[float, float]]](list)
        for name, (begins, _) in self.spans.items():
            for host in fault.machine_hosts(plan) if (fault := BY_NAME[name].fault) else ():
                self._outages[host].append((begins + STRUCK_AFTER_S, begins + STRUCK_AFTER_S + fault.lasts_s))

    def noted(self, kind: str, host: str | None = None) -> list[Line]:
        """By the clients, unless a host is named."""
        return self._lines[host or self.plan.client_host, kind]

    def on_machines(self, kind: str) -> list[Line]:
        return [line for host in self.plan.machine_hosts for line in self.noted(kind, host)]

    def log(self, node: str) -> list[Line]:
        return self.noted(node, self.plan.nodes[node].host)

    def scene_at(self, at: float) -> str:
        return next((name for name, (begins, ends) in self.spans.items() if begins <= at < ends), "-")

    def leader_at(self, at: float) -> str | None:
        polls = (poll for poll in self.noted("status") if poll["at"] >= at)
        return next((poll["status"]["leader"] for poll in polls), None)

    def is_struck(self, machine: str, at: float) -> bool:
        outages = self._outages[self.plan.nodes[machine].host]
        return any(begins - 5 < at < ends + _RECOVERY_S for begins, ends in outages)

    def rate(self, host: str, span: tuple[float, float], counter: Callable[[Line], float]) -> float:
        """How fast one of the meter's counters rose. One that began anew meanwhile loses that second."""
        samples = self.noted("meter", host)
        first, last = (bisect_left(samples, at - 0.5, key=lambda sample: sample["at"]) for at in span)
        if len(some := samples[first : last + 1]) < 2:
            return 0.0
        counts = list(map(counter, some))
        risen = sum(max(0, b - a) for a, b in pairwise(counts) if a)
        return risen / (some[-1]["at"] - some[0]["at"])

    def cores(self, node: str, span: tuple[float, float], of_children: bool = False) -> float:
        return self.rate(self.plan.nodes[node].host, span, lambda sample: sample["nodes"][node][of_children])

    def link_share(self, node: str, span: tuple[float, float], is_sending: bool) -> float:
        device, own = f"from-{node}" if is_sending else node, self.plan.nodes[node]
        return (
            self.rate(own.host, span, lambda sample: sample["kB"].get(device, 0))
            * 1000
            / own.link_bytes_per_s
        )

    def host_share(self, host: str, span: tuple[float, float], counter: str = "busy_s") -> float:
        return self.rate(host, span, lambda sample: sample[counter] / sample["cores"])
