"""The result of playing a workload, live or simulated."""

import math
from collections import Counter, defaultdict
from collections.abc import Iterable, Mapping, Sequence
from statistics import fmean

from msgspec import Struct

from weightline.lab.workloads.fleet import ORIGIN
from weightline.lab.workloads.model import Awaited, Workload
from weightline.records.base import Data
from weightline.records.units import format_bytes


class Sample(Data):
    """What happened to one replica."""

    version: str
    at_s: float
    """When it was due to be requested."""
    wait_s: float | None
    """From then until its server was ready. None if that never happened."""
    fetch_wait_s: float = 0.0
    """The part of the wait spent getting weights onto the machine."""
    fetched: bool = False
    refused: bool = False
    moved: bool = False
    label: str | None = None
    estimate_s: float | None = None
    """For `anywhere`: the wait that was expected."""


Crossings = Counter[tuple[str, str, str | None]]
"""Bytes by the place that sent them, the place that received them, and their version if they are of one."""


class LabelFigures(Struct, frozen=True):
    """The waits of the replicas with one label."""

    replicas: int
    not_ready: int
    wait_mean_s: float
    wait_p99_s: float
    floor_s: float
    """For its largest version, in its slowest site."""


class Traffic(Struct):
    received_bytes: int = 0
    sent_bytes: int = 0


class SiteFigures(Traffic):
    """What a site, or the origin, exchanged with all the others."""

    versions: dict[str, Traffic] = {}


class Summary(Struct, frozen=True):
    """Covers events from `measure_from_s`. The `wait_` figures are of replicas that became ready."""

    workload: str
    policy: str
    simulated: bool
    starts: int
    refused: int
    failed: int
    """Not refused, and never ready."""
    waited_share: float
    wait_mean_s: float
    wait_p50_s: float
    wait_p99_s: float
    wait_max_s: float
    fetch_wait_mean_s: float
    """A replica that never became ready counts as one whole fetch."""
    floor_s: float
    fetched_bytes: int
    origin_bytes: int
    violations: int
    labels: dict[str, LabelFigures]
    sites: dict[str, SiteFigures]
    estimate_error_p90: float | None = None
    """How far estimates were off, as a share of the wait."""

    def rows(self) -> dict[str, str]:
        """The results as labelled text."""
        return {
            "starts": f"{self.starts:,}",
            "refused": f"{self.refused:,}",
            "failed": f"{self.failed:,}",
            "waited for a fetch": f"{self.waited_share:.2%}",
            "mean wait": f"{self.wait_mean_s:.3g} s",
            "median wait": f"{self.wait_p50_s:.3g} s",
            "p99 wait": f"{self.wait_p99_s:.3g} s",
            "longest wait": f"{self.wait_max_s:.3g} s",
            "mean fetch wait": f"{self.fetch_wait_mean_s:.3g} s",
            "floor": f"{self.floor_s:.3g} s",
            "fetched": format_bytes(self.fetched_bytes),
            "from the origin": format_bytes(self.origin_bytes),
            "violations": f"{self.violations:,}",
            **(
                {}
                if self.estimate_error_p90 is None
                else {"p90 error of estimates": f"{self.estimate_error_p90:.1%}"}
            ),
            **{
                f"{label}: mean, p99": f"{each.wait_mean_s:.3g} s, {each.wait_p99_s:.3g} s"
                for label, each in self.labels.items()
            },
            **{
                f"{name}: in, out": f"{format_bytes(each.received_bytes)}, {format_bytes(each.sent_bytes)}"
                for name, each in self.sites.items()
            },
        }


def percentile(values: Sequence[float], share: float) -> float:
    """The percentile by nearest rank, which is always a value that occurred."""
    return sorted(values)[max(0, math.ceil(share * len(values)) - 1)] if values else 0.0


def floor_s(workload: Workload) -> float:
    """The least time in which the measured versions could reach machines that hold none of them.

    It is the floor of a cold burst; mixed traffic has no single floor.
    """
    starts = [e for e in workload.events if isinstance(e, Awaited) and e.expect is None]
    before = {e.version for e in starts if e.at_s < workload.measure_from_s}
    after = {e.version for e in starts if e.at_s >= workload.measure_from_s}
    models = workload.models_by_name()
    known = {file for version in before | workload.preloaded() for file in models[version].distinct_files()}
    new = {
        file: size for v in after for file, size in models[v].distinct_files().items() if file not in known
    }
    measured = (event for event in starts if event.at_s >= workload.measure_from_s)
    one_copy_s = _one_copy_s(workload, _stored_bytes(workload), measured)
    return max(one_copy_s, sum(new.values()) / workload.fleet.origin_bytes_per_s)


