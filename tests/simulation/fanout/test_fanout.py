"""The plans that the fan-out planner makes, checked from the outside."""

from collections import Counter
from itertools import combinations, product
from random import Random

import pytest

from tests.support.policy.fanout import LINK, SIZE_BY_STRIPES, World, version_of
from weightline.policy.fanout import Fanout, Receiver
from weightline.records.plans import FetchDetail, FetchPlan, Peer, StripeState
from weightline.records.reports import CopyWork, Phase


@pytest.mark.parametrize(
    ("count", "racks"), [(1, 1), (2, 2), (5, 1), (16, 10), (330, 10), (1000, 25), (300, 300)]
)
@pytest.mark.parametrize("holders", [0, 1])
@pytest.mark.parametrize("stripes", SIZE_BY_STRIPES)
def test_a_cold_burst_is_shallow_and_sends_one_copy_into_each_rack(
    count: int, racks: int, holders: int, stripes: int
) -> None:
    world = World(racks, version_of(SIZE_BY_STRIPES[stripes]))
    assert world.stripes == stripes
    world.add(holders, holders=True)
    world.add(count)
    world.plan()
    # A binary tree of 1,000 has 10 levels at best. Keeping to racks adds three, and a holder's rack one.
    assert world.check() <= (13 + holders if (stripes, count) == (2, 1000) else 12)
    entering, leaving = world.crossings()
    assert max([*entering.values(), *leaving.values()], default=0) <= world.stripes
    assert sum(parent is None for parent, _ in world.edges()) == (0 if holders else world.stripes)
    assert world.plan() == {}


def test_a_huge_version_is_planned_like_any_other() -> None:
    world = World(50, version_of(800 * 10**9, files=200), stripes=12)
    world.add(1000)
    world.plan()
    assert world.fanout.stripes(world.version) == 12
    assert world.check() <= 10


def test_holders_feed_their_own_racks_directly() -> None:
    world = World()
    world.add(100, holders=True)
    world.add(50)
    world.plan()
    assert world.check() == 1
    assert world.crossings() == (Counter(), Counter())


