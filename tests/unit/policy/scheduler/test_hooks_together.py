"""Attachments and reloads on the same replicas keep each other's promises."""

import pytest
from msgspec.structs import replace

from tests.support.policy.attaching import CHAT, AttachingFleet
from tests.support.policy.deployments import change
from tests.support.policy.reloading import ReloadingFleet
from tests.support.policy.scheduling import Fleet
from weightline.policy.orders import orders_for
from weightline.records import commands
from weightline.records.attachments import Stage
from weightline.records.levels import LEVEL
from weightline.records.loads import HOOK_MISSED, MAIN, Ability, Load, Step
from weightline.records.reasons import Code, Reason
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


def group_with_adapter() -> LiveFleet:
    fleet = LiveFleet(2)
    fleet.scale(StartSpec("m:1", machines=2), 1, max_unavailable=1, drain_s=0)
    fleet.run(5)
    fleet.attach("a", "a:1")
    fleet.run(3)
    return fleet


@pytest.mark.parametrize("reloads", [False, True])
def test_the_other_members_are_told_when_rank_0_has_returned_from_its_hook(reloads):
    fleet, reports, busy = group_with_adapter(), {}, set()

    def holding(start: Start, fresh=fleet._holding) -> Holding:
        if start.rank not in busy or (reloads and not start.is_loading):
            reports[start.rank] = fresh(start)
        return reports[start.rank]

    def awaiting() -> list[int]:
        orders = (orders_for(fleet.catalog, each, 1, 1) for each in fleet.catalog.machines.values())
        return [s.rank for each in orders for s in each.starts for x in each.wanted_by(s) if x.awaits_head]

    fleet._holding = holding
    fleet.run(1)
    busy.update((0, 1))
    change(fleet, version="m:2", reload=True) if reloads else fleet.submit(commands.Detach(CHAT, "a"))
    fleet.run(4)
    assert awaiting() == [1]
    fleet.fail_over()
    busy.remove(0)
    fleet.run(4)
    assert not awaiting()


def test_a_group_loads_again_what_a_member_has_missed():
    fleet = group_with_adapter()
    (first,) = fleet.catalog.bindings.values()
    missed = Load(*first.key(1), Step.UNLOADING, Reason(Code.NOT_READY, "it listened late", HOOK_MISSED))
    fleet.held[first.servers[1]][missed.key] = missed
    fleet.delays = lambda _, load: load is missed
    fleet.run(1)
    assert not fleet.routed("a") and not fleet.loaded(first.servers[0])
    fleet.delays = lambda *_: False
    fleet.run(4)
    assert fleet.routed("a") and first.name not in fleet.catalog.bindings
