"""What a catalog that has lost writes looks like when it opens again."""

from pathlib import Path
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from tests.support.agent.fake_agent import manifest_of
from tests.support.agent.scene import SPEC
from tests.support.policy.scheduling import Fleet
from weightline.controller.recovery import Recovery, _commands_for, _commands_to_flag, _findings_in
from weightline.etcd.lasting import Enrolled, Lasting, Setting, facts_in
from weightline.etcd.reconciling import Keys, Restoration, reconcile
from weightline.policy.needs import refuse_new_purge
from weightline.policy.state import CatalogState
from weightline.records import commands
from weightline.records.machines import Enrolment, Inventory, Machine
from weightline.records.reasons import WeightlineError
from weightline.records.versions import Damage, Version


def reopened(*records: object, facts: Lasting | None = None, lost_keys: Keys | None = None) -> CatalogState:
    state = CatalogState()
    for record in records:
        state.apply(record)
    for change in list(reconcile(state, facts or Lasting(), lost_keys, 0.0)):
        state.apply(change)
    return state


def fleet_with(*enrolments: Enrolment) -> Fleet:
    fleet = Fleet(1)
    for each in enrolments:
        fleet.catalog.apply(each)
    fleet.fail_over()
    return fleet


@pytest.mark.parametrize(("lost_keys", "generation"), [((), 0), (None, 5)])
def test_no_agent_is_held_to_a_lost_clusters_generation(lost_keys, generation) -> None:
    """One that enrolled in the heir before the restore knows only an earlier one, and would be refused."""
    state = reopened(Machine("m0", SPEC, 7, "process", generation=5), lost_keys=lost_keys)
    assert state.machines["m0"].generation == generation


def test_a_machine_that_only_the_backup_has_given_up_may_serve_any_version() -> None:
    """It may have been mended since."""
    dead = Machine("m0", SPEC, 7, "process", dead=True, dead_by_operator=True)
    state = reopened(dead, Inventory("m0", 7, 1, (), ""), Version("m:1", manifest_of("m:1", w=1), 1, 0.0))
    with pytest.raises(WeightlineError, match="m0 may serve it"):
        refuse_new_purge(state, "m:1")


def test_a_version_from_after_one_restore_is_from_before_the_next() -> None:
    version = Version("m:1", manifest_of("m:1", w=1), 1, 0.0, after_restore=True)
    state = reopened(Machine("m0", SPEC, 7, "process"), Inventory("m0", 7, 1, (), ""), version)
    with pytest.raises(WeightlineError, match="m0 may serve it"):
        refuse_new_purge(state, "m:1")


def test_a_list_that_is_older_than_the_backup_says_nothing_of_its_deployments() -> None:
    settings = {"earlier": Setting((5, 9), ""), "later": Setting((5, 11), ""), "next": Setting((6, 1), "")}
    restoration = Restoration(Path(), (5, 10), Lasting(settings=settings), {})
    assert restoration.facts_with(Lasting()).settings.keys() == {"later", "next"}


def test_a_controller_that_never_saw_the_id_has_that_of_the_others() -> None:
    catalog = Mock(**{"replica.rejoin.audible.return_value": {"c1": Mock(cluster="ours")}})
    assert Recovery(Mock(), catalog, Mock(), Mock(), Mock()).facts.cluster == "ours"


def test_no_lost_key_admits_a_machine_and_each_machine_with_one_is_awaited() -> None:
    facts = Lasting(enrolled={"own": Enrolled("early", False)})
    lost = {("early", "a"), ("old", "b"), ("later", "c")}
    state = reopened(Enrolment("early", "a"), Enrolment("old", "b"), facts=facts, lost_keys=lost)
    assert state.enrolments == {
        "early": Enrolment("early", "own", released_key="a", unheard=True),
        "old": Enrolment("old", None, released_key="b", unheard=True),
        "later": Enrolment("later", None, released_key="c", unheard=True),
    }
    assert reopened(facts=facts_in("", state.enrolments.values())).enrolments == state.enrolments


