"""Plays a workload's events and sums up what happened."""

import math
from collections import Counter, defaultdict
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from random import Random
from statistics import fmean

import msgspec

from weightline.lab.baseline import Baseline, policy_of
from weightline.lab.simulator.anywhere import Anywhere
from weightline.lab.simulator.clock import VirtualClock
from weightline.lab.simulator.faults import hit_origin, outage_s
from weightline.lab.simulator.network import Origin
from weightline.lab.simulator.seniors import Seniors
from weightline.lab.simulator.site import SimulatedSite
from weightline.lab.simulator.wan import Wan
from weightline.lab.workloads.bases import bases_first, bases_of
from weightline.lab.workloads.expectations import ANSWER_WITHIN_S, Outcome, breaches
from weightline.lab.workloads.fleet import ORIGIN
from weightline.lab.workloads.model import (
    AttachEvent,
    DeleteEvent,
    Event,
    FaultEvent,
    Model,
    PublishEvent,
    RetireEvent,
    StartEvent,
    UpdateEvent,
    Workload,
)
from weightline.lab.workloads.summary import Sample, Summary, summarize
from weightline.policy.planner import PlannerSettings
from weightline.records.mirrors import FIRST_NAME

_DAY_S = 86_400
_FULL_SHARE = 0.98
"""A model's `copies` fill a disk no further."""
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
    proof_bytes: int
    """Read at the origin, so that last copies could go. They are not among the fetched bytes."""
    launches: int
    standby_gpus: float
    """The mean number of GPUs that standbys held."""

    def rows(self) -> dict[str, str]:
        """The results as labelled text."""
        writes, unused = f"{self.drive_writes_per_day:.3g}", f"{self.unused_copies:,}"
        rows = self.summary.rows() | {"drive writes a day": writes, "unused new copies": unused}
        launches = f"{self.launches / max(1, self.summary.starts - self.summary.refused):.2f}"
        of_standbys = {"launches a start": launches, "standbys' GPUs": f"{self.standby_gpus:,.0f}"}
        return rows | of_standbys if self.standby_gpus else rows


def simulate(workload: Workload, settings: PlannerSettings, seed: int = 0) -> Result:
    return _Player(workload, settings, seed).play()


