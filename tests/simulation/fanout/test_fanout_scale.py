"""Bounds on the depth of large bursts, and on the connections that a fault changes."""

import sys
from random import Random

import pytest

from tests.support.policy.fanout import LINK, World, version_of
from weightline.policy.fanout import Fanout

STRIPES = 4
COLD_DEPTH = {1_000: 8, 10_000: 11}


def fleet_of(count: int) -> World:
    return World(count // 40, version_of(600 * 10**6))


@pytest.mark.parametrize("count", COLD_DEPTH)
def test_a_new_leader_changes_no_connection_and_deaths_change_few(count: int) -> None:
    world, rng = fleet_of(count), Random(count)
    world.add(count)
    world.step()
    assert world.check() <= COLD_DEPTH[count]

    before, world.fanout = world.parents(), Fanout(LINK)
    world.plan()
    assert world.changes_since(before) == 0

    # The reader of the origin has the most to hand down: at most one set of children for each level.
    world.remove([next(child for parent, child in world.edges() if parent is None)])
    world.plan()
    assert world.changes_since(before) <= STRIPES * COLD_DEPTH[count]

    for new_leader in (False, True):
        world.step()
        before, dead = world.parents(), rng.sample(list(world.lacking), count // 20)
        world.remove(dead)
        if new_leader:
            world.fanout = Fanout(LINK)
        world.plan()
        assert world.changes_since(before) <= 1.5 * STRIPES * len(dead)
        assert world.check() <= COLD_DEPTH[count] + 3


@pytest.mark.parametrize("count", COLD_DEPTH)
def test_a_step_moves_nobody_and_adds_few_hops(count: int) -> None:
    world = fleet_of(count)
    for step in range(4):
        before = world.parents()
        world.add(count // 4)
        world.plan()
        assert world.changes_since(before) == 0
        assert world.check() <= COLD_DEPTH[count] + 4 * step
        world.skip(0.2)


@pytest.mark.parametrize("seed", range(3))
def test_machines_that_trickle_in_make_shallow_trees_and_are_moved_only_a_few_times(seed: int) -> None:
    world, rng, changes = fleet_of(1_000), Random(seed), 0
    while len(world.lacking) < 1_000:
        before = world.parents()
        world.add(rng.choice([1, 3, 10, 60]))
        world.plan()
        changes += world.changes_since(before)
        assert world.check() <= 2 * COLD_DEPTH[1_000] + 4
    assert changes <= 5 * STRIPES * len(world.lacking)


@pytest.mark.parametrize("floors", [0.1, 0.5, 1, 3])
def test_machines_that_join_one_by_one_make_a_bounded_chain_even_for_a_huge_version(floors: float) -> None:
    """Later machines cannot feed earlier ones, so only merging those that join close together shortens it."""
    world = World(10, version_of(140 * 10**9), Fanout(LINK, stripes_for=lambda *_: STRIPES), STRIPES)
    for _ in range(200):
        world.add(1)
        world.plan()
        world.advance(floors / 200)
    world.plan()
    assert world.check() <= 80


def test_trees_in_disorder_are_mended_in_steps_of_bounded_work() -> None:
    """So a new leader finds them if the last one's plans had reached only some of the machines."""
    world, rng = fleet_of(1_000), Random(1)
    world.add(1_000)
    world.step()
    for name in rng.sample(list(world.feeds), 100):
        world.feeds[name] = rng.choice(list(world.feeds.values()))
    world.fanout, calls = Fanout(LINK), [0]
    plan_in_steps = world.fanout.plan_in_steps

    def count(*_) -> None:
        calls[-1] += 1

    def counted(*arguments):
        for step in plan_in_steps(*arguments):
            calls.append(0)
            yield step

    world.fanout.plan_in_steps = counted
    sys.setprofile(count)
    try:
        world.plan()
    finally:
        sys.setprofile(None)
    assert max(calls) < 400_000
    world.check()


def test_trees_in_ruins_are_built_anew_without_a_search_for_each_feed(monkeypatch) -> None:
    world, rng = fleet_of(2_000), Random(2)
    world.add(2_000)
    world.step()
    world.remove(rng.sample(list(world.lacking), 700))
    world.fanout = Fanout(LINK)
    monkeypatch.delattr("weightline.policy.fanout.repair.Repair._choose")
    world.plan()
    assert world.check() <= COLD_DEPTH[1_000] + 1
