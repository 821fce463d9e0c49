"""Drives a Planner as the scheduler does, with copies that arrive when the test says so."""

from random import Random

from msgspec.structs import replace

from weightline.lab.baseline import chooser_for, settings_of
from weightline.policy.planner import Assignment, Planner
from weightline.policy.state import CatalogState
from weightline.records.catalog import Change, Deletion
from weightline.records.deployments import Deployment, RollLimits
from weightline.records.guidance import Wants
from weightline.records.machines import Inventory, Machine, MachineSpec
from weightline.records.manifests import MANIFEST_FORMAT, FileEntry, Manifest
from weightline.records.reasons import Reason
from weightline.records.reports import CopyWork, Phase, Report
from weightline.records.starts import Start, StartSpec, State
from weightline.records.versions import Version

GB = 10**9
LINK = GB
"""So a version of 10 GB takes 10 s."""


class Bench:
    def __init__(
        self, machines=0, racks=1, disk=100 * GB, lead=True, policy="weightline", memory=0, **settings
    ) -> None:
        self.now = 1_000_000.0
        self.clock_error = 0.0
        self.state = CatalogState()
        chosen = replace(settings_of(policy), **{"link_bytes_per_s": LINK} | settings)
        self.planner = Planner(
            self.state, chosen, Random(1), chooser_for(chosen), lambda: self.now - self.clock_error
        )
        self.wants: dict[str, Wants] = {}
        self._serial = 0
        for index in range(machines):
            self.add_machine(f"m{index}", rack=f"r{index % racks}", disk=disk, memory_bytes=memory)
            if memory:
                self.resident(f"m{index}")
        if lead:
            self.planner.lead(self.now)

    def apply(self, change: Change) -> None:
        self.planner.changed(*self.state.apply(change), self.now)

    def add_machine(self, name, rack="r0", gpus=8, disk=100 * GB, labels=None, runtimes=None, **more) -> None:
        runtimes = {"serve": ("max_len",)} if runtimes is None else runtimes
        # A little more, for the manifests and chunk lists of the weights that fill it.
        disk += disk // 1000
        spec = MachineSpec(
            rack, gpus, disk, disk, "", runtimes, next(iter(runtimes), None), labels or {}, **more
        )
        self.apply(Machine(name, spec, 1, "process"))
        self.planner.set_usable(name, True)

    def publish(self, name, size=10 * GB, gpus=8, files=None, **fields) -> None:
        """`files` gives sizes by digest."""
        entries = tuple(FileEntry(d, n, d, 1 << 20, d) for d, n in (files or {name: size}).items())
        manifest = Manifest(MANIFEST_FORMAT, name, entries)
        self.apply(Version(name, manifest, gpus, self.now, warm_requested_at=self.now, **fields))

    def amend(self, version, **fields) -> None:
        self.apply(replace(self.state.versions[version], **fields))

    def held(self, machine) -> tuple[str, ...]:
        return self.state.inventories[machine].versions if machine in self.state.inventories else ()

    def hold(self, machine, *versions) -> None:
        self.apply(Inventory(machine, 1, 1, tuple(dict.fromkeys(self.held(machine) + versions)), ""))

    def drop(self, machine, version) -> None:
        self.apply(Inventory(machine, 1, 1, tuple(v for v in self.held(machine) if v != version), ""))

    def start(self, version, replicas=1, **fields) -> list[Start | Reason]:
        spec = StartSpec(version, **{"gpus": self.state.versions[version].gpus} | fields)
        self.planner.requested(spec, replicas, self.now)
        return [self.place(spec) for _ in range(replicas)]

    def place(self, spec: StartSpec, deployment=None) -> Start | Reason:
        spot = self.planner.place(spec, self.now, deployment=deployment)
        if not isinstance(spot, Assignment):
            return spot
        self._serial += 1
        start = Start(
            f"s{self._serial}",
            spec,
            State.QUEUED,
            self.now,
            spot.machine,
            1,
            spot.gpus,
            deployment=deployment,
        )
        self.apply(start)
        return start

    def wait_for_room(self, deployment: str, spec: StartSpec | None) -> list[str]:
        """The machines on which that deployment then reserves GPUs."""
        if deployment not in self.state.deployments:
            self.apply(Deployment(deployment, spec, 1, RollLimits(), self.now))
        self.planner.wait_for_room(deployment, spec)
        return list(self.planner.queue.entries[deployment].awaited)

    def occupy(self, machine, version, gpus) -> Start:
        self._serial += 1
        start = Start(
            f"s{self._serial}", StartSpec(version, gpus), State.RUNNING, 0.0, machine, 1, (*range(gpus),)
        )
        self.apply(start)
        return start

    def stop(self, start: Start) -> None:
        self.apply(Deletion(Start, start.name))

    def progress(self, machine, version, share, rate=LINK) -> None:
        size = self.state.versions[version].manifest.bytes
        work = CopyWork(version, Phase.FETCHING, int(share * size), size, rate)
        self.planner.heard(Report(machine, 1, 1, 0, 0, work=(work,)), self.now)

    def resident(self, machine, *versions) -> None:
        """Reports these copies in memory, and a disk twice as fast as the link."""
        report = Report(machine, 1, 1, 0, 0, resident=versions, read_bytes_per_s=2 * LINK)
        self.planner.heard(report, self.now)

    def loading(self, version) -> set[str]:
        return {machine for machine, wants in self.wants.items() if version in wants.reread}

    def step(self, after_s=0.0) -> list[tuple[str, str]]:
        """Returns the moves made, as (from, to)."""
        self.now += after_s
        moves = []
        for start, spot in self.planner.moves(self.now):
            self.apply(replace(start, machine=spot.machine, gpus=spot.gpus, attempt=start.attempt + 1))
            moves.append((start.machine, spot.machine))
        self.wants |= self.planner.wants(self.now)
        return moves

    def fetching(self, version) -> set[str]:
        return {machine for machine, wants in self.wants.items() if version in wants.fetch}

    def finish(self, version) -> None:
        for machine in sorted(self.fetching(version)):
            self.hold(machine, version)
        self.step()

    def make_popular(self, version, waves, replicas=1) -> None:
        for _ in range(waves):
            self.now += 1_000
            self.planner.requested(StartSpec(version), replicas, self.now)
        self.now += 1_000