class _Player:
    """One play of a workload."""

    def __init__(self, workload: Workload, settings: PlannerSettings, seed: int) -> None:
        self._workload = workload
        self._policy = policy_of(settings)
        self._clock = VirtualClock()
        self._saved: dict[str, Model] = {}
        self._base_names: dict[str, str] = {}
        self._saved_as: dict[str, str] = {}
        self._bases = {} if isinstance(settings, Baseline) else bases_of(workload.models)
        fleet = workload.fleet
        # Under a rival, each site pulls from the origin for itself.
        relays = fleet.sites and not isinstance(settings, Baseline)
        self._origin = Wan(fleet, self._clock, self._saved) if relays else Origin(fleet.origin_bytes_per_s)
        self._sites = {
            site.name: SimulatedSite(workload, site, settings, self._origin, self._clock, seed + index)
            for index, site in enumerate(workload.fleet.every_site())
        }
        self._clusters = [site.cluster for site in self._sites.values()]
        if self._origin.relays:
            self._origin.reliance_s = Seniors(fleet, self._sites).reliance_s
        self._anywhere = Anywhere(fleet, self._sites, settings, self._clock, self._at)
        for site in self._sites.values():
            site.cluster.on_lost = partial(self._ask_again, site)
            site.cluster.on_unattached = lambda event: self._at(self._clock.now, self._happen, event)
            site.cluster.saved, site.cluster.bases = self._saved, self._base_names
            site.cluster.updated = workload.updated_labels()
        self._models = {model.version: model for model in workload.models}
        self._publishes_left = Counter(e.saved_as for e in workload.events if isinstance(e, PublishEvent))
        self._unpublished: defaultdict[str, list[Event]] = defaultdict(list)
        self._done: set[int] = set()
        """The `id` of each event other than a start that was not refused."""
        self._pending = 0
        self._copies_before: list[list[tuple[str, ...]]] = []
        self._fetched_by_time: list[tuple[float, float]] = []
        self._standby_gpus: list[int] = []
        self._preload(Random(seed))

    def _preload(self, rng: Random) -> None:
        models = bases_first(self._workload.published_at_outset())
        for model in models:
            self._save(model.version, model)
            self._clusters[0].publish(model.version, model)
        sites = sorted(self._sites.values(), key=lambda site: site.indexes.start)
        machines = [machine for site in sites for machine in site.cluster.machines]
        manifests = self._clusters[0].manifests
        cluster_of = {machine: cluster for cluster in self._clusters for machine in cluster.machines}
        for disk in self._workload.preload:
            for age, version in enumerate(disk.versions, -len(disk.versions)):
                cluster_of[machines[disk.machine]].learn(version)
                machines[disk.machine].preload(manifests[version], age)
        rng.shuffle(models)
        for model in models:
            places = {*model.only_in}
            able = [m for m in machines if places & cluster_of[m].places] if places else machines
            for machine in rng.sample(able, min(model.copies, len(able))):
                if not machine.store.listed(model.version):
                    cluster_of[machine].learn(model.version)
                    machine.preload(manifests[model.version], -_DAY_S * rng.random(), _FULL_SHARE)
        for machine in machines:
            machine.advance()
        for cluster in self._clusters:
            cluster.step()

    def play(self) -> Result:
        workload, clock, sites = self._workload, self._clock, list(self._sites.values())
        begin_s = workload.measure_from_s
        end_s = max((event.at_s for event in workload.events), default=0.0)
        clock.at(begin_s, self._begin_measuring)
        for point in range(_CHART_POINTS):
            clock.at(begin_s + max(0.0, end_s - begin_s) * point / _CHART_POINTS, self._note_bytes)
        for event in workload.schedule():
            self._at(event.at_s, self._happen, event)
        while self._pending or any(c.unready for c in self._clusters) or not self._copies_before:
            step_at = max(min(map(_step_at, sites)), clock.now + _STEP_S)
            if math.isinf(next_at := min(clock.next_at(), step_at)):
                raise RuntimeError(f"{sum(c.unready for c in self._clusters)} starts would wait for ever")
            clock.advance_to(next_at)
            for site in sites:
                # Among many sites, most have nothing to decide at any one instant.
                if clock.now >= (_step_at(site) if sites[1:] else site.faults.catalog_back_at):
                    site.cluster.step()
                    site.sweep_at = site.cluster.next_step_at() if sites[1:] else math.inf
        self._note_bytes()
        return self._result()

    def _at(self, time: float, action: Callable[..., object], *arguments: object) -> None:
        """Schedules something that the run must not end without."""
        self._pending += 1
        self._clock.at(time, self._do, action, arguments)

    def _do(self, action: Callable[..., object], arguments: tuple[object, ...]) -> None:
        self._pending -= 1
        action(*arguments)

    def _once_serving(self, site: SimulatedSite, action: Callable[..., object], *arguments: object) -> None:
        if self._clock.now < site.faults.catalog_back_at:
            self._at(site.faults.catalog_back_at, self._once_serving, site, action, *arguments)
        else:
            action(*arguments)

    def _site_of(self, event: Event) -> SimulatedSite:
        return self._sites[event.site] if event.site else next(iter(self._sites.values()))

    def _happen(self, event: Event) -> None:
        site = self._site_of(event)
        # An event with `expect` gets one try, and the others are repeated until they get through.
        is_away = event.expect and site.faults.catalog_back_at > self._clock.now + ANSWER_WITHIN_S
        if isinstance(event, FaultEvent):
            self._inject(event)
        elif isinstance(event, PublishEvent):
            if is_away or (event.expect and not site.cluster.network.reaches_origin):
                self._end_publish(event)
            else:
                self._once_serving(site, self._publish, event)
        elif event.version not in self._saved and self._publishes_left[event.version]:
            self._unpublished[event.version].append(event)
        elif isinstance(event, StartEvent | AttachEvent) and is_away:
            site.cluster.refuse(event, event.replicas, event.at_s)
        elif isinstance(event, UpdateEvent):
            for each in self._sites.values():
                self._once_serving(each, each.cluster.update, event)
        elif isinstance(event, AttachEvent):
            site = next((s for s in (site, *self._sites.values()) if s.cluster.has_label(event.of)), site)
            self._once_serving(site, site.cluster.attach, event)
        elif isinstance(event, StartEvent):
            self._once_serving(site, self._request, site, event, event.replicas, event.at_s, math.inf)
        elif isinstance(event, RetireEvent | DeleteEvent) and not is_away:
            self._once_serving(site, self._remove, event)

    def _request(
        self, site: SimulatedSite, event: StartEvent, replicas: int, at_s: float, until_s: float
    ) -> None:
        if event.anywhere:
            self._anywhere.request(site, event, replicas, at_s, until_s)
        else:
            site.cluster.request(event, replicas, at_s, until_s)

    def _save(self, name: str, model: Model) -> None:
        self._saved[name] = model
        self._saved_as.setdefault(model.version, name)
        base = self._bases.get(model.version)
        if base and (saved_as := self._saved_as.get(base.version)) and saved_as not in self._origin.gone:
            self._base_names[name] = saved_as

    def _publish(self, event: PublishEvent) -> None:
        name, model = event.saved_as, self._models[event.version]
        if name not in self._saved:
            self._save(name, model)
            self._site_of(event).cluster.learn(self._base_names.get(name, ""))
            self._site_of(event).cluster.publish(name, model)
        saved = self._saved[name]
        if ({*saved.files}, {*saved.only_in}) == ({*model.files}, {*model.only_in}):
            self._done.add(id(event))
        self._end_publish(event)

    def _end_publish(self, event: PublishEvent) -> None:
        self._publishes_left[event.saved_as] -= 1
        for held_back in self._unpublished.pop(event.saved_as, ()):
            self._happen(held_back)

    def _remove(self, event: RetireEvent | DeleteEvent) -> None:
        home = self._site_of(event).cluster
        clusters = sorted(self._clusters, key=lambda cluster: cluster is not home)
        if any(cluster.network.is_cut for cluster in clusters) and len(clusters) > 1:
            return
        if not all(cluster.retire(event.version) for cluster in clusters):
            return
        starts = (start for cluster in clusters for start in cluster.state.starts.values())
        if isinstance(event, DeleteEvent) and any(start.spec.version == event.version for start in starts):
            return
        for cluster in clusters if isinstance(event, DeleteEvent) else ():
            if not cluster.purge(event.version):
                return
            self._origin.lose([event.version])
        self._done.add(id(event))

    def _ask_again(self, site: SimulatedSite, event: StartEvent, until_s: float) -> None:
        now = self._clock.now
        self._at(now, self._once_serving, site, self._request, site, event, 1, now, until_s)

    def _inject(self, event: FaultEvent) -> None:
        kind, _, which = event.target.partition(":")
        if kind == FIRST_NAME:
            return
        if kind == ORIGIN:
            hit_origin(self._origin, self._saved, event, self._clock)
            return
        if kind == "member":
            indexes = [
                site.indexes[i] for site in self._sites.values() for i in site.cluster.machines_of(which)
            ]
            if indexes:
                self._inject(msgspec.structs.replace(event, target=f"machine:{min(indexes)}"))
            return
        if kind == "machine":
            site = self._sites[self._workload.fleet.site_of(int(which)).name]
        else:
            site = self._sites[which] if kind == "site" else self._site_of(event)
        site.faults.inject(event)
        if event.kills and site.cluster.holds_beyond(back_at := self._clock.now + outage_s(event)):
            # Its losses show only once it is over.
            self._at(back_at + ANSWER_WITHIN_S, lambda: None)

    def _begin_measuring(self) -> None:
        for cluster in self._clusters:
            cluster.network.settle_all()
            cluster.network.fetched_bytes = cluster.network.proof_bytes = 0.0
            cluster.used_copies.clear()
            cluster.launches = 0
        self._origin.take_crossings()
        self._copies_before = [[machine.versions() for machine in c.machines] for c in self._clusters]

    def _note_bytes(self) -> None:
        for cluster in self._clusters:
            cluster.network.settle_all()
        self._fetched_by_time.append((self._clock.now, sum(c.network.fetched_bytes for c in self._clusters)))
        self._standby_gpus.append(sum(cluster.standbys.gpus for cluster in self._clusters))

    def _result(self) -> Result:
        workload, clusters = self._workload, self._clusters
        fleet, fetched_bytes = workload.fleet, self._fetched_by_time[-1][1]
        samples = [sample for cluster in clusters for sample in cluster.samples]
        done = self._done.union(*(cluster.served for cluster in clusters))
        played = [
            (e, Outcome.DONE if id(e) in done else Outcome.REFUSED) for e in workload.schedule() if e.expect
        ]
        crossings = self._origin.take_crossings()
        summary = summarize(
            workload,
            samples,
            policy=self._policy,
            simulated=True,
            fetched_bytes=round(fetched_bytes),
            origin_bytes=sum(count for (sender, _, _), count in crossings.items() if sender == ORIGIN),
            violations=sum(cluster.violations for cluster in clusters) + len(list(breaches(played))),
            crossings=crossings,
        )
        days = (self._clock.now - workload.measure_from_s) / _DAY_S
        unused = sum(
            (machine.name, version) not in cluster.used_copies
            for cluster, before in zip(clusters, self._copies_before, strict=True)
            for machine in cluster.machines
            for version in machine.store.usage.copies.keys() - before[machine.index]
        )
        return Result(
            summary,
            [sample for sample in samples if sample.at_s >= workload.measure_from_s],
            fetched_bytes / (fleet.machines * fleet.disk_bytes * days) if days else 0.0,
            unused,
            self._fetched_by_time,
            round(sum(cluster.network.proof_bytes for cluster in clusters)),
            sum(cluster.launches for cluster in clusters),
            fmean(self._standby_gpus),
        )


def _step_at(site: SimulatedSite) -> float:
    return max(min(site.sweep_at, site.cluster.next_step_at()), site.faults.catalog_back_at)
