"""Open bugs: a server drains before it is stopped, and a start ends only after its processes."""

import pytest
from msgspec.structs import replace

from tests.support.policy.deployments import change
from tests.support.policy.queueing import QueueFleet
from weightline.records import commands
from weightline.records.deployments import DeploymentChanges
from weightline.records.loads import Ability, Prestart
from weightline.records.reports import Holding
from weightline.records.starts import Start, StartSpec, State


class PrestartingFleet(QueueFleet):
    def join(self, name: str, process_id: str = "first") -> None:
        self.spec = replace(self.spec, abilities={"checksum": (Ability.PRESTART,)})
        super().join(name, process_id)

    def _holding(self, start: Start) -> Holding:
        return replace(super()._holding(start), prestart=Prestart(30.0))


def drained_s(fleet: QueueFleet, start: Start) -> float:
    """For how long it is neither running nor told to stop, over the next five minutes."""
    seen: list[Start] = []
    fleet.run(300, lambda: seen.append(fleet.latest(start)))
    draining = sum(each.state is State.STOPPING and each.stop_at is not None for each in seen)
    return 300 * draining / len(seen)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the default drain is 5 s, whatever goes on")
def test_a_roll_with_the_default_settings_leaves_time_for_a_request_of_12_s():
    fleet = QueueFleet(2)
    fleet.deploy("chat", StartSpec("a:1"), 1)
    fleet.run(5)
    (old,) = fleet.serving("chat")
    change(fleet, version="b:1")
    assert drained_s(fleet, old) >= 12


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a silent agent is taken for an ended server")
def test_a_group_gets_its_drain_when_a_members_agent_is_declared_dead():
    fleet = QueueFleet(2)
    fleet.deploy("chat", StartSpec("a:1", machines=2), 1, drain_s=6)
    fleet.run(5)
    head, other = fleet.catalog.bookings(fleet.serving("chat")[0])
    fleet.silence(other.machine)
    fleet.run(5)
    fleet.submit(commands.DeclareDead((other.machine,)))
    assert drained_s(fleet, head) >= 5.5


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it is charged to the quota twice")
def test_at_its_quota_a_replica_that_stands_down_serves_again_when_the_count_rises():
    fleet = QueueFleet(5)
    fleet.publish("t/a:1")
    fleet.submit(commands.SetTeam("t", 4))
    fleet.deploy("t/chat", StartSpec("t/a:1"), 4, drain_s=120)
    fleet.run(5)
    for changes in (DeploymentChanges(replicas=3, standby=1), DeploymentChanges(replicas=4)):
        fleet.submit(commands.ChangeDeployment("t/chat", changes))
        fleet.run(2)
    assert sum(start.is_serving for start in fleet.catalog.starts.values()) == 4


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only its present machine is waited for")
def test_a_start_that_has_moved_is_not_stopped_while_its_first_process_may_live():
    fleet = PrestartingFleet(2)
    fleet.stuck = set(fleet.catalog.machines)
    (start,) = fleet.ask("a:1")
    fleet.run(2)
    fleet.silence(fleet.latest(start).machine)
    fleet.run(10)
    fleet.stop(start)
    fleet.run(2)
    assert fleet.latest(start).state is not State.STOPPED
