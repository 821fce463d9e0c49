"""Says where the time of each scene went, and checks every answer. It exits with 1 if a promise was broken.

    python -m bench.fleet.report SETUP ARCHIVES [--profile]

ARCHIVES has what the hosts' `pack` steps wrote, in any folders. A floor is a version's size over one link.
"""

import argparse
from collections import Counter, defaultdict
from itertools import pairwise
from pathlib import Path
from statistics import fmean

from bench.fleet.checks import CHECKS
from bench.fleet.loads import RAMP_S
from bench.fleet.meter import PROFILE_RATE, PROFILE_S
from bench.fleet.plan import Plan, size_of
from bench.fleet.record import Record
from bench.fleet.scenes import BY_NAME, STRUCK_AFTER_S, Fault
from bench.fleet.watching import Change
from bench.real_machines.reading import Line, flowing_s, generalised, is_complaint, spread
from bench.real_machines.trial import ORIGIN
from weightline.lab.workloads.summary import percentile

STEPS = ("fetch began", "stripes flowed", "fetched", "placed", "launched", "heard")
Span = tuple[float, float]


class Report:
    def __init__(self, record: Record, with_profiles: bool) -> None:
        self._record, self._plan, self._with_profiles = record, record.plan, with_profiles

    def show_scene(self, name: str) -> None:
        record, whole, load = self._record, self._record.spans[name], BY_NAME[name].load
        outcome = next((line["outcome"] for line in record.noted("outcomes") if line["name"] == name), None)
        print(f"== {name}: {outcome}")
        asked, span = [request for request in record.noted("requests") if request["label"] == name], whole
        if load == "burst" and asked:
            span = self._show_burst(asked[0]) or whole
        elif load == "ramp":
            span = (whole[0], whole[0] + RAMP_S)
            self._show_singles("ramp", asked)
        if fault := BY_NAME[name].fault:
            self._show_return(fault, whole[0] + STRUCK_AFTER_S)
        self._show_singles("background", [r for r in self._singles() if whole[0] <= r["sent"] < whole[1]])
        self._show_load(span)
        self._show_troubles(whole)

    def show_totals(self) -> None:
        record, by_source = self._record, defaultdict(list)
        for request in self._singles():
            ready, scene = (
                record.running.get(request["ids"][0]),
                BY_NAME.get(record.scene_at(request["sent"])),
            )
            if ready and scene and scene.name.startswith(("calm", "burst")):
                by_source[ready.source].append(request)
        print("== single starts, while nothing is pushed; a fetch's floor is taken off its wait")
        for source, requests in by_source.items():
            self._show_singles(f"from {source}", requests)
        fullest = max(
            (max(line["used_bytes"], default=0) for line in record.on_machines("stores")), default=0
        )
        right = sum(
            len(disk["right"]) for line in record.on_machines("disks") for disk in line["machines"].values()
        )
        print(f"== {len(record.changes)} events of {dict(Counter(c.state for c in record.latest.values()))}")
        print(
            f"  {right} right copies at the end; the fullest store had {fullest / self._plan.disk_bytes:.1%}"
        )
        for role, nodes in (("agents", self._plan.agents), ("controllers", self._plan.controllers)):
            most = (
                max((s["nodes"][n.name][2] for s in record.noted("meter", n.host)), default=0) for n in nodes
            )
            print(f"  the {role}' most megabytes: {spread(most, 0)}")

    def show_checks(self) -> bool:
        broken = {check.__name__.replace("_", " "): list(check(self._record)) for check in CHECKS}
        for promise, cases in broken.items():
            print(f"BROKEN {len(cases)} times: {promise}" if cases else f"held: {promise}")
            examples = {case.partition(":")[0]: case for case in reversed(cases)}
            counts = Counter(case.partition(":")[0] for case in cases)
            for kind, count in counts.most_common(6):
                print(f"  {count:6} like {examples[kind][:300]}")
        return not any(broken.values())

    def _singles(self) -> list[Line]:
        return [request for request in self._record.noted("requests") if request["label"] == "single"]

    def _show_singles(self, label: str, requests: list[Line]) -> None:
        ran = [(r, ready) for r in requests if (ready := self._record.running.get(r["ids"][0]))]
        waits = (ready.at - r["due"] - ready.fetched * self._floor_s(ready.version) for r, ready in ran)
        if requests:
            print(f"  {label}: {len(ran)} of {len(requests)} ran; wait: {spread(waits, 2)}")
            placed = (ready.placed_at - r["due"] for r, ready in ran if not ready.fetched)
            print(f"    placed, if warm: {spread(placed, 2)}")
            print(f"    answer: {spread((r['at'] - r['sent'] for r in requests), 2)}", end="")
            print(f"; sent up to {max(r['sent'] - r['due'] for r in requests):.2f} s late")

    def _show_burst(self, request: Line) -> Span | None:
        """Returns the time up to the 90%."""
        record, sent, floor_s = self._record, request["sent"], self._floor_s(request["version"])
        ran = sorted(filter(None, map(record.running.get, request["ids"])))
        if not ran:
            return None
        print(
            f"  {len(ran)} of {len(request['ids'])} ran; answered after {request['at'] - sent:.2f} s", end=""
        )
        print(f"; floor {floor_s:.1f} s; attempts {sorted(Counter(each.attempt for each in ran).items())}")
        steps = [self._steps(each, sent) for each in ran]
        for step in STEPS:
            print(f"  {step:15} {_halves([each[step] for each in steps if step in each], 1)}")
        print(f"  {'in floors':15} {_halves([(each.at - sent) / floor_s for each in ran], 2)}")
        fetching = [[0, *(each[step] for step in STEPS)] for each in steps if len(each) == len(STEPS)]
        most = len(fetching) * 9 // 10
        for label, group in (("the first 90%", fetching[:most]), ("the last 10%", fetching[most:])):
            means = [fmean(column) for column in zip(*group, strict=True)]
            gaps = (f"{step} {b - a:.2f}" for step, (a, b) in zip(STEPS, pairwise(means), strict=False))
            print(f"  mean seconds up to each step, {label}: {', '.join(gaps)}")
        span, machines = (sent, percentile([each.at for each in ran], 0.9)), {each.machine for each in ran}
        shares = {
            "receiving": lambda m: record.link_share(m, span, is_sending=False),
            "sending": lambda m: record.link_share(m, span, is_sending=True),
            "an agent's cores": lambda m: record.cores(m, span),
            "its host's disk": lambda m: record.rate(
                self._plan.nodes[m].host, span, lambda s: s["disk_busy_s"]
            ),
        }
        print("  up to the 90%:", ", ".join(f"{k} {fmean(map(f, machines)):.2f}" for k, f in shares.items()))
        self._show_origin(request["version"], (sent, ran[-1].at))
        for last, its_steps in zip(ran[-3:], steps[-3:], strict=True):
            host, times = self._plan.nodes[last.machine].host, (f"{its_steps.get(s, -1):.1f}" for s in STEPS)
            busy, stolen = (record.host_share(host, (sent, last.at), each) for each in ("busy_s", "stolen_s"))
            print(f"  last: {last.id} on {last.machine}, try {last.attempt}: {' '.join(times)}", end="")
            print(f"; {host} was {busy:.0%} busy, and {stolen:.0%} stolen")
        return span

    def _steps(self, ready: Change, sent: float) -> dict[str, float]:
        steps = {"placed": ready.placed_at, "heard": ready.at}
        for line in (
            line for line in self._record.log(ready.machine) if sent - 0.1 < line["at"] < ready.at + 0.1
        ):
            if line["message"].startswith("fetching") and line["message"].endswith(ready.version):
                steps.setdefault("fetch began", line["at"])
            elif line["message"] == f"fetched {ready.version}" and line["sources"]:
                steps |= {"fetched": line["at"], "stripes flowed": line["at"] - flowing_s(line)}
            elif line["message"].startswith(f"launched {ready.id}"):
                steps["launched"] = line["at"]
        return {step: at - sent for step, at in steps.items()}

    def _show_origin(self, version: str, span: Span) -> None:
        lines = (line for node in self._plan.agents for line in self._record.log(node.name))
        fetches = [line["sources"] for line in lines if line["message"] == f"fetched {version}"]
        peers = {node.name for node in self._plan.agents}
        readers = sum(any(source[1] not in peers for source in sources) for sources in fetches)
        sent = (
            self._record.link_share(ORIGIN, span, True) * self._plan.origin_bytes_per_s * (span[1] - span[0])
        )
        print(f"  {readers} of {len(fetches)} fetches read the origin", end="")
        print(f", which sent {sent / size_of(version):.2f} copies with all its other traffic")

    def _show_return(self, fault: Fault, struck_at: float) -> None:
        hosts, mended_at = fault.machine_hosts(self._plan), struck_at + fault.lasts_s
        logs = (self._record.log(node.name) for node in self._plan.agents if node.host in hosts)
        times = (
            [x["at"] for x in log if x["message"].startswith("connected") and x["at"] > mended_at]
            for log in logs
        )
        back = [each[0] - struck_at for each in times if each]
        print(f"  {len(back)} struck machines had a controller again after {_halves(back, 1)} s")

    def _show_load(self, span: Span) -> None:
        record, plan, leader = self._record, self._plan, self._record.leader_at(span[1])
        for name in sorted((node.name for node in plan.controllers), key=lambda name: name != leader):
            stolen = record.host_share(plan.nodes[name].host, span, "stolen_s")
            print(f"  {name}{' leads' * (name == leader)}: {record.cores(name, span):.2f} cores", end="")
            print(f", its children {record.cores(name, span, of_children=True):.2f}; {stolen:.0%} stolen")
        print(f"  origin: {record.cores(ORIGIN, span):.2f} cores", end="")
        print(f"; the clients' host was {record.host_share(plan.client_host, span):.0%} busy")
        for counter in ("busy_s", "stolen_s"):
            shares = (record.host_share(host, span, counter) for host in plan.machine_hosts)
            print(f"  machines' hosts, {counter.removesuffix('_s')}: {spread(shares, 2)}")
        if self._with_profiles and leader:
            self._show_profile(leader, span)
            self._show_profile(next((n.name for n in plan.controllers if n.name != leader), leader), span)

    def _show_profile(self, name: str, span: Span) -> None:
        lines = self._record.noted("profile", self._plan.nodes[name].host)
        parts = [
            Counter(line["counts"]) for line in lines if span[0] < line["began"] + PROFILE_S / 2 < span[1]
        ]
        print(f"  cores in each function of {name}, with its callees, over {len(parts) * PROFILE_S} s:")
        for function, count in sum(parts, Counter()).most_common(45):
            print(f"    {count / (len(parts) * PROFILE_S * PROFILE_RATE):.3f} {function}")

    def _show_troubles(self, span: Span) -> None:
        record, kinds, waiting = self._record, Counter[str](), Counter[str]()
        for node in self._plan.nodes.values():
            lines = (line for line in record.log(node.name) if span[0] <= line["at"] < span[1])
            kinds.update(
                f"{node.role}: {generalised(line['message'])}" for line in lines if is_complaint(line)
            )
        for line in (line for line in record.noted("errors") if span[0] <= line["at"] < span[1]):
            kinds[f"client, {line['call']}: {generalised(line['reason']['message'])}"] += 1
        for poll in (poll for poll in record.noted("waiting") if span[0] <= poll["at"] < span[1]):
            waiting |= Counter({f"waiting at once: {kind}": count for kind, count in poll["kinds"].items()})
        for kind, count in (*kinds.most_common(8), *waiting.most_common(5)):
            print(f"  {count:6} x {kind}")

    def _floor_s(self, version: str) -> float:
        return size_of(version) / self._plan.link_bytes_per_s


def _halves(values: list[float], digits: int) -> str:
    """When half, 90% and all had come so far."""
    return ", ".join(f"{percentile(values, share):.{digits}f}" for share in (0.5, 0.9, 1.0))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("setup", type=Path)
    parser.add_argument("archives", type=Path)
    parser.add_argument("--profile", action="store_true", help="also show what the controllers computed")
    options = parser.parse_args()
    record = Record(Plan.load(options.setup), options.archives)
    report = Report(record, options.profile)
    for name in record.spans:
        report.show_scene(name)
    report.show_totals()
    raise SystemExit(not report.show_checks())


if __name__ == "__main__":
    main()