@pytest.mark.parametrize("is_in_backup", [True, False])
@pytest.mark.parametrize("lost_keys", [None, {("gone", "lost")}], ids=["own backup", "the lost cluster's"])
def test_a_machine_that_was_declared_dead_after_a_takeover_is_not_awaited_again(
    is_in_backup, lost_keys
) -> None:
    fleet = fleet_with(awaited := Enrolment("gone", None, released_key="lost", unheard=True))
    assert not fleet.submit(commands.DeclareDead(("gone",))).refusal
    given_up = fleet.catalog.enrolments["gone"]
    state = reopened(
        given_up if is_in_backup else awaited, facts=facts_in("", [given_up]), lost_keys=lost_keys
    )
    assert awaited.is_awaited and not given_up.is_awaited and not state.enrolments["gone"].is_awaited


def test_nor_is_one_that_an_earlier_release_gave_up() -> None:
    assert not reopened(Enrolment("gone", None, released_key="lost")).enrolments["gone"].is_awaited


@pytest.mark.parametrize("in_backup", [Enrolment("late", None, ("first",)), Enrolment("late", "first")])
@pytest.mark.parametrize("successor", [None, "third"])
def test_a_key_that_turns_up_after_its_machine_was_forgotten_is_revoked(in_backup, successor) -> None:
    """Only a controller that was away, or the origin, knew of it."""
    fleet = fleet_with(in_backup)
    assert not fleet.submit(commands.ForgetMachines(("late",))).refusal
    if successor:
        fleet.submit(commands.EnrolMachine("late", successor))
    facts = facts_in("", [Enrolment("late", "second", ("first",))])
    for command in _commands_for(facts, fleet.catalog, fleet.scheduler._cache.generation):
        assert not fleet.submit(command).refusal
    enrolment = fleet.catalog.enrolments["late"]
    assert (enrolment.credential, set(enrolment.revoked)) == (successor, {"first", "second"})


@pytest.mark.parametrize("is_forgotten", [False, True])
def test_a_lost_clusters_key_that_the_founder_did_not_know_is_noted_later(is_forgotten) -> None:
    fleet = fleet_with(Enrolment("back", "own"))
    if is_forgotten:
        fleet.submit(commands.ForgetMachines(("back",)))
    facts = Lasting(released=frozenset({("back", "a"), ("away", "b")}))
    for command in _commands_for(facts, fleet.catalog, fleet.scheduler._cache.generation):
        assert not fleet.submit(command).refusal
    fleet.submit(commands.ForgetMachines(("back",)))
    assert set(fleet.catalog.enrolments["back"].revoked) == {"own", "a"}
    assert fleet.catalog.enrolments["away"].is_awaited


SOUND = Version("m:1", manifest_of("m:1", w=10), 1, 0.0)
(FILE,) = SOUND.manifest.files
DAMAGED = replace(SOUND, origin_broken=True, damage=(Damage(FILE.path, FILE.sha256),))


@pytest.mark.parametrize(
    ("vanished", "expected"), [(None, DAMAGED), ("by a repair", SOUND), ("in a restore", DAMAGED)]
)
def test_damage_that_was_found_since_the_backup_shows_as_soon_as_the_catalog_opens(
    vanished, expected
) -> None:
    findings = dict(_findings_in([(SOUND, DAMAGED)], (1, 5), recovering=False))
    if vanished:
        findings |= _findings_in([(DAMAGED, SOUND)], (2, 1), recovering=vanished == "in a restore")
    facts = Lasting(findings=findings)
    assert reopened(SOUND, facts=facts).versions["m:1"] == expected
    flags = [commands.RecordDamage("m:1", (), expected.damage)] * expected.origin_broken
    assert list(_commands_to_flag(facts, reopened(SOUND))) == flags
