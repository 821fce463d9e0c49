"""The decisions of one stripe's fetch, against made-up sources on a made-up clock."""

import math
from random import Random

import pytest

from tests.support.transfer.stripe_world import CHUNK, LINK, PEERS, WALLED, A, B, C, World, from_time
from weightline.records.plans import Peer, Route
from weightline.records.reasons import Code
from weightline.transfer import stripe_events as events
from weightline.transfer.routing import ORIGIN
from weightline.transfer.wire import Keepalive

"""The rate of a peer whose packets are dropped."""


def test_a_source_at_a_fair_part_of_the_link_is_kept() -> None:
    world = World(Route((A, B), 3), {A: LINK / 10, B: LINK, ORIGIN: LINK}, chunks=500)
    world.run()
    assert [source for _, source in world.opened] == [A]


@pytest.mark.parametrize("at_s", [0.0, 0.3, 10.0, 19.9])
@pytest.mark.parametrize("rate", [8, 10_000, LINK / 100])
def test_a_slowdown_at_any_point_costs_a_few_seconds(at_s: float, rate: float) -> None:
    world = World(Route((A, B), 3), {A: from_time(at_s, LINK, rate), B: LINK, ORIGIN: LINK})
    assert world.run() < 20 + 6
    assert not world.sent[ORIGIN]


def test_a_source_that_is_a_little_slow_and_trickles_just_before_the_end_is_left() -> None:
    world = World(Route((A,), 3), {A: from_time(5.3, LINK / 25, 3000), ORIGIN: LINK}, chunks=24)
    assert world.run() < 5.3 + 10


@pytest.mark.parametrize("seed", range(40))
def test_the_one_good_source_is_found_among_any_others(seed: int) -> None:
    rng = Random(seed)
    sources = [*PEERS, ORIGIN]
    rates = {
        each: from_time(rng.uniform(0, 20), LINK, rng.choice([0, 8, 50_000, LINK / 100, WALLED]))
        for each in PEERS
    }
    rates |= {ORIGIN: rng.choice([8, LINK / 100]), rng.choice(sources): LINK}
    assert World(Route(tuple(PEERS), 4), rates).run() < 20 + 6 * len(sources)


def test_when_all_are_slow_it_settles_on_the_least_slow_and_warns_its_peers() -> None:
    world = World(Route((A, B), 3), {A: LINK / 400, B: LINK / 50, ORIGIN: LINK / 400}, chunks=600)
    world.run(100)
    assert world.machine.is_slow
    assert world.run() < 1.25 * 300


def test_sources_that_only_trickle_fail_the_fetch_with_a_reason() -> None:
    world = World(Route((A,), 3), {A: 100, ORIGIN: 100})
    assert world.run() < 200
    assert (world.failure.code, world.failure.cause) == (Code.STALLED, "slow_source")
    assert "0.1 kB/s" in world.failure.message


@pytest.mark.parametrize("rate", [10_000, 100_000, LINK / 50])
def test_a_slow_origin_that_is_the_only_source_is_read_to_the_end_by_this_machine_alone(rate: float) -> None:
    world = World(Route(), {ORIGIN: rate}, chunks=20)
    assert world.run() < 20 * CHUNK / rate + 5
    assert world.failure is None and len(world.opened) <= 2 and not world.machine.is_slow


def test_a_slow_source_is_noticed_across_short_turns() -> None:
    world = World(Route((A, B), 3), {A: LINK / 100, B: LINK}, chunks=50)
    for turn in range(1, 5):
        world.run(2.0 * turn)
        world.machine.handle(events.Interrupted(), world.now)
    assert world.sent[B] > 40


@pytest.mark.parametrize("admits_it", [False, True])
def test_only_the_machine_right_below_a_slow_one_moves(admits_it: bool) -> None:
    """Or a slow origin would send the whole tree to the origin."""
    world = World(Route((A, B), 3), {A: LINK / 100, B: LINK, ORIGIN: LINK}, chunks=50)
    world.keepalives[A] = Keepalive(advancing=True, slow=admits_it)
    world.run()
    assert (world.sent[B] > 40) == admits_it
    assert not world.sent[ORIGIN] and not world.machine.is_slow


