"""Machines evict, drain and are forgotten only once their bytes are confirmed to be elsewhere."""

import asyncio
import time
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest
from msgspec.structs import replace

from tests.origin.test_known_damage import WEIGHTS, Controllers, rot
from tests.support.clusters import eventually, publish, run_replicas, weightline
from tests.support.origin import write_folder
from weightline.controller.departures import Departures
from weightline.controller.sessions.holders import Holders
from weightline.origin.examiner import Examiner
from weightline.policy.scheduler import machines
from weightline.protocol.messages import Answer, GivingUp, Needed, Vouched
from weightline.records.commands import ForgetMachines, SetDuty
from weightline.records.machines import Duty, Inventory, Machine, MachineSpec
from weightline.records.reasons import Code, WeightlineError
from weightline.records.reports import Presence, Report


class Fleet(Controllers):
    """Its machines answer a request to vouch as `conditions` says."""

    def __init__(self, origin, folder) -> None:
        super().__init__(origin, folder)
        self.conditions: dict[str, str] = {}
        self.catalog = SimpleNamespace(
            state=self.cache.state, loaded=True, recovering=False, barrier=AsyncMock()
        )
        telemetry = SimpleNamespace(reports=self.reports, presence=self._presence)
        self.holders = Holders(self.catalog, telemetry, self._ask)
        self.examiner = Examiner(origin.bucket, origin.copies)
        self.departures = Departures(
            self.catalog, self.holders, self.leader, self.examiner, self.reports, time.monotonic
        )

    def add(self, name: str, *held: str, condition: str = "sound", remains: tuple[str, ...] = ()) -> None:
        duty = Duty.DRAINING if condition == "draining" else Duty.ACTIVE
        self.cache.write(Machine(name, MachineSpec("r0", 8, 0, 0, "", {}), 1, "process", duty=duty))
        self.cache.write(Inventory(name, 1, 1, held, ""))
        self.reports[name], self.conditions[name] = Report(name, 1, 1, 0, 0, remains=remains), condition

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


@pytest.fixture
async def fleet(origin, tmp_path, monkeypatch):
    monkeypatch.setattr("weightline.controller.departures.WAIT_S", 60.0)
    monkeypatch.setattr("weightline.controller.sessions.holders.PATIENCE_S", 0.2)
    fleet = Fleet(origin.writer(), tmp_path)
    await fleet.publish("m:1", w=WEIGHTS)
    return fleet


@pytest.mark.parametrize("condition", ["silent", "hung", "damaged", "draining"])
async def test_only_a_sound_holder_that_answers_and_stays_makes_up_for_rot(origin, fleet, condition):
    fleet.add("m0", "m:1")
    fleet.add("m1", "m:1", condition=condition)
    rot(origin.holding(WEIGHTS))
    assert (await fleet.refusal("m0")).code is Code.CONFLICT and fleet.damaged("m:1") == ["w"]
    fleet.add("m1", "m:1")
    assert await fleet.departures.confirm(["m0"], fleet.drain) == ("m1",)


async def test_a_look_that_is_unfinished_or_fails_has_not_passed(fleet, monkeypatch):
    fleet.add("m0", remains=("m:1",))
    monkeypatch.setattr("weightline.controller.departures.WAIT_S", 0.01)
    answer = asyncio.get_running_loop().create_future()
    with monkeypatch.context() as slow:
        slow.setattr(fleet.examiner, "damage_in", lambda *_, **__: answer)
        unfinished = await fleet.refusal("m0")
        # A client takes a conflict for final, and so sets no other controller to reading.
        assert (unfinished.code, unfinished.cause) == (Code.CONFLICT, "last_copy_unchecked")
        monkeypatch.setattr("weightline.controller.departures.WAIT_S", 60.0)
        answer.set_exception(WeightlineError(Code.ORIGIN_UNAVAILABLE, "it answered 403"))
        assert "403" in (await fleet.refusal("m0")).message
    assert await fleet.departures.confirm(["m0"]) == ()


async def test_nobody_relies_on_a_machine_that_is_forgotten_on_the_strength_of_another(fleet):
    fleet.add("m0", "m:1")
    fleet.add("m1", "m:1")
    assert "drain m0 first" in (await fleet.refusal("m0")).message
    forgetting = ForgetMachines(("m0",), await fleet.departures.confirm(["m0"], fleet.drain))
    assert await fleet.holders.find(fleet.cache.version("m:1"), ["m1"], asker="m1") is None
    await fleet.drain(("m1",))
    with pytest.raises(WeightlineError, match="m1 was to keep"):
        machines.forget(fleet.cache, forgetting)


async def test_of_a_purged_or_unknown_version_only_the_files_that_others_have_are_needed(fleet):
    old = await fleet.publish("old:1", w=WEIGHTS, c=b"its own")
    fleet.cache.write(replace(old, retired=True, purged=True))

    async def answers(version: str) -> list:
        sent = []
        hashes = tuple(file.sha256 for file in old.manifest.files)
        await fleet.holders.answer("m0", GivingUp(1, version, hashes), sent.append)
        return sent

    expected = [Needed(1, fleet.cache.version("m:1").manifest.files), Vouched(1, None)]
    assert await answers("old:1") == await answers("foreign:1") == expected
    fleet.catalog.recovering = True
    assert await answers("later:1") == [Vouched(1, None)]
    fleet.add("m0", "later:1")
    assert "restored catalog" in (await fleet.refusal("m0")).message


def test_a_copy_that_another_machine_vouches_for_is_evicted_while_the_origin_is_away(up):
    cluster = up(machines=2, disk_bytes=50_000_000)
    publish(cluster, "old:1", 30_000_000, warm=2)
    publish(cluster, "new:1", 25_000_000, warm=0)
    with cluster.client() as client:
        eventually(lambda: len(list(client.copies(version="old:1"))) == 2)
        cluster.fault("pause", "origin")
        client.start("new:1")
        eventually(lambda: len(list(client.copies(version="old:1"))) == 1)


def test_rot_that_keeps_size_and_date_costs_no_last_copy(up, tmp_path):
    cluster = up(machines=1, disk_bytes=5_000_000)
    with cluster.client() as client:
        client.publish("m:1", write_folder(tmp_path / "m", {"w": WEIGHTS}), warm=1)
        publish(cluster, "new:1", 3_000_000, warm=0)
        eventually(lambda: list(client.copies(version="m:1")))
        objects = (cluster.layout.disk("origin") / "objects").iterdir()
        rot(next(path for path in objects if path.read_bytes() == WEIGHTS))
        assert "no_disk_space" in weightline("start", "new:1", cluster=cluster).stderr
        eventually(lambda: client.get_version("m:1").origin_broken)
        assert len(run_replicas(cluster, "m:1")) == 1
