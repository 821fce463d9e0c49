"""Replacements for machines that vanish or lose power: when they are made, and what is fetched for them."""

import pytest
from msgspec import msgpack

from tests.support.policy.deployments import run_until
from tests.support.policy.scheduling import Fleet, manifest
from weightline.controller.sessions.agents import SILENT_AFTER_S
from weightline.policy.fanout.origin_turns import Cold
from weightline.policy.planner.settings import PlannerSettings
from weightline.policy.sites.origin_order import OriginNeeds
from weightline.records import commands
from weightline.records.deployments import DeploymentChanges, RollLimits
from weightline.records.plans import FetchDetail
from weightline.records.reports import CopyWork, Phase
from weightline.records.sites import Site
from weightline.records.starts import Start, StartSpec

FETCH_S = 10


def serving(machines: int, gpus: int = 1, **deployments: tuple[int, int, int]) -> Fleet:
    """Each deployment has its replicas, GPUs and machines. Only spares are warmed."""
    settings = PlannerSettings(link_bytes_per_s=1e6, origin_bytes_per_s=1e6, warming_share=0)
    fleet = Fleet(0, gpus, planner=settings)
    fleet.upgrade_agents()
    for index in range(machines):
        fleet.join(f"m{index}")
    for name, (replicas, width, size) in deployments.items():
        fleet.submit(commands.SaveVersion(manifest(f"{name}:1", size=FETCH_S * 10**6), gpus=width, warm=0))
        fleet.submit(
            commands.SetDeployment(name, StartSpec(f"{name}:1", machines=size), replicas, RollLimits())
        )
    fleet.run(60)
    return fleet


def well(fleet: Fleet) -> list[Start]:
    return [start for start in fleet.running() if start.machine and start.machine not in fleet.silent]


def copies(starts: list[Start]) -> set[tuple[str | None, str]]:
    return {(start.machine, start.spec.version) for start in starts}


def test_replacements_go_where_their_copies_were_fetched_from_the_first_silence():
    fleet = serving(24, 8, a=(16, 2, 1), b=(4, 8, 1), c=(12, 1, 1), d=(6, 4, 1))
    before = well(fleet)
    fleet.silence(*sorted({start.machine for start in before})[::3])
    fleet.run(1)
    fetches = fleet.fetches()
    assert len(fleet.catalog.starts) == len(before)
    run_until(fleet, lambda: len(fleet.catalog.starts) > len(before), 15 - SILENT_AFTER_S - 1)
    run_until(fleet, lambda: len(well(fleet)) == len(before), 1)
    assert copies(well(fleet)) - copies(before) == fetches != set()
    assert len({machine for machine, _ in fetches}) == len(fetches)


def test_a_short_silence_calls_the_fetch_off():
    fleet = serving(4, a=(1, 1, 1))
    (start,) = well(fleet)
    fleet.silence(start.machine)
    fleet.run(3)
    assert fleet.fetches()
    fleet.restore(start.machine)
    fleet.run(1)
    assert not fleet.fetches() and list(fleet.catalog.starts) == [start.name]


def test_machines_that_were_replaced_do_not_slow_the_next_replacement():
    fleet = serving(20, a=(10, 1, 1))
    for count in (6, 1):
        fleet.silence(*(start.machine for start in well(fleet)[:count]))
        run_until(fleet, lambda: len(well(fleet)) == 10, 15 - SILENT_AFTER_S + 1)
        assert not fleet.scheduler.liveness.suspects_itself
    fleet.silence(*fleet.catalog.machines.keys() - fleet.silent)
    assert fleet.scheduler.liveness.suspects_itself