def test_a_slow_disk_is_not_blamed_on_the_source_but_is_told_to_peers() -> None:
    world = World(Route((A, B), 3), {A: LINK, B: LINK, ORIGIN: LINK}, chunks=30)
    world.disk_bytes_per_s = LINK / 100
    world.run()
    assert world.sent == {A: 30} and world.machine.is_slow


@pytest.mark.parametrize(("other", "switches"), [(LINK, True), (LINK / 100, False)])
def test_with_nothing_to_compare_a_long_fetch_tries_one_other_source(other: float, switches: bool) -> None:
    world = World(Route((A,), 3), {A: LINK / 100, ORIGIN: other}, chunks=300, link=LINK / 100)
    world.run()
    assert (world.sent[ORIGIN] > 250) == switches and (world.sent[A] > 270) != switches


@pytest.mark.parametrize("origin_after_s", [0.3, 3, 10])
def test_behind_a_firewall_the_origin_is_read_in_its_turn_and_without_pause(origin_after_s: float) -> None:
    peers = tuple(Peer(f"p{n}", "r", f"p{n}:1") for n in range(7))
    world = World(Route(peers, origin_after_s), {**dict.fromkeys(peers, WALLED), ORIGIN: LINK / 2})
    world.run()
    [began_at] = [at for at, source in world.opened if source == ORIGIN]
    assert origin_after_s <= began_at < max(origin_after_s, 5.5) + 0.2
    assert world.now < began_at + 40.1
    assert {*world.machine.router.unreachable} == {*peers}


def test_it_returns_from_the_origin_to_a_peer_that_can_be_reached_again() -> None:
    world = World(Route((A,), 3), {A: from_time(8, WALLED, LINK), ORIGIN: LINK})
    world.run()
    assert [source for _, source in world.opened] == [A, ORIGIN, A]
    assert world.sent[A] > 1000 and not world.machine.router.unreachable


def test_a_stand_in_far_down_the_route_is_preferred_to_the_origin() -> None:
    world = World(Route((A, B, C), 3), {A: WALLED, B: WALLED, C: LINK, ORIGIN: LINK})
    world.run()
    assert world.sent == {C: 2000}


def test_a_new_plan_is_followed_once_the_piece_on_its_way_is_in() -> None:
    world = World(Route((A,), 600), {A: 2 * CHUNK, B: LINK}, chunks=50, link=2 * CHUNK)
    world.run(1.7)
    world.machine.handle(events.Steered(Route((B,), 600)), world.now)
    world.run()
    assert world.sent == {A: 4, B: 46}


def test_a_new_plan_is_followed_at_once_if_the_source_is_only_catching_up() -> None:
    world = World(Route((A,), 600), {A: 0, B: LINK}, chunks=50)
    world.keepalives[A] = Keepalive(advancing=True)
    steered_at = world.run(2)
    world.machine.handle(events.Steered(Route((B,), 600)), steered_at)
    world.run(10)
    assert world.opened[1:] == [(steered_at, B)]


def test_a_shortage_here_is_not_held_against_the_peer() -> None:
    world = World(Route((A, B), 0), {A: LINK, B: LINK, ORIGIN: LINK}, chunks=50)
    world.run(0.1)
    world.machine.handle(events.Interrupted("Too many open files"), world.now)
    world.run()
    assert world.sent == {A: 50}


@pytest.mark.parametrize("wrong_for_s", [0.01, 3600])
def test_a_holder_that_sent_a_wrong_chunk_is_tried_again_if_the_origin_has_lost_the_file(wrong_for_s) -> None:
    class Lost(World):
        def _read(self, action: events.Read) -> events.Event:
            if self.machine.reading != ORIGIN and self.now >= wrong_for_s:
                return super()._read(action)
            self.now += 0.01
            return events.Received(wrong=True, arrived_bytes=CHUNK)

    world = Lost(Route((A,), 3), {A: LINK, ORIGIN: LINK}, chunks=20)
    assert world.run() < 30
    assert (world.failure and world.failure.code) == (Code.ORIGIN_CHANGED if wrong_for_s > 1 else None)


def test_a_damaged_time_in_a_frame_excuses_no_slow_source() -> None:
    world = World(Route((A, B), 3), {A: 3000, B: LINK, ORIGIN: LINK}, chunks=20)
    world.run(1)
    world.machine.handle(events.Received(arrived_bytes=1, starved_s=math.nan), world.now)
    assert world.run() < 10
