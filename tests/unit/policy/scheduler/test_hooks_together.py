"""Attachments and reloads on the same replicas keep each other's promises."""

import pytest
from msgspec.structs import replace

from tests.support.policy.attaching import CHAT, AttachingFleet
from tests.support.policy.deployments import change
from tests.support.policy.reloading import ReloadingFleet
from tests.support.policy.scheduling import Fleet
from weightline.records import commands
from weightline.records.attachments import Stage
from weightline.records.levels import LEVEL
from weightline.records.loads import MAIN, Ability
from weightline.records.reports import Holding
from weightline.records.starts import Start, StartSpec


class LiveFleet(AttachingFleet, ReloadingFleet):
    def join(self, name: str, process_id: str = "first") -> None:
        self.spec = replace(self.spec, level=LEVEL, abilities={"checksum": (Ability.ATTACH, Ability.RELOAD)})
        Fleet.join(self, name, process_id)

    def _holding(self, start: Start) -> Holding:
        attached = (load for load in super()._holding(start).loads if load.name != MAIN)
        held = ReloadingFleet._holding(self, start)
        return replace(held, loads=(*held.loads, *attached))


@pytest.mark.parametrize(("replicas", "unavailable", "drain_s"), [(1, 0, 1), (2, 1, 0), (5, 2, 2)])
def test_a_reloading_roll_leaves_no_attachment_without_its_replica(replicas, unavailable, drain_s):
    fleet, aliases, counts = LiveFleet(replicas + 1), "abcdef", set()
    fleet.scale("m:1", replicas, max_unavailable=unavailable, drain_s=drain_s)
    fleet.run(5)
    for alias in aliases:
        fleet.attach(alias, "a:1", 1)
    fleet.run(3)
    for version in ("m:2", "m:1"):
        change(fleet, version=version, reload=True)
        fleet.run(30, lambda: counts.update(len(fleet.routed(alias)) for alias in aliases))
        assert [start.spec.version for start in fleet.offered()] == [version] * replicas
    assert min(counts) == 1 and len(fleet.hooks_run) == 2 * replicas


@pytest.mark.parametrize("drain_s", [0, 1])
@pytest.mark.parametrize("fails_over", [False, True])
def test_a_group_is_given_one_hook_at_a_time(drain_s, fails_over):
    fleet = LiveFleet(2)
    fleet.scale(StartSpec("m:1", machines=2), 1, max_unavailable=1, drain_s=drain_s)
    fleet.run(5)
    (group,) = fleet.offered()

    def check() -> None:
        stages = [binding.stage for binding in fleet.catalog.bindings.values()]
        reloads = fleet.catalog.starts[group.name].is_loading
        assert stages.count(Stage.LOADING) + stages.count(Stage.DETACHING) + reloads <= 1

    for alias in "abcdef":
        fleet.attach(alias, "a:1")
    fleet.run(10, check)
    for alias in "abgh":
        fleet.attach(alias, "a:2")
    for alias in "cd":
        fleet.submit(commands.Detach(CHAT, alias))
    change(fleet, version="m:2", reload=True)
    fleet.run(1.5, check)
    if fails_over:
        fleet.fail_over()
    fleet.run(20, check)
    assert [(start.name, start.spec.version) for start in fleet.offered()] == [(group.name, "m:2")]
    versions = {each.alias: fleet.routed(each.alias)[group.name] for each in fleet.catalog.bindings.values()}
    assert versions == dict.fromkeys("ef", "a:1") | dict.fromkeys("abgh", "a:2")
