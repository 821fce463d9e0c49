"""What a start's record says of its wait."""

from tests.support.policy.scheduling import Fleet, holding
from weightline.policy.scheduler.wait_record import MAX_DELAYS
from weightline.records.reasons import Code, Reason
from weightline.records.reports import CopyWork, Phase, Report
from weightline.records.starts import Start, State

AWAY = Reason(Code.ORIGIN_UNAVAILABLE, "the origin does not answer")


def wait_for(fleet: Fleet, start: Start, reason: Reason, seconds: int, done_bytes: int = 0) -> int:
    """Returns how often the start was written meanwhile."""
    writes, incarnation = 0, fleet.catalog.machines["m0"].incarnation
    work = CopyWork("m:1", Phase.FETCHING, done_bytes, 1_000_000, reason=reason)
    for _ in range(2 * seconds):
        fleet.now += 0.5
        fleet.scheduler.hear(
            Report("m0", incarnation, 1, 1, fleet.revision, (holding(start, Phase.FETCHING),), (work,)),
            fleet.now,
        )
        writes += sum(isinstance(change, Start) for change in fleet.commit())
    return writes


def test_an_outage_is_still_named_once_the_start_runs_under_another_leader() -> None:
    fleet = Fleet(1)
    fleet.publish("m:1")
    [start] = fleet.start("m:1")
    assert wait_for(fleet, start, AWAY, 200) < 25
    fleet.fail_over()
    fleet.run(2)
    running = fleet.latest(start)
    [delay] = running.delays
    assert (running.state, running.source, delay.reason) == (State.RUNNING, "origin", AWAY)
    assert 160 <= delay.until - delay.since <= 200


def test_only_the_longest_delays_and_the_latest_are_kept() -> None:
    fleet = Fleet(1)
    fleet.publish("m:1")
    [start] = fleet.start("m:1")
    for number, seconds in enumerate((30, 5, 20, 5, 5)):
        wait_for(fleet, start, Reason(Code.STALLED, "x" * 5000, f"cause {number}"), seconds, number + 1)
    delays = fleet.latest(start).delays
    assert [each.reason.cause for each in delays] == ["cause 0", "cause 2", "cause 4"]
    assert len(delays) == MAX_DELAYS and all(len(each.reason.message) < 500 for each in delays)


def test_a_start_without_trouble_says_only_where_its_copy_was() -> None:
    fleet = Fleet(2)
    fleet.publish("m:1")
    starts = []
    for _ in range(2):
        starts += fleet.start("m:1")
        fleet.run(1)
    assert [(each.source, each.delays) for each in map(fleet.latest, starts)] == [
        ("origin", ()),
        ("peer", ()),
    ]


def test_a_wait_for_room_is_named_although_the_read_that_it_waits_for_gets_on() -> None:
    fleet = Fleet(1)
    fleet.publish("m:1")
    [start] = fleet.start("m:1")
    reading = Reason(Code.STALLED, "it would evict a last copy", "last_copy")
    for step in range(1, 21):
        fleet.now += 0.5
        work = CopyWork("m:1", Phase.WAITING, 0, 1_000_000, reason=reading, proof_bytes=step)
        held, incarnation = holding(start, Phase.WAITING), fleet.catalog.machines["m0"].incarnation
        fleet.scheduler.hear(Report("m0", incarnation, 1, 1, fleet.revision, (held,), (work,)), fleet.now)
        fleet.commit()
    fleet.run(2)
    [delay] = fleet.latest(start).delays
    assert delay.reason == reading and 7 <= delay.until - delay.since <= 10
