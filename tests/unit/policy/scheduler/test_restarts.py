"""A restart replaces every replica within the limits of a roll, and makes no release."""

import pytest
from msgspec.structs import replace

from tests.support.policy.deployments import change, chat, deployed, restored, run_until, versions
from tests.support.policy.scheduling import Fleet
from weightline.records import commands
from weightline.records.deployments import DeploymentChanges
from weightline.records.levels import RESTART_LEVEL
from weightline.records.machines import Duty
from weightline.records.reasons import Code, Reason
from weightline.records.starts import StartSpec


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
    assert chat(fleet).spec == fleet.running()[0].spec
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


def edit_runtime(fleet: Fleet, digest: str) -> None:
    for name, machine in list(fleet.catalog.machines.items()):
        spec = replace(machine.spec, runtime_digests={"checksum": digest})
        known_as = machine.incarnation, fleet.generation
        fleet.submit(commands.RegisterAgent(name, f"key-{name}", "first", *known_as, spec))


def crash_all_but(fleet: Fleet, sound: set[str], after_s: float = 12) -> None:
    fleet.breaks = lambda start: start.name not in sound and fleet.age_s(start) > after_s


@pytest.mark.parametrize("how", ["restart", "higher count"])
def test_a_broken_runtime_does_not_bring_back_the_version_before(how: str):
    fleet = deployed(12, 0, drain_s=0)
    edit_runtime(fleet, "first")
    for version in ("a:1", "a:2"):
        change(fleet, version=version, replicas=8, max_surge=8)
        fleet.run(20)
    old = names(fleet)
    edit_runtime(fleet, "second")
    crash_all_but(fleet, old, 6)
    change(fleet, max_surge=1, replicas=8 if how == "restart" else 9)
    assert how != "restart" or restart(fleet) is None
    for _ in range(300):
        fleet.run(1)
        assert {*versions(fleet)} == {"a:2"}
    assert len(names(fleet) & old) >= 5 and chat(fleet).reason.cause == "crash_loop"


@pytest.mark.parametrize("dip", [0, 1])
@pytest.mark.parametrize("during", ["nothing", "canary", "roll", "drain"])
def test_no_sound_server_stops_for_new_ones_that_keep_crashing(during: str, dip: int):
    fleet = deployed(3, 14, gpus=14 if during == "drain" else 6, drain_s=0, max_surge=1, max_unavailable=dip)
    if during in ("canary", "roll"):
        change(fleet, version="a:2", canary=2 if during == "canary" else None)
        run_until(fleet, lambda: versions(fleet).count("a:2") == (2 if during == "canary" else 8))
        fleet.run(20 * (during == "canary"))
    old = names(fleet)
    crash_all_but(fleet, old)
    if during == "drain":
        fleet.submit(commands.SetDuty(("m0", "m1"), Duty.DRAINING))
    else:
        assert restart(fleet) is None
    run_until(fleet, lambda: sum(start.reason is not None for start in fleet.ended.values()) >= 2)
    left = names(fleet) & old
    fleet.run(1200)
    assert names(fleet) & old == left and len(left) >= 5
    fleet.breaks = lambda start: False
    if during == "drain":
        run_until(fleet, lambda: {start.machine for start in fleet.running()} == {"m2"}, 200)
    else:
        run_until(fleet, lambda: not names(fleet) & old, 400)


def test_a_write_that_repeats_the_release_does_not_undo_it():
    fleet = deployed(4, 2, drain_s=0)
    old = names(fleet)
    restart(fleet)
    fleet.scale(StartSpec("a:1", 1), 2, drain_s=0)
    fleet.run(20)
    new = names(fleet)
    fleet.scale(StartSpec("a:1", 1), 2, drain_s=0)
    fleet.run(20)
    assert names(fleet) == new and not new & old and not chat(fleet).earlier


def test_one_that_0_9_0_has_begun_is_finished_within_its_limits():
    fleet = deployed(5, 4, drain_s=0)
    kept, *marked = fleet.running()
    for start in marked:
        fleet.catalog.apply(replace(start, to_replace=True))
    fleet.fail_over()
    for _ in range(160):
        fleet.run(0.25)
        assert 4 <= len(fleet.running()) <= 5
    assert len(names(fleet)) == 4 and names(fleet) & {each.name for each in (kept, *marked)} == {kept.name}


def test_it_is_refused_while_a_controller_could_drop_it():
    fleet = deployed(2, 1)
    fleet.scheduler.committed(fleet.generation, fleet.revision, fleet.now, RESTART_LEVEL - 1)
    assert restart(fleet).cause == "upgrade_unfinished"
