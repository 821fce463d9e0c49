"""Machines that are about to report, and starts that a new leader has not watched."""

from tests.support.policy.scheduling import Fleet
from weightline.policy.scheduler.liveness import NAME_UNREPORTED_AFTER_S, REPORT_WITHIN_S
from weightline.records import commands
from weightline.records.reports import Presence
from weightline.records.starts import State


def test_an_agent_that_never_reports_is_awaited_briefly_and_then_named():
    fleet = Fleet(4)
    fleet.scheduler.set_presence("m0", Presence.UNKNOWN, fleet.now)
    fleet.submit(commands.RegisterAgent("m0", "key-m0", "second", 0, 0, fleet.spec))
    fleet.scheduler.set_presence("m0", Presence.HEARD, fleet.now)
    fleet.silent.add("m0")
    assert not fleet.scheduler.liveness.settled
    fleet.run(REPORT_WITHIN_S + 1)
    assert fleet.scheduler.liveness.settled and not fleet.scheduler.notices(fleet.now)
    fleet.run(NAME_UNREPORTED_AFTER_S)
    assert "the agent of m0 answers" in str(fleet.scheduler.notices(fleet.now))
    fleet.report("m0")
    assert not fleet.scheduler.notices(fleet.now)


def test_a_follower_that_takes_the_lead_gives_a_queued_start_its_full_time():
    fleet = Fleet(1, stall_timeout_s=20)
    fleet.publish("a:1")
    fleet.stuck.add("m0")
    (start,) = fleet.start("a:1")
    fleet.scheduler.follow(fleet.catalog, fleet.now)
    for _ in range(60):
        fleet.now += 1
        fleet.scheduler.committed(1, fleet.revision, fleet.now)
    fleet.scheduler.lead(2, fleet.now)
    fleet.run(19)
    assert fleet.latest(start).state is State.QUEUED
    fleet.run(2)
    assert fleet.latest(start).state is State.FAILED
