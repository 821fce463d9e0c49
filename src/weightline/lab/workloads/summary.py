"""The result of playing a workload, live or simulated."""

import math
from collections.abc import Sequence
from statistics import fmean

from msgspec import Struct

from weightline.lab.workloads.model import StartEvent, Workload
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
        }


def percentile(values: Sequence[float], share: float) -> float:
    """The percentile by nearest rank, which is always a value that occurred."""
    return sorted(values)[max(0, math.ceil(share * len(values)) - 1)] if values else 0.0


def floor_s(workload: Workload) -> float:
    """The least time in which the measured versions could reach machines that hold none of them.

    It is the floor of a cold burst; mixed traffic has no single floor.
    """
    starts = [e for e in workload.events if isinstance(e, StartEvent) and e.expect is None]
    before = {e.version for e in starts if e.at_s < workload.measure_from_s}
    after = {e.version for e in starts if e.at_s >= workload.measure_from_s}
    known = {file for m in workload.models if m.version in before for file in m.distinct_files()}
    measured = [m.distinct_files() for m in workload.models if m.version in after]
    new = {file: size for files in measured for file, size in files.items() if file not in known}
    largest = max((sum(files.values()) for files in measured), default=0)
    fleet = workload.fleet
    return max(largest / fleet.link_bytes_per_s, sum(new.values()) / fleet.origin_bytes_per_s)


def summarize(
    workload: Workload,
    samples: Sequence[Sample],
    *,
    policy: str,
    simulated: bool,
    fetched_bytes: int,
    origin_bytes: int,
    violations: int,
) -> Summary:
    """Drops the samples of the warm-up. The byte counts must already leave it out."""
    measured = [sample for sample in samples if sample.at_s >= workload.measure_from_s]
    waits = sorted(sample.wait_s for sample in measured if sample.wait_s is not None)
    refused = sum(sample.refused for sample in measured)
    whole_fetch_s = {
        model.version: model.bytes / workload.fleet.link_bytes_per_s for model in workload.models
    }
    fetch_waits = [whole_fetch_s[s.version] if s.wait_s is None else s.fetch_wait_s for s in measured]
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
    )
