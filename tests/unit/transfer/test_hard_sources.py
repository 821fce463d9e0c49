"""A fetch is not misled by its own pause, a holder that is away, or peers that only shake hands."""

from tests.support.policy import fanout
from tests.support.transfer.stripe_world import CHUNK, LINK, PEERS, A, World, from_time
from weightline.records.plans import Route
from weightline.records.reasons import Code, Reason
from weightline.transfer import stripe_events as events
from weightline.transfer.routing import ORIGIN


class WithoutOrigin(World):
    def _read(self, action: events.Read) -> events.Event:
        if self.machine.reading == ORIGIN:
            self.now += 0.01
            return events.OriginFailed(Reason(Code.ORIGIN_CHANGED, "it is gone"))
        return super()._read(action)


def test_a_pause_of_this_machine_is_not_blamed_on_its_source():
    world = World(Route((A,), 3), {A: LINK, ORIGIN: LINK})
    world.run(1)
    world.now += 130
    world.machine.handle(events.Received(arrived_bytes=CHUNK // 4, waited_s=130), world.now)
    world.run()
    assert (world.failure, [source for _, source in world.opened]) == (None, [A])


def test_a_holder_that_is_away_for_a_moment_is_awaited_when_the_origin_has_lost_the_file():
    world = WithoutOrigin(Route((A,), 0.3), {A: lambda now: None if 2 < now < 8 else LINK, ORIGIN: LINK})
    world.run(6)
    told = world.machine.explain(world.now).reason
    assert told is None or told.code is not Code.ORIGIN_CHANGED
    world.run()
    assert world.failure is None and not world.stripes.lacking_bytes[0]


def test_the_wait_for_a_holder_ends_and_with_no_holder_there_is_none():
    for route, most_s in ((Route((A,), 0.3), 35), (Route(), 2)):
        world = WithoutOrigin(route, {A: from_time(0, LINK, None), ORIGIN: LINK})
        assert world.run() < most_s and world.failure.code is Code.ORIGIN_CHANGED


def test_peers_that_connect_and_send_nothing_do_not_keep_a_fetch_from_the_origin():
    world = World(Route(tuple(PEERS), 3), {**dict.fromkeys(PEERS, 0), ORIGIN: LINK}, chunks=4000)
    world.run(6)
    assert world.sent[ORIGIN] and world.machine.router.unreachable
    assert world.run() < 40 + 20


def test_a_turn_ends_only_once_what_was_asked_of_the_origin_has_come():
    world = World(Route(), {ORIGIN: LINK})
    world.run(1)
    machine, before = world.machine, world.sent[ORIGIN]
    asked, machine.winding_down = len(machine._requests.asked), True
    while machine.reading:
        world.run(world.now + 1e-6) if machine._requests.asked else machine.next_action(
            lambda _: 0, world.now
        )
    assert world.sent[ORIGIN] - before == asked > 0


def test_the_origins_readers_are_given_a_holder_that_comes_back():
    world = fanout.World()
    world.add(3)
    world.plan()
    assert any(parent is None for parent, _ in world.edges())
    world.add(1, holders=True)
    world.plan()
    world.check()
    assert all(parent is not None for parent, _ in world.edges())
