"""Controllers that audit a real origin, and machines that may hold the last copies of its files."""

import asyncio
import os
import time
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest
from msgspec.structs import replace

from tests.support.origin.stand_in import noise, save, write_folder
from weightline.controller.departures import Departures
from weightline.controller.leader.audit import Audit
from weightline.controller.sessions.holders import Holders
from weightline.origin.evidence import Evidence
from weightline.origin.examiner import Examiner
from weightline.origin.store import Origin
from weightline.origin.stores import Stores
from weightline.policy.scheduler import machines, versions
from weightline.policy.scheduler.cache import SchedulerCache
from weightline.protocol.messages import Answer
from weightline.records.commands import SetDuty
from weightline.records.custody import Custodian, Custody
from weightline.records.machines import Duty, Inventory, Machine, MachineSpec
from weightline.records.reasons import WeightlineError
from weightline.records.reports import Presence, Report
from weightline.records.versions import Version

WEIGHTS = noise(3_000_000)


class Controllers:
    """A catalog, and audits of it that share nothing else."""

    def __init__(self, origin: Origin, folder: Path) -> None:
        self.origin, self.folder = origin, folder
        self.cache, self.reports = SchedulerCache(), {}
        self.leader, self.follower = self._audit(), self._audit()

    def _audit(self) -> Audit:
        async def submit(command):
            versions.record_damage(self.cache, command)

        catalog = SimpleNamespace(state=self.cache.state, loaded=True, format=2, cluster="")
        examiner = Examiner(self.origin.bucket, self.origin.copies)
        audit = Audit(
            catalog, lambda _: examiner, submit, lambda: True, time.time, self.reports, Stores(self.origin)
        )
        self.cache.listen(Version, lambda old, new: audit.catalog_changed([(old, new)]))
        return audit

    async def publish(self, name: str, **files: bytes) -> Version:
        manifest = await save(self.origin, name, write_folder(self.folder / name, files))
        self.cache.write(Version(name, manifest, 1, time.time()))
        return self.cache.version(name)

    def damaged(self, name: str) -> list[str]:
        return [each.path for each in self.cache.version(name).damage]


def rot(path: Path) -> None:
    before = path.stat()
    with path.open("r+b") as file:
        file.seek(-3, os.SEEK_END)
        file.write(b"rot")
    os.utime(path, ns=(before.st_atime_ns, before.st_mtime_ns))


class Fleet(Controllers):
    """Its machines answer a request to vouch as `conditions` says."""

    def __init__(self, origin, folder) -> None:
        super().__init__(origin, folder)
        self.conditions: dict[str, str] = {}
        self.catalog = SimpleNamespace(
            state=self.cache.state,
            loaded=True,
            recovering=False,
            barrier=AsyncMock(),
            cluster="a",
            generation=1,
            format=3,
        )
        telemetry = SimpleNamespace(reports=self.reports, presence=self._presence)
        self.holders = Holders(self.catalog, telemetry, self._ask, Stores(origin), None, None)
        self.examiner = Examiner(origin.bucket, origin.copies)
        self.departures = Departures(
            self.catalog, self.holders, self.leader, self._evidence, self.reports, time.monotonic, AsyncMock()
        )
        self.cache.listen(Machine, lambda old, new: self.departures.catalog_changed([(old, new)]))

    def _evidence(self) -> Evidence:
        return Evidence(Stores(self.origin), lambda _: self.examiner, keeps_reads=True)

    def add(self, name: str, *held: str, condition: str = "sound", remains: tuple[str, ...] = ()) -> None:
        duty = Duty.DRAINING if condition == "draining" else Duty.ACTIVE
        self.cache.write(Machine(name, MachineSpec("r0", 8, 0, 0, "", {}), 1, "process", duty=duty))
        self.cache.write(Inventory(name, 1, 1, held, ""))
        self.reports[name], self.conditions[name] = Report(name, 1, 1, 0, 0, remains=remains), condition
        for version in held:
            known = self.cache.state.custody.get(version) or Custody(version, 1, ())
            others = (each for each in known.custodians if each.machine != name)
            self.cache.write(
                replace(
                    known, custodians=(*others, Custodian(name, sound=True)), proving=(*known.proving, name)
                )
            )

    def _presence(self, name: str) -> Presence:
        return Presence.SILENT if self.conditions[name] == "silent" else Presence.HEARD

    async def _ask(self, name: str, question) -> Answer:
        if self.conditions[name] == "hung":
            await asyncio.Event().wait()
        checked = (question.version,)
        return Answer(0, checked=checked, damaged=checked * (self.conditions[name] == "damaged"))

    async def drain(self, names: tuple[str, ...]) -> None:
        machines.set_duty(self.cache, SetDuty(names, Duty.DRAINING))

    async def refusal(self, *names: str):
        with pytest.raises(WeightlineError) as refused:
            await self.departures.confirm(names)
        return refused.value.reason