@pytest.mark.parametrize("seed", range(10))
@pytest.mark.parametrize("count", [200, 330])
def test_slow_machines_are_found_and_hold_nobody_up(count: int, seed: int) -> None:
    world = World()
    everyone = world.add(count)
    slow = set(Random(seed).sample(everyone, count // 20))
    world.down = world.up = dict.fromkeys(slow, LINK / 4)
    world.run(3)
    assert world.fanout.slow("m:1") == slow
    assert all(child in slow for parent, child in world.edges() if parent in slow)
    assert world.time_for(set(everyone) - slow) < 1.1
    assert world.time_for(slow) < 4.3


@pytest.mark.parametrize("holder", [False, True])
def test_a_machine_that_only_sends_slowly_stops_being_a_source(holder: bool) -> None:
    world = World()
    world.add(2 * holder, holders=True)
    everyone = world.add(60)
    world.up = {"m0": LINK / 4}
    world.run(3)
    assert all(parent != "m0" for parent, _ in world.edges())
    assert world.fanout.slow("m:1") == set()
    assert world.time_for(set(everyone)) < 1.1


@pytest.mark.parametrize("rack", ["r0", "r1", "r2", "r3", "r4"])
def test_a_rack_with_a_slow_uplink_holds_no_other_up(rack: str) -> None:
    """Some of these racks read the origin, some only forward, and one does neither."""
    world = World(5)
    everyone = world.add(100)
    world.uplinks = {rack: LINK / 4}
    behind = {name for name in everyone if world.peers[name].rack == rack}
    assert world.time_for(set(everyone) - behind) < 1.15
    assert world.fanout.slow("m:1") == behind


@pytest.mark.parametrize("rack", ["r0", "r1", "r2", "r3", "r4"])
@pytest.mark.parametrize("stripes", SIZE_BY_STRIPES)
def test_a_rack_that_only_sends_slowly_holds_nobody_up(rack: str, stripes: int) -> None:
    world = World(5, version_of(SIZE_BY_STRIPES[stripes]))
    everyone = world.add(100)
    world.exits = {rack: LINK / 4}
    assert world.time_for(set(everyone)) < 1.15
    assert world.fanout.slow("m:1") == set()


def test_a_lull_is_forgiven_in_a_machine_that_has_kept_pace() -> None:
    world = World()
    world.add(60)
    world.run(10)
    before = dict(world.plans)
    world.down = {"m0": LINK / 4}
    world.run(1.5)
    assert world.plans == before
    world.run(2)
    assert world.fanout.slow("m:1") == {"m0"}


@pytest.mark.parametrize("seed", range(10))
def test_deaths_among_uneven_stripes_keep_only_single_machines_waiting(seed: int) -> None:
    rng, world = Random(seed), World()
    everyone = world.add(200)
    feeds = [(name, stripe) for name in everyone for stripe in range(world.stripes)]
    for _ in range(5):
        world.lulls = dict.fromkeys(rng.sample(feeds, 40), 0.2)
        world.run(1)
        world.lulls = {}
        world.run(1)
    before = set(world.edges())
    world.remove(rng.sample(everyone, 10))
    world.run(1.5)
    world.check()
    assert len(set(world.edges()) - before) < len(before) / 4
    waiting = [name for name, found in world.feeds.items() if not all(feed.bytes_per_s for feed in found)]
    assert len(waiting) <= 10


@pytest.mark.parametrize("count", [2, 50])
def test_machines_that_cannot_read_the_origin_are_fed_by_others(count: int) -> None:
    world = World()
    everyone = world.add(count)
    world.plan()
    world.locked_out = {child for parent, child in world.edges() if parent is None} - {everyone[-1]}
    assert world.time_for(set(everyone)) < 1.2


@pytest.mark.parametrize("stripes", SIZE_BY_STRIPES)
def test_a_machine_that_reads_the_origin_slowly_is_replaced(stripes: int) -> None:
    world = World(version=version_of(SIZE_BY_STRIPES[stripes]))
    everyone = world.add(50)
    world.plan()
    reader = next(child for parent, child in world.edges() if parent is None)
    world.reads = {reader: LINK / stripes / 2}
    assert world.time_for(set(everyone)) < 1.15


def test_a_slow_origin_is_held_against_no_reader() -> None:
    world = World()
    world.reads = dict.fromkeys(world.add(50), LINK / 8)
    first = world.plan()
    world.run(10)
    assert world.plans == first


@pytest.mark.parametrize(("holders", "count"), [(0, 1), (1, 1), (0, 3), (1, 3), (0, 12)])
def test_nobody_is_judged_slow_while_processors_set_the_pace(holders: int, count: int) -> None:
    world = World(racks=1, version=version_of(SIZE_BY_STRIPES[4]))
    world.add(holders, holders=True)
    everyone = world.add(count)
    world.computing = set(everyone)
    world.down = {name: LINK * (0.6 if number else 0.25) for number, name in enumerate(everyone)}
    first = world.plan()
    world.run(10)
    assert world.plans == first
    assert world.fanout.slow("m:1") == set()


def test_one_machine_that_lacks_its_processor_holds_no_fleet_up() -> None:
    world = World()
    everyone = world.add(60)
    world.down, world.computing = {"m0": LINK / 4}, {"m0"}
    assert world.time_for(set(everyone[1:])) < 1.1


def test_a_fleet_that_is_slow_throughout_is_left_alone() -> None:
    world = World()
    world.down = world.up = dict.fromkeys(world.add(60), LINK / 3)
    first = world.plan()
    world.run(5)
    assert world.plans == first
    assert world.fanout.slow("m:1") == set()


@pytest.mark.parametrize("failover", [False, True])
@pytest.mark.parametrize("stripes", SIZE_BY_STRIPES)
def test_deaths_move_few_connections_and_add_little_depth(stripes: int, failover: bool) -> None:
    """Each death leaves as many orphans as there are stripes. A tall one also displaces another feed."""
    moved = []
    for seed in range(120 if stripes == 2 else 30):
        world = World(version=version_of(SIZE_BY_STRIPES[stripes]))
        everyone = world.add(200)
        world.step()
        world.skip(0.25)
        before, depth = set(world.edges()), world.check()
        world.remove(Random(seed).sample(everyone, 10))
        if failover:
            world.fanout = Fanout(LINK)
        assert world.plan().keys() <= world.lacking.keys()
        assert world.check() <= depth + 2
        moved.append(len(set(world.edges()) - before) / (10 * stripes))
    assert max(moved) <= 1.5
    assert sum(moved) / len(moved) <= 1.25
    assert world.time_for(set(world.lacking)) < 1.05


def test_any_one_death_is_mended_without_the_planner() -> None:
    world = World(5)
    world.add(80)
    world.plan()
    plans = dict(world.plans)
    for dead in plans:
        world.lacking = {name: [1.0] * world.stripes for name in plans if name != dead}
        for name, plan in plans.items():
            routes = (type(route)(tuple(p for p in route.peers if p.name != dead)) for route in plan.routes)
            world.plans[name] = FetchPlan(tuple(routes))
        loads = Counter(parent for parent, _ in world.edges())
        assert loads[None] == world.stripes
        assert max(loads.values()) <= 2 * world.stripes
        assert all(world.depth(name, stripe) for name in world.lacking for stripe in range(world.stripes))


def test_late_joiners_disturb_nobody() -> None:
    world = World()
    early = world.add(50)
    world.run(5)
    late = world.add(50)
    assert world.plan().keys() == set(late)
    world.check()
    assert world.time_for(set(early)) < 1.03


def test_starts_that_trickle_in_do_not_form_a_chain() -> None:
    world = World()
    for _ in range(200):
        world.add(1)
        world.plan()
        world.now += 0.005
    world.now += 1
    world.plan()
    assert world.check() <= 12


def test_a_steady_ramp_does_not_choke_narrow_uplinks() -> None:
    world = World(fanout=Fanout(LINK, 4 * LINK))
    for _ in range(40):
        world.add(5)
        world.step()
    world.run(1.5)
    assert max(world.crossings()[0].values()) <= 4 * world.stripes
    assert world.time_for(set(world.lacking)) < 1.6


def test_machines_that_have_most_of_it_do_not_wait_on_those_that_have_none() -> None:
    world = World()
    world.add(20)
    nearly = world.add(20, done=0.75)
    assert world.time_for(set(nearly)) < 0.35


def test_a_machine_busy_with_an_urgent_fetch_forwards_no_other_version() -> None:
    first = World()
    first.add(5)
    first.plan()
    second = World(version=version_of(2**27, name="other:1"), fanout=first.fanout)
    second.idle = set(second.add(40)[:5])
    second.plan()
    assert all(child in second.idle for parent, child in second.edges() if parent in second.idle)


def test_spares_count_as_awaited_only_while_a_start_waits() -> None:
    world = World()
    names = world.add(10)
    world.idle = set(names[1:])
    assert all(plan.awaited for plan in world.plan().values())
    world.idle = set(names)
    assert {name for name, plan in world.plan().items() if not plan.awaited} == set(names)


@pytest.mark.parametrize("stripes", [3, 6, 8, 13, 24])
def test_any_number_of_stripes_fits_any_small_fleet(stripes: int) -> None:
    for racks, count, holders in product(range(1, 12), [*range(1, 14), 50], [0, 1, 3]):
        world = World(racks, fanout=Fanout(LINK, stripes_for=lambda *_: stripes), stripes=stripes)
        world.add(holders, holders=True)
        world.add(count)
        world.plan()
        assert world.check() <= 8


@pytest.mark.parametrize("stripes", [2, 4, 24])
@pytest.mark.parametrize("seed", range(40))
def test_plans_stay_sound_under_any_churn(seed: int, stripes: int) -> None:
    def elect(link: int | None) -> Fanout:
        return Fanout(link, stripes_for=lambda *_: stripes)

    rng = Random(seed)
    world = World(rng.choice([1, 3, 10]), version_of(30 * 10**6), elect(LINK), stripes)
    for _ in range(60):
        match rng.randrange(12):
            case 0 | 1:
                world.add(rng.choice([1, 1, 5, 30]), done=rng.choice([0, 0, 0, 0.5]))
            case 2:
                alive = [*world.lacking, *world.holders]
                world.remove(rng.sample(alive, min(len(alive), rng.choice([1, 2, 10]))))
            case 3 if world.lacking:
                name = rng.choice(list(world.lacking))
                world.up[name] = world.down[name] = LINK * rng.choice([0.1, 0.25, 0.6])
            case 4 if rng.random() < 0.3:
                world.fanout = elect(rng.choice([LINK, None]))
        world.plan()
        world.check()
        world.step()
    world.time_for(set(world.lacking))
    assert not world.lacking


def test_the_number_of_stripes_stays_for_a_burst_also_under_a_new_leader() -> None:
    version, fanout = version_of(128 * 2**20), Fanout(LINK, stripes_for=lambda *_: 5)

    def receivers(count: int, work: CopyWork | None = None) -> dict[str, Receiver]:
        return {f"m{n}": Receiver(Peer(f"m{n}", "r", f"h:{n}"), True, work) for n in range(count)}

    def counts(plans: dict[str, FetchPlan]) -> list[tuple[int | None, int]]:
        return [(plan.stripes, len(plan.routes)) for plan in plans.values()]

    assert counts(fanout.plan(version, receivers(6), {}, 0.0)) == [(5, 5)] * 6
    assert set(counts(fanout.plan(version, receivers(8), {}, 0.2))) == {(5, 5)}
    flowing = FetchDetail((), (StripeState(1000, None, 1000, 0.0, 1.0),) * 2)
    work = CopyWork(version.name, Phase.FETCHING, 0, 1, detail=flowing)
    new_leader = Fanout(LINK, stripes_for=lambda *_: 5)
    assert counts(new_leader.plan(version, receivers(6, work=work), {}, 0.3)) == [(2, 2)] * 6


def test_feeds_that_have_only_begun_draw_no_verdict() -> None:
    """A chunk takes longer than a report here, so the first rates are 0, or else those of an idle link."""
    world = World(version=version_of(SIZE_BY_STRIPES[4]), fanout=Fanout())
    everyone = world.add(200)
    first = world.plan()
    world.lulls = {(name, stripe): 0.05 for name in everyone[::7] for stripe in range(4)}
    world.run(2)
    world.lulls = {}
    world.run(5)
    assert world.plans == first


def test_a_machine_whose_disk_is_slow_stops_being_a_source_before_its_feeds_slow_down() -> None:
    world = World()
    world.add(60)
    world.run(2)
    world.disks = {"m0": LINK // 6}
    world.run(3)
    assert world.fanout.slow("m:1") == {"m0"}
    assert all(parent != "m0" for parent, _ in world.edges())


@pytest.mark.parametrize("stripes", SIZE_BY_STRIPES)
def test_spare_machines_read_the_origin(stripes: int) -> None:
    world = World(version=version_of(SIZE_BY_STRIPES[stripes]))
    world.idle = set(Random(stripes).sample(world.add(110), 10))
    world.plan()
    assert {child for parent, child in world.edges() if parent is None} <= world.idle


def test_a_large_version_has_few_stripes_on_a_fast_link() -> None:
    world = World(1, version_of(9 * 10**9, files=8), Fanout(25e9 / 8), stripes=8)
    world.add(3)
    assert {plan.stripes for plan in world.plan().values()} == {8}


@pytest.mark.parametrize("racks", [1, 4])
@pytest.mark.parametrize("holders", [0, 1])
def test_a_large_version_has_stripes_for_capped_connections_and_shares_the_work(
    racks: int, holders: int
) -> None:
    world = World(racks, version_of(9 * 10**9, files=8), stripes=24)
    world.add(holders, holders=True)
    everyone = world.add(3)
    assert {plan.stripes for plan in world.plan().values()} == {24}
    assert world.check() <= 3
    sent = Counter(parent for parent, _ in world.edges())
    assert [sent[name] for name in everyone] == [16] * 3


def test_a_new_leader_finds_a_high_slot_for_a_tall_orphan() -> None:
    def cold() -> World:
        world = World()
        world.add(200)
        world.step()
        return world

    first = cold()
    high = [name for name in first.lacking if first.depth(name, 0) <= 3]
    for dead in combinations(high, 2):
        world = cold()
        world.remove([*dead])
        world.fanout = Fanout(LINK)
        world.plan()
        assert world.check() <= first.check() + 2


@pytest.mark.parametrize("in_a_site", [False, True])
def test_only_a_lone_cluster_leaves_its_one_slow_holder_for_the_origin(in_a_site: bool) -> None:
    world = World()
    world.fanout.is_in_a_site = in_a_site
    [holder] = world.add(1, holders=True)
    world.up[holder] = LINK / 4
    world.add(12)
    world.run(10)
    assert any(parent is None for parent, _ in world.edges()) != in_a_site


@pytest.mark.parametrize(("count", "racks"), [(2, 1), (6, 1), (6, 2), (40, 4), (300, 10)])
@pytest.mark.parametrize("gateways", [{"m0"}, {"m1"}, {"m0", "m3"}])
@pytest.mark.parametrize("first", [0, 1])
def test_the_gateways_keep_a_whole_link_for_other_sites(count, racks, gateways, first) -> None:
    """With `first`, one machine's start comes before the others."""
    world = World(racks, version_of(SIZE_BY_STRIPES[4]))
    world.gateways = gateways
    for joining in (first, count - first):
        if world.add(joining):
            world.plan()
    world.run(0.5 * first)
    world.check()
    spare = world.fanout.burst(world.version.name).spare_slots()
    assert sum(spare[name] for name in gateways) >= world.stripes


@pytest.mark.parametrize(("is_spare", "share"), [(True, 0.1), (False, 0.5)])
def test_a_late_machine_does_not_replace_an_entrance_that_also_feeds_other_sites(is_spare, share) -> None:
    world = World(1, version_of(SIZE_BY_STRIPES[4]))
    (first,) = world.add(1, done=0.5)
    world.gateways, world.up[first], world.reads[first] = {"m0", "m1"}, share * LINK, LINK / 8
    world.run(2)
    late = world.add(1)
    world.idle = set(late * is_spare)
    world.run(10)
    assert not any(world.parent(first, stripe) for stripe in range(4))


def test_late_machines_leave_a_gateway_to_other_sites_once_another_holder_can_feed_them() -> None:
    world = World(1, version_of(SIZE_BY_STRIPES[4]))
    world.gateways = {"m0"}
    world.add(4, done=0.6)
    world.run(1)
    late = world.add(2)
    world.run(1)
    assert "m0" in dict(world.edges())
    while len(world.holders) < 4:
        world.step()
    world.run(1)
    assert [*world.lacking] == late and not {"m0", None} & {*dict(world.edges())}
    assert world.fanout.burst(world.version.name).spare_slots()["m0"] == world.stripes


@pytest.mark.parametrize(("done", "sends"), [(0.4, True), (0.1, False)])
def test_a_gateway_that_lags_a_little_goes_on_sending_its_own_copy(done, sends) -> None:
    world = World(1, version_of(2**30))
    world.gateways = {"m0"}
    world.add(1, done=done)
    world.add(3, done=0.6)
    world.run(2)
    assert ("m0" in world.fanout.burst(world.version.name).spare_slots()) == sends