def _stored_bytes(workload: Workload) -> dict[str, int]:
    """The most that one machine needs of each version."""
    return {
        name: max(sum(part.distinct_files().values()) for part in model.of_members())
        for name, model in workload.models_by_name().items()
    }


def _one_copy_s(workload: Workload, sizes: Mapping[str, int], starts: Iterable[Awaited]) -> float:
    """The longest that one of these starts needs for its bytes to reach the disk of a healthy machine."""
    fleet = workload.fleet
    times = (
        sizes[version] / min(fleet.path_bytes_per_s(site), fleet.disk_bytes_per_s or math.inf)
        for version, site in {(event.version, event.site) for event in starts}
    )
    return max(times, default=0.0)


def summarize(
    workload: Workload,
    samples: Sequence[Sample],
    *,
    policy: str,
    simulated: bool,
    fetched_bytes: int,
    origin_bytes: int,
    violations: int,
    crossings: Crossings,
) -> Summary:
    """Drops the samples of the warm-up. The byte counts must already leave it out."""
    measured = [sample for sample in samples if sample.at_s >= workload.measure_from_s]
    waits = sorted(sample.wait_s for sample in measured if sample.wait_s is not None)
    refused = sum(sample.refused for sample in measured)
    link = workload.fleet.link_bytes_per_s
    whole_fetch_s = {name: model.bytes / link for name, model in workload.models_by_name().items()}
    fetch_waits = [whole_fetch_s[s.version] if s.wait_s is None else s.fetch_wait_s for s in measured]
    errors = [abs(s.estimate_s / s.wait_s - 1) for s in measured if s.estimate_s and s.wait_s]
    return Summary(
        workload=workload.name,
        policy=policy,
        simulated=simulated,
        starts=len(measured),
        refused=refused,
        failed=len(measured) - refused - len(waits),
        waited_share=sum(sample.fetched for sample in measured) / max(1, len(measured)),
        wait_mean_s=fmean(waits or [0.0]),
        wait_p50_s=percentile(waits, 0.5),
        wait_p99_s=percentile(waits, 0.99),
        wait_max_s=percentile(waits, 1.0),
        fetch_wait_mean_s=fmean(fetch_waits or [0.0]),
        floor_s=floor_s(workload),
        fetched_bytes=fetched_bytes,
        origin_bytes=origin_bytes,
        violations=violations,
        labels=_labels(workload, measured),
        sites=_sites(workload, crossings),
        estimate_error_p90=percentile(errors, 0.9) if errors else None,
    )


def _labels(workload: Workload, measured: Sequence[Sample]) -> dict[str, LabelFigures]:
    samples: defaultdict[str, list[Sample]] = defaultdict(list)
    for sample in measured:
        if sample.label is not None:
            samples[sample.label].append(sample)
    starts: defaultdict[str | None, list[Awaited]] = defaultdict(list)
    for event in workload.schedule():
        if isinstance(event, Awaited):
            starts[event.label].append(event)
    sizes, figures = _stored_bytes(workload), {}
    for label in starts:
        if label is not None and (group := samples.get(label)):
            waits = [sample.wait_s for sample in group if sample.wait_s is not None]
            figures[label] = LabelFigures(
                len(group),
                len(group) - len(waits),
                fmean(waits or [0.0]),
                percentile(waits, 0.99),
                _one_copy_s(workload, sizes, starts[label]),
            )
    return figures


def _sites(workload: Workload, crossings: Crossings) -> dict[str, SiteFigures]:
    names = [site.name for site in workload.fleet.sites]
    figures = {name: SiteFigures() for name in (*names, ORIGIN)} if names else {}
    for (sender, receiver, version), count in crossings.items() if names else ():
        figures[sender].sent_bytes += count
        figures[receiver].received_bytes += count
        if version and count:
            figures[sender].versions.setdefault(version, Traffic()).sent_bytes += count
            figures[receiver].versions.setdefault(version, Traffic()).received_bytes += count
    return figures
