"""How replicas are divided among sites, and when one may go to a second site."""

import pytest
from msgspec import msgpack
from msgspec.structs import replace

from tests.support.policy.scheduling import Fleet
from weightline.policy.sites.splitting import shortlist, split
from weightline.records import commands
from weightline.records.anywhere import Dealings, Offer, Tier
from weightline.records.reasons import Code, Reason
from weightline.records.sites import Site
from weightline.records.starts import CopySource, Start, StartSpec, State
from weightline.records.views import StartView

SPEC = StartSpec("a:1")
FULL = Reason(Code.NO_CAPACITY, "it is full")


def offer(site: str, *tiers: tuple[int, float], **more) -> Offer:
    made = tuple(Tier(count, CopySource.DISK, seconds) for count, seconds in tiers)
    return Offer(site, made, replica_gpus=1, free_gpus=sum(count for count, _ in tiers), **more)


@pytest.fixture
def home() -> Fleet:
    fleet = Fleet(1)
    fleet.publish("a:1")
    for site in (Site("home", own=True), Site("x"), Site("y"), Site("guest", guest=True)):
        fleet.scheduler.observe(site, fleet.now)
    return fleet


def ask(home: Fleet, replicas: int, *offers: Offer) -> tuple[Start, ...]:
    return home.submit(commands.SplitStarts("key", SPEC, replicas, (), "home", 1, offers)).starts


def tell(home: Fleet, site: str, start: Start, state: State, revision: int = 1, **more) -> None:
    view = StartView(
        start.name, "a:1", state, None, 0, (), None, None, FULL, *[None] * 3, False, 0, *[None] * 4
    )
    home.submit(commands.HearOfStarts(site, 1, revision, (replace(view, **more),)))


def test_the_soonest_places_win_and_a_site_gains_nothing_by_never_having_run_the_version():
    near = offer("near", (2, 0.0), (9, 30.0), startup_s=60.0, is_timed=True)
    picks = split([offer("new", (2, 20.0), round_trip_s=0.5), near], 5)
    assert [(p.offer.site, p.replicas, p.ready_in_s) for p in picks] == [
        ("near", 2, 60),
        ("new", 2, 80.5),
        ("near", 1, 90),
    ]


def test_a_large_fleet_asks_holders_and_enough_others():
    free = {f"s{index}": index for index in range(100)}
    assert {"s3", "s99"} < set(few := shortlist(free, {"s0", "s3"}, 8)) and len(few) == 9
    assert sum(map(free.get, shortlist(free, (), 2_000))) >= 4_000


def test_requests_in_a_row_do_not_count_on_the_same_place(home):
    offers = offer("x", (1, 0.0)), offer("y", (1, 5.0))
    first, second, third = (ask(home, 1, *offers)[0] for _ in range(3))
    assert (first.site, second.site, third.state) == ("x", "y", State.REFUSED)


@pytest.mark.parametrize(
    ("site", "answers", "ends_in"), [("x", True, "y"), ("x", False, "x"), ("guest", True, None)]
)
def test_a_replica_moves_only_after_a_trusted_site_has_refused_it(home, site, answers, ends_in):
    [start] = ask(home, 1, offer(site, (1, 0.0)))
    tell(home, site if answers else "y", start, State.REFUSED)
    home.submit(commands.MoveStarts(start.name, "home", 1, (offer(site, (1, 0.0)), offer("y", (1, 9.0)))))
    live = home.catalog.live_start(start.name)
    assert (live and live.site) == ends_in and bool(home.catalog.splits) == bool(live)


def test_old_news_changes_nothing_and_a_stop_waits_for_the_site(home):
    [start] = ask(home, 1, offer("x", (1, 0.0)))
    tell(home, "x", start, State.RUNNING, 5)
    tell(home, "x", start, State.QUEUED, 4)
    assert home.catalog.live_start(start.name).state is State.RUNNING
    home.submit(commands.StopStarts(version="a:1"))
    tell(home, "x", start, State.RUNNING, 6)
    assert home.catalog.remote_starts[start.name].owes_stop
    home.scheduler.observe(Site("x", removed=True), home.now)
    home.commit()
    assert home.latest(start).reason.cause == "site_removed"


