"""Machines report one by one after a restore, and today's replicas may be on the last of them."""

import pytest
from msgspec.structs import replace

from tests.policy.scheduler.test_small_deployments import chat, crash, deployed
from tests.support.scheduling import Fleet
from weightline.records import commands
from weightline.records.reports import Holding, Phase
from weightline.records.starts import StartSpec


def restored() -> tuple[Fleet, str]:
    """The backup's replica has ended long ago. Also returns the machine that has yet to report."""
    fleet = deployed(2, 1)
    (gone,) = fleet.running()
    (late,) = fleet.catalog.machines.keys() - {gone.machine}
    fleet.catalog.apply(replace(chat(fleet), restored=True, unknown_since=fleet.now))
    fleet.silence(late)
    fleet.fail_over()
    crash(fleet, gone)
    return fleet, late


TOO_LATE = pytest.mark.xfail(strict=True, reason="restore_starts_the_backups_release: it is taken for lost")


@pytest.mark.parametrize("late_s", [0.25, 10, pytest.param(20, marks=TOO_LATE)])
def test_the_backups_release_is_not_started_before_todays_replicas_are_adopted(late_s):
    fleet, late = restored()
    fleet.run(late_s)
    held = Holding("s-today", 1, StartSpec("a:2", 1), (0,), Phase.READY, deployment="chat")
    fleet.restore(late)
    fleet.report(late, held)
    fleet.commit()
    fleet.submit(commands.AdoptServers(late, (held,)))
    fleet.run(30)
    assert list(fleet.catalog.starts) == ["s-today"]


@pytest.mark.parametrize(("returns", "within_s"), [(True, 2), (False, 17)])
def test_a_lost_replica_is_replaced_once_all_have_reported_or_been_waited_for(returns, within_s):
    fleet, late = restored()
    fleet.run(1)
    if returns:
        fleet.restore(late)
    fleet.run(within_s)
    assert len(fleet.running("a:1")) == 1
