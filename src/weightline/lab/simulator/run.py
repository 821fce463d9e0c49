"""Plays a workload's events and sums up what happened."""

import math
from collections import defaultdict
from dataclasses import dataclass
from random import Random

from msgspec.structs import replace

from weightline.lab.baseline import policy_of
from weightline.lab.simulator.clock import VirtualClock
from weightline.lab.simulator.cluster import SimulatedCluster
from weightline.lab.simulator.faults import Faults
from weightline.lab.workloads.model import Event, FaultEvent, PublishEvent, RetireEvent, StartEvent, Workload
from weightline.lab.workloads.summary import Sample, Summary, summarize
from weightline.policy.planner import PlannerSettings

_DAY_S = 86_400
_STEP_S = 0.005
"""The least time between two of the scheduler's batches when nothing else happens."""
_CHART_POINTS = 200


@dataclass(frozen=True)
class Result:
    """What one simulated run measured."""

    summary: Summary
    samples: list[Sample]
    """Those that were measured."""
    drive_writes_per_day: float
    unused_copies: int
    """Made during the measurement, never used, and still on a disk at its end."""
    fetched_by_time: list[tuple[float, float]]

    def rows(self) -> dict[str, str]:
        """The results as labelled text."""
        writes, unused = f"{self.drive_writes_per_day:.3g}", f"{self.unused_copies:,}"
        return self.summary.rows() | {"drive writes a day": writes, "unused new copies": unused}


def simulate(workload: Workload, settings: PlannerSettings, seed: int = 0) -> Result:
    """The planner is told the fleet's nominal rates, as in a cluster made by `up`."""
    fleet = workload.fleet
    told = replace(
        settings, link_bytes_per_s=fleet.link_bytes_per_s, origin_bytes_per_s=fleet.origin_bytes_per_s
    )
    return _Player(workload, told, seed).play()


class _Player:
    """One play of a workload on a simulated cluster."""

    def __init__(self, workload: Workload, settings: PlannerSettings, seed: int) -> None:
        self._workload = workload
        self._policy = policy_of(settings)
        self._clock = VirtualClock()
        self._cluster = SimulatedCluster(workload, settings, self._clock, Random(seed))
        self._faults = Faults(self._cluster, workload.fleet.racks, self._clock)
        self._models = {model.version: model for model in workload.models}
        self._unpublished: defaultdict[str, list[Event]] = defaultdict(list)
        self._pending = len(workload.events)
        self._copies_before: dict[str, tuple[str, ...]] = {}
        self._fetched_by_time: list[tuple[float, float]] = []
        self._preload(Random(seed))

    def _preload(self, rng: Random) -> None:
        cluster = self._cluster
        models = self._workload.published_at_outset()
        for model in models:
            cluster.publish(model)
        rng.shuffle(models)
        for model in models:
            for machine in rng.sample(cluster.machines, min(model.copies, len(cluster.machines))):
                machine.preload(cluster.manifests[model.version], -_DAY_S * rng.random())
        for machine in cluster.machines:
            machine.advance()
        cluster.step()

    def play(self) -> Result:
        workload, clock, cluster = self._workload, self._clock, self._cluster
        begin_s = workload.measure_from_s
        end_s = max((event.at_s for event in workload.events), default=0.0)
        clock.at(begin_s, self._begin_measuring)
        for point in range(_CHART_POINTS):
            clock.at(begin_s + max(0.0, end_s - begin_s) * point / _CHART_POINTS, self._note_bytes)
        for event in workload.schedule():
            clock.at(event.at_s, self._happen, event)
        while self._pending or cluster.unready or not self._copies_before:
            step_at = max(cluster.next_step_at(), clock.now + _STEP_S, self._faults.catalog_back_at)
            if math.isinf(next_at := min(clock.next_at(), step_at)):
                raise RuntimeError(f"{cluster.unready} starts would wait for ever")
            clock.advance_to(next_at)
            if clock.now >= self._faults.catalog_back_at:
                cluster.step()
        self._note_bytes()
        return self._result()

    def _happen(self, event: Event) -> None:
        cluster = self._cluster
        if isinstance(event, FaultEvent):
            self._faults.inject(event)
        elif self._clock.now < self._faults.catalog_back_at:
            self._clock.at(self._faults.catalog_back_at, self._happen, event)
            return
        elif isinstance(event, PublishEvent):
            if event.version not in cluster.state.versions:
                cluster.publish(self._models[event.version])
            for held_back in self._unpublished.pop(event.version, ()):
                self._happen(held_back)
        elif event.version not in cluster.state.versions:
            self._unpublished[event.version].append(event)
            return
        elif isinstance(event, RetireEvent):
            cluster.retire(event.version)
        elif isinstance(event, StartEvent):
            cluster.request(event)
        self._pending -= 1

    def _begin_measuring(self) -> None:
        network = self._cluster.network
        network.settle_all()
        network.fetched_bytes = network.origin_bytes = 0.0
        self._cluster.used_copies.clear()
        self._copies_before = {machine.name: machine.versions() for machine in self._cluster.machines}

    def _note_bytes(self) -> None:
        self._cluster.network.settle_all()
        self._fetched_by_time.append((self._clock.now, self._cluster.network.fetched_bytes))

    def _result(self) -> Result:
        workload, cluster = self._workload, self._cluster
        fleet, network = workload.fleet, cluster.network
        summary = summarize(
            workload,
            cluster.samples,
            policy=self._policy,
            simulated=True,
            fetched_bytes=round(network.fetched_bytes),
            origin_bytes=round(network.origin_bytes),
            violations=cluster.violations,
        )
        days = (self._clock.now - workload.measure_from_s) / _DAY_S
        unused = sum(
            (machine.name, version) not in cluster.used_copies
            for machine in cluster.machines
            for version in machine.store.usage.copies.keys() - self._copies_before[machine.name]
        )
        return Result(
            summary,
            [sample for sample in cluster.samples if sample.at_s >= workload.measure_from_s],
            network.fetched_bytes / (fleet.machines * fleet.disk_bytes * days) if days else 0.0,
            unused,
            self._fetched_by_time,
        )