def test_each_state_that_a_start_has_been_through_gets_a_commit(home):
    [start], states = ask(home, 1, offer("x", (1, 0.0))), []
    for _ in range(3):
        tell(home, "x", start, State.STOPPED, 9, placed_at=1.0, running_at=2.0)
        tell(home, "x", start, State.QUEUED, 2)
        states.append(home.catalog.live_start(start.name).state)
        assert not home.catalog.live_start(start.name).is_serving
    tell(home, "x", start, State.STOPPED, 9, placed_at=1.0, running_at=2.0)
    assert [*states, home.latest(start).state] == ["placed", "running", "stopping", "stopped"]


def test_a_start_that_is_stopping_keeps_its_machine(home):
    [start] = ask(home, 1, offer("x", (1, 0.0)))
    tell(home, "x", start, State.QUEUED, 1, machine="m1", attempt=1, gpus=(0,))
    home.submit(commands.StopStarts((start.name,)))
    tell(home, "x", start, State.STOPPED, 2, machine="m2", attempt=2, gpus=(3,))
    view = msgpack.decode(home.latest(start).shown, type=StartView)
    assert (view.state, view.machine, view.attempt, view.gpus) == ("stopped", "m1", 1, (0,))


def test_a_request_on_its_way_takes_only_its_own_part_of_what_can_be_preempted(home):
    there = Fleet(1, 2)
    there.upgrade_agents()
    there.join("m0", "upgraded")
    there.publish("a:1")
    there.submit(commands.CreateStarts("batch", replace(SPEC, priority=-1, preemptible=True), 2))
    there.run(2)
    made = there.scheduler.anywhere.offer("x", SPEC)
    assert [ask(home, 1, made)[0].state for _ in range(3)] == ["queued", "queued", "refused"]
    assert ask(home, 1, replace(made, site="guest"), offer("y", (1, 60.0)))[0].site == "y"


@pytest.mark.parametrize(
    ("heard", "said"),
    [(Code.MODEL_TOO_LARGE, Code.NO_CAPACITY), (Code.VERSION_RETIRED, Code.VERSION_RETIRED)],
)
def test_nothing_is_said_that_a_silent_site_could_make_untrue(home, heard, said):
    silent = Offer("y", reason=Reason(Code.NO_CAPACITY, "it did not answer", "site_unreachable"))
    assert ask(home, 1, Offer("x", reason=Reason(heard, "no")), silent)[0].reason.code is said


def test_a_retired_version_goes_to_no_site_that_has_yet_to_hear_of_that(home):
    home.submit(commands.RetireVersion("a:1", force=True, everywhere=True))
    assert ask(home, 1, offer("x", (1, 0.0)))[0].reason.code is Code.VERSION_RETIRED


def test_sites_that_count_alike_make_different_ids():
    ids = set()
    for name in "xyz":
        (site := Fleet(1)).publish("a:1")
        site.scheduler.observe(Site(name, own=True), site.now)
        ids |= {start.name for start in site.submit(commands.CreateStarts("key", SPEC, 100)).starts}
    assert len(ids) == 300


def test_a_site_that_was_removed_after_its_offer_gets_nothing(home):
    home.scheduler.observe(Site("x", removed=True), home.now)
    home.commit()
    assert ask(home, 1, offer("x", (1, 0.0)), offer("y", (1, 5.0)))[0].site == "y"


def test_no_share_is_taken_across_a_restore_and_a_stopped_replica_gets_a_tombstone(home):
    ids = tuple(f"s-{number:019x}-x" for number in range(3))
    take = commands.TakeShare("key", SPEC, 3, ids, ids[:1], generation=1, askers_generation=7)
    home.submit(commands.NoteDealings(Dealings("x", their_generation=7)))
    assert home.submit(replace(take, generation=0)).refusal
    assert home.submit(replace(take, askers_generation=6)).refusal
    assert [home.latest(start).state for start in home.submit(take).starts] == [
        "stopped",
        "queued",
        "refused",
    ]
    assert {*home.ended, *home.catalog.starts} == set(ids)


def test_an_older_cluster_that_takes_a_freed_name_has_its_share_taken(home):
    home.scheduler.observe(Site("home", own=True, fleet="f"), home.now)
    home.submit(commands.NoteDealings(Dealings("x", their_generation=7)))
    home.submit(commands.MergeSites((Site("home", own=True, fleet="f"), Site("x", fleet="f", tenure=1))))
    take = commands.TakeShare("key", SPEC, 1, (f"s-{0:019x}-x",), (), generation=1, askers_generation=6)
    assert not home.submit(take).refusal
