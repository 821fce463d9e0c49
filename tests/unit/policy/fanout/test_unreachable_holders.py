"""A receiver that the origin fails is offered every holder in turn, since it may reach only some."""

import pytest

from tests.support.policy.fanout import World
from tests.support.policy.scheduling import Fleet
from weightline.records.plans import FetchDetail, StripeState, stripe_count
from weightline.records.reports import CopyWork, Phase, Report

HOLDERS = 12


def offered(world: World, name: str, stripe: int = 0) -> set[str]:
    route = world.plans[name].route(stripe)
    return {peer.name for peer in (*route.peers, *route.last_resort)}


def offered_in(seconds: int, world: World, name: str) -> list[set[str]]:
    seen = []
    for _ in range(seconds):
        world.now += 1
        world.plan()
        seen.append(offered(world, name))
    return seen


def beside_holders(feed: StripeState) -> tuple[World, str]:
    world = World(1)
    world.add(HOLDERS, holders=True)
    (name,) = world.add(1)
    world.plan()
    world.feeds[name] = (feed,) * world.stripes
    return world, name


def test_a_receiver_with_no_source_is_offered_every_holder() -> None:
    world, name = beside_holders(StripeState(1000, origin_fails=True))
    assert set().union(*offered_in(40, world, name)) == set(world.holders)


@pytest.mark.parametrize("feed", [StripeState(1000), StripeState(0, origin_fails=True)])
def test_one_that_reads_the_origin_or_has_its_stripe_keeps_its_plan(feed: StripeState) -> None:
    world, name = beside_holders(feed)
    first = offered(world, name)
    assert offered_in(40, world, name) == [first] * 40


def test_the_holder_that_it_has_found_stays_in_its_plan_while_another_stripe_looks_on() -> None:
    world, name = beside_holders(stuck := StripeState(1000, origin_fails=True))
    first = offered(world, name)
    found = min(offered_in(7, world, name)[-1] - first)
    world.feeds[name] = (StripeState(1000, found, origin_fails=True), stuck)
    assert all(found in each for each in offered_in(40, world, name))


@pytest.mark.parametrize("depth", [1, 2])
def test_nobody_is_left_waiting_behind_a_receiver_that_reaches_no_source(depth: int) -> None:
    world = World(1)
    world.add(1, holders=True)
    everyone = world.add(12)
    world.plan()
    parents = {world.parent(name, 0) for name in everyone}
    walled = next(name for name in everyone if name in parents and world.depth(name, 0) == depth)
    for name in everyone:
        sources = (world.parent(name, stripe) for stripe in range(world.stripes))
        feeds = tuple(StripeState(2**26, source) for source in sources)
        world.feeds[name] = (StripeState(2**26, origin_fails=True),) * len(feeds) if name == walled else feeds
    offered_in(2, world, walled)
    assert walled not in {parent for parent, _ in world.edges()}


def test_among_hundreds_of_holders_each_is_offered_long_before_the_start_times_out() -> None:
    fleet, offered_so_far = Fleet(301), set[str]()
    fleet.publish("a:1")
    fleet.start("a:1", 300)
    fleet.run(1)
    (start,) = fleet.start("a:1")
    stripes = (StripeState(1000, origin_fails=True),) * stripe_count(1_000_000)
    work = CopyWork("a:1", Phase.FETCHING, 0, 1_000_000, detail=FetchDetail(stripes=stripes))
    report = Report(start.machine, fleet.catalog.machines[start.machine].incarnation, 0, 1, 0, work=(work,))
    for second in range(150):
        fleet.scheduler.hear(report, fleet.now + second)
        if guidance := fleet.scheduler.step(fleet.now + second).guidance.get(start.machine):
            offered_so_far |= {peer.name for route in guidance.plans["a:1"].routes for peer in route.peers}
    assert offered_so_far == fleet.catalog.holders["a:1"].keys()
