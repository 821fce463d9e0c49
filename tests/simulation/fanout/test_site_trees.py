"""No site waits for a slower one, and the origin sends about one copy."""

from collections import Counter
from random import Random
from statistics import mean

import pytest

from tests.support.policy.site_trees import SIZE, STRIPES, World, depth
from weightline.policy.sites.trees import MOST_WAITING, SiteTrees
from weightline.records.crossings import Need, Offer, Outlet
from weightline.records.plans import StripeState
from weightline.records.sites import ORIGIN

RATE = 10e6


def uneven(world: World, count: int, rng: Random, **settings: object) -> list:
    return [world.add(RATE * 4 ** -rng.random(), region=rng.choice("abc"), **settings) for _ in range(count)]


@pytest.mark.parametrize("count", [2, 8, 30, 100])
def test_uneven_sites_each_take_the_time_of_their_own_link(count: int) -> None:
    places = uneven(world := World(2 * RATE), count, Random(count))
    world.run()
    assert max(place.floors for place in places) < 1.1
    assert world.sent[ORIGIN] < 1.05


@pytest.mark.parametrize("regions", ["a", "abcd", "abcdefghijklmnop"])
@pytest.mark.parametrize(("count", "hops"), [(2, 2), (8, 4), (17, 4), (24, 5), (100, 6)])
def test_even_sites_make_the_shallowest_trees_wherever_they_lie(count: int, hops: int, regions: str) -> None:
    world, rng = World(), Random(1)
    for _ in range(count):
        world.add(RATE, region=rng.choice(regions))
    sources = world.plan()
    assert max(depth(sources, *edge) for edge in sources) <= hops
    assert max(Counter(sources.values()).values()) <= STRIPES


def test_few_copies_enter_a_region_of_many_sites() -> None:
    world, rng = World(), Random(1)
    regions = {world.add(RATE, region=(region := rng.choice("abcd"))).name: region for _ in range(100)}
    crossing = [regions[site] != regions.get(source) for (site, _), source in world.plan().items()]
    assert sum(crossing) / STRIPES <= 14


def test_sites_that_trickle_in_while_nothing_flows_form_no_chain() -> None:
    world = World(0)
    for _ in range(60):
        world.add(RATE)
        sources = world.plan()
    assert max(depth(sources, *edge) for edge in sources) <= MOST_WAITING + 3


@pytest.mark.parametrize("seed", range(5))
def test_rates_that_nobody_gave_are_learnt(seed: int) -> None:
    places = uneven(world := World(2 * RATE), 8, Random(seed), says=0)
    world.run()
    assert mean(place.floors for place in places) < 1.5
    assert world.now < 1.1 * SIZE / min(place.intake for place in places)
    assert world.sent[ORIGIN] < 1.5


@pytest.mark.parametrize(("count", "seed"), [*((8, seed) for seed in range(6)), (30, 0), (30, 3)])
def test_no_site_stays_far_below_a_rate_that_nobody_gave(count: int, seed: int) -> None:
    places = uneven(world := World(2 * RATE), count, Random(seed), says=0)
    world.run()
    assert max(place.floors for place in places) < 2


@pytest.mark.parametrize("fault", [{"rate": RATE / 10}, {"rate": 2 * RATE, "output": RATE / 10}])
def test_a_site_that_is_slower_than_it_says_stops_feeding_others(fault: dict) -> None:
    places = uneven(world := World(), 8, Random(1))
    world.add(says=2 * RATE, **fault)
    world.run()
    assert max(place.floors for place in places) < 1.3


def test_a_slow_holder_is_helped_by_the_origin() -> None:
    places = uneven(world := World(), 7, Random(2))
    world.add(RATE / 4, holds=True)
    world.run()
    assert max(place.floors for place in places) < 1.1
    assert world.sent[ORIGIN] < 1


@pytest.mark.parametrize("seed", range(5))
def test_with_the_origin_away_the_only_copy_is_sent_once(seed: int) -> None:
    uneven(world := World(0), 7, Random(seed))
    holder = world.add(RATE / 4, holds=True)
    world.run()
    assert world.sent[holder.name] < 1.1


def test_a_fast_latecomer_overtakes() -> None:
    world = World()
    slow = world.add(RATE / 8)
    world.run(60)
    fast = world.add(RATE)
    world.run()
    assert max(fast.floors, slow.floors) < 1.15


@pytest.mark.parametrize("seed", range(4))
def test_uneven_sites_that_trickle_in_are_not_left_under_slower_ones(seed: int) -> None:
    world, rng, places = World(3 * RATE), Random(seed), []
    for _ in range(12):
        places += uneven(world, 1, rng)
        world.run(8)
    world.run()
    assert max(place.floors for place in places) < 1.3


def test_a_new_planner_keeps_the_connections() -> None:
    uneven(world := World(), 20, Random(3))
    world.run(10)
    before, world.trees = world.plan(), SiteTrees(STRIPES)
    assert world.plan() == before


def test_whatever_a_guest_says_changes_no_trusted_sites_plan() -> None:
    worlds, rng = (World(), World()), Random(4)
    for world in worlds:
        uneven(world, 8, Random(5))
    for _ in range(60):
        sources = [*worlds[0].places, "liar", None]
        feeds = tuple(
            StripeState(rng.choice((0, 1, SIZE)), rng.choice(sources), rng.choice((0, 10**12)), 0.0, 1.0)
            for _ in range(STRIPES)
        )
        offer = Offer("a", (Outlet("liar", "g", "h:1"),), 10**12)
        lie = Need(rng.choice((1, 10**15)), feeds, offer, rng.choice((0, 1, 10**12)), guest=True)
        worlds[1].trees.hear("liar", lie, worlds[1].now)
        honest, lied_to = (world.plan() for world in worlds)
        assert honest == lied_to
        for world in worlds:
            world.trees.leave("liar") if rng.random() < 0.2 else None
            world.step()


@pytest.mark.parametrize("seed", range(40))
def test_every_site_finishes_while_others_come_and_go(seed: int) -> None:
    world, rng = World(), Random(seed)
    for _ in range(25):
        for _ in range(rng.choice((0, 1, 1, 5))):
            guest = rng.random() < 0.15
            holds = not guest and rng.random() < 0.05
            uneven(
                world,
                1,
                rng,
                says=rng.choice((None, None, 0, RATE)),
                gateways=rng.randrange(4),
                guest=guest,
                holds=holds,
            )
        if world.places and rng.random() < 0.3:
            world.remove(rng.choice([*world.places.values()]))
        if rng.random() < 0.1:
            world.trees = SiteTrees(STRIPES)
        feeders = [world.places[name] for name in world.plan().values() if name != ORIGIN]
        assert all(place.offer.outlets and not place.guest for place in feeders)
        world.run(rng.choice((0.5, 2, 10)))
    world.run(2_000)
    assert all(place.done_at for place in world.places.values())