@pytest.mark.parametrize("size", [1, 2])
@pytest.mark.parametrize("controllers_too", [False, True])
def test_after_a_power_cut_replicas_return_to_their_copies(size, controllers_too):
    fleet = serving(36, 8, a=(12, 2, size), b=(4, 8, 1), c=(12, 1, 1), d=(4, 4, size))
    before = well(fleet)
    fleet.silence(*fleet.catalog.machines)
    if controllers_too:
        fleet.fail_over()
    fetches = set()
    for name in sorted(fleet.silent, key=lambda name: (name != before[0].machine, name[::-1])):
        fleet.reboot(name)
        fleet.run(0.75, lambda: fetches.update(fleet.fetches()))
    fleet.run(2)
    assert len(well(fleet)) == len(before) and not fetches


def test_a_machine_that_does_not_boot_costs_the_time_of_one_fetch():
    fleet = serving(12, a=(2, 1, 1))
    first, second = (start.machine for start in well(fleet))
    fleet.silence(first, second)
    fleet.run(1)
    fleet.reboot(first)
    fleet.run(10 + FETCH_S)
    assert len(well(fleet)) == 1 and not fleet.fetches()
    run_until(fleet, lambda: len(well(fleet)) == 2, 4)


def test_other_starts_keep_off_a_spare_while_they_have_a_choice():
    fleet = serving(8, a=(1, 1, 1))
    fleet.publish("other:1")
    fleet.silence(well(fleet)[0].machine)
    fleet.run(1)
    ((spare, _),) = fleet.fetches()
    assert [start.machine == spare for start in fleet.start("other:1", 7)] == [False] * 6 + [True]


def turns_after_a_wipe(sites: int, source: str) -> dict[str, str]:
    """What each version waits for, once all machines but that of `high` are back with empty disks."""
    fleet = serving(3, high=(1, 1, 1), low=(1, 1, 1))
    fleet.submit(commands.MergeSites(tuple(Site(f"s{n}", "us", own=not n) for n in range(sites))))
    fleet.submit(commands.ChangeDeployment("high", DeploymentChanges(priority=1)))
    late = next(start.machine for start in well(fleet) if start.deployment == "high")
    fleet.silence(*fleet.catalog.machines)
    fleet.run(1)
    for name in sorted(fleet.silent - {late}):
        fleet.reboot(name, wiped=True)
    fleet.stuck = set(fleet.catalog.machines)
    fleet.work = lambda name: tuple(
        CopyWork(version, Phase.FETCHING, 0, FETCH_S * 10**6, detail=FetchDetail((source,)))
        for machine, version in fleet.fetches()
        if machine == name
    )
    fleet.run(2.5)
    return {tree: plan.behind for each in fleet.guidance.values() for tree, plan in each.plans.items()}


@pytest.mark.parametrize(("sites", "source"), [(1, "origin"), (2, "origin"), (2, "s1/gateway")])
def test_after_a_wipe_the_highest_priority_reads_the_origin_first_even_if_its_machine_is_late(sites, source):
    assert turns_after_a_wipe(sites, source) == {"high:1": "", "low:1": "high:1"}


@pytest.mark.parametrize("is_short", [False, True])
def test_a_wiped_site_lets_another_sites_higher_priority_have_the_origin_first(is_short):
    fleet = serving(1, low=(1, 1, 1))
    fleet.submit(commands.MergeSites((Site("here", own=True), Site("there"))))
    theirs = OriginNeeds((Cold("high:1", 1, True, 1, 10**9, 1e6),), is_short)
    entrances = fleet.scheduler._entrances
    entrances.origin_needs_elsewhere = lambda: [msgpack.decode(msgpack.encode(theirs), type=OriginNeeds)]
    (machine,) = fleet.catalog.machines
    fleet.silence(machine)
    fleet.run(1)
    fleet.reboot(machine, wiped=True)
    fleet.stuck, detail = {machine}, FetchDetail(("origin",))
    fleet.work = lambda _: (CopyWork("low:1", Phase.FETCHING, 0, 10**9, 1e6, detail=detail),)
    behind = set()
    for _ in range(12):
        fleet.run(0.5)
        behind |= {plan.behind for each in fleet.guidance.values() for plan in each.plans.values()}
    assert ("high:1" in behind) == is_short
    assert [each.version for each in entrances.origin_needs.cold] == ["low:1"]
