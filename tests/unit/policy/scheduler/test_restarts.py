"""A restart replaces every replica within the limits of a roll, and makes no release."""

import pytest
from msgspec.structs import replace

from tests.support.policy.deployments import change, chat, deployed, restored
from tests.support.policy.scheduling import Fleet
from weightline.records import commands
from weightline.records.deployments import DeploymentChanges
from weightline.records.reasons import Code, Reason


def restart(fleet: Fleet) -> Reason | None:
    return fleet.submit(commands.ChangeDeployment("chat", DeploymentChanges(), restart=True)).refusal


def names(fleet: Fleet) -> set[str]:
    return {start.name for start in fleet.running()}


def test_it_keeps_the_count_and_the_way_back_through_a_change_of_leader():
    fleet = deployed(5, 4, drain_s=0)
    change(fleet, version="a:2")
    fleet.run(40)
    before, old = chat(fleet), names(fleet)
    assert restart(fleet) is None
    fleet.fail_over()
    for _ in range(160):
        fleet.run(0.25)
        assert 4 <= len(fleet.running()) <= 5
    assert len(names(fleet) - old) == len(names(fleet)) == 4
    assert (chat(fleet).etag, chat(fleet).previous_release.version) == (before.etag, "a:1")


def test_on_a_full_fleet_it_dips_only_as_far_as_it_may():
    fleet = deployed(2, 2, drain_s=0)
    old = names(fleet)
    restart(fleet)
    fleet.run(20)
    assert names(fleet) == old and "max_unavailable" in chat(fleet).reason.message
    change(fleet, max_unavailable=1)
    for _ in range(80):
        fleet.run(0.25)
        assert fleet.running()
    assert len(names(fleet) - old) == 2


def test_the_old_servers_stay_if_the_runtime_is_now_broken():
    fleet = deployed(4, 2, drain_s=0)
    old = names(fleet)
    fleet.breaks = lambda start: start.name not in old
    restart(fleet)
    fleet.run(120)
    assert names(fleet) >= old and chat(fleet).reason.cause == "keeps_failing"
    fleet.breaks = lambda start: False
    fleet.run(600)
    assert len(names(fleet) - old) == len(names(fleet)) == 2


def test_it_is_refused_if_no_replacement_could_be_started_or_be_known_to_be_right():
    fleet = deployed(2, 1)
    fleet.submit(commands.RetireVersion("a:1", force=True))
    assert restart(fleet).code is Code.VERSION_RETIRED
    assert not any(start.to_replace for start in fleet.running())
    assert restart(restored()[0]).cause == "release_unknown"


def test_a_team_cannot_start_anothers_version_by_it():
    fleet = deployed(2, 1)
    fleet.publish("rival/m:1")
    change(fleet, version="rival/m:1")
    command = commands.ChangeDeployment("chat", DeploymentChanges(), asker=commands.Asker("ours", ("rival",)))
    assert fleet.submit(command).refusal is None
    assert fleet.submit(replace(command, restart=True)).refusal.cause == "not_its_own"


@pytest.mark.parametrize("min_ready_s", [0, 20])
@pytest.mark.parametrize(("canary", "machines", "dip"), [(1, 8, 0), (2, 5, 0), (2, 4, 1)])
def test_a_canary_serves_on_no_more_replicas_during_it(
    canary: int, machines: int, dip: int, min_ready_s: int
):
    fleet = deployed(machines, 4, drain_s=0)
    change(fleet, version="a:2", canary=canary, min_ready_s=min_ready_s, max_surge=4, max_unavailable=dip)
    fleet.run(120)
    old = names(fleet)
    assert restart(fleet) is None
    for _ in range(800):
        fleet.run(0.25)
        assert sum(start.spec.version == "a:2" for start in fleet.running()) <= canary
        assert len(fleet.running()) >= 4 - dip
    assert len(names(fleet) - old) == len(names(fleet)) == 4
    assert sum(start.spec.version == "a:2" for start in fleet.running()) == canary
