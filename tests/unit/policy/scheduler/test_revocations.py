"""A revocation ends each token of its name that was made unaware of it, whatever the clocks say."""

import pytest
from msgspec.structs import replace

from tests.support.policy.queueing import QueueFleet
from tests.support.policy.scheduling import Fleet
from weightline.controller.recovery import _commands_for
from weightline.etcd.lasting import Enrolled, Lasting
from weightline.etcd.reconciling import reconcile
from weightline.policy.state import CatalogState
from weightline.records.commands import HearRulings, MakeToken, RegisterAgent, RevokeToken
from weightline.records.teams import EVERY_TOKEN, NamedToken


def make(site: QueueFleet, secret: str, name: str = "ci", scope: str | None = "fleet") -> None:
    assert not site.submit(MakeToken(NamedToken(secret, name, "start", scope=scope), None)).refusal


def tell(teller: QueueFleet, hearer: QueueFleet) -> None:
    hearer.submit(HearRulings((), facts=tuple(teller.catalog.tokens.values())))


def valid(state: CatalogState) -> set[str]:
    return {token.name for token in state.tokens.values() if not token.revoked}


@pytest.mark.parametrize("rotator_tells_first", [False, True])
@pytest.mark.parametrize(
    ("scope", "ahead_s"), [("fleet", 0), ("fleet", 120), pytest.param(None, 0, id="0.7.0")]
)
def test_it_ends_a_token_that_its_site_had_yet_to_hear_of(rotator_tells_first, scope, ahead_s):
    rotator, revoker = sites = QueueFleet(1), QueueFleet(1)
    make(rotator, "old", scope=scope)
    tell(rotator, revoker)
    rotator.run(ahead_s)
    rotator.submit(RevokeToken("ci", "fleet", "rotator"))
    make(rotator, "new", scope=scope)
    make(rotator, "unrelated", "other", scope)
    revoker.run(60)
    revoker.submit(RevokeToken("ci", "fleet", "revoker"))
    first, second = sites if rotator_tells_first else reversed(sites)
    for teller, hearer in (first, second), (second, first):
        tell(teller, hearer)
        assert valid(hearer.catalog) - {"unrelated"} == set()
    make(rotator, "by a clock that is behind", scope=scope)
    tell(rotator, revoker)
    assert valid(revoker.catalog) == valid(rotator.catalog) == {"unrelated", "by a clock that is behind"}


@pytest.mark.parametrize("leader_is_upgraded", [False, True])
def test_one_by_the_last_release_ends_a_rotated_token_after_the_upgrade(leader_is_upgraded):
    rotator, revoker = QueueFleet(1), QueueFleet(1)
    make(rotator, "old", scope=None)
    tell(rotator, revoker)
    rotator.submit(RevokeToken("ci", "fleet", "rotator"))
    make(rotator, "new")
    revoker.run(60)
    stored = replace(revoker.catalog.tokens["old"], revoked=True, revoked_at=revoker.now)
    revoker.submit(RevokeToken("ci") if leader_is_upgraded else HearRulings((), facts=(stored,)))
    tell(rotator, revoker)
    tell(revoker, rotator)
    assert not valid(revoker.catalog) and not valid(rotator.catalog)
    make(rotator, "afterwards")
    tell(rotator, revoker)
    assert valid(revoker.catalog) == {"afterwards"}


@pytest.mark.parametrize("is_heard_first", [False, True])
@pytest.mark.parametrize("revoked", ["ci", EVERY_TOKEN])
def test_it_ends_a_token_of_0_7_0_whatever_its_time(revoked, is_heard_first):
    maker, revoker = QueueFleet(1), QueueFleet(1)
    make(revoker, "old")
    stored = NamedToken("new", "ci", "start", made_at=revoker.now + 1e9)
    maker.submit(HearRulings((), facts=(stored, replace(stored, name="unrelated", principal="other"))))
    revoker.submit(RevokeToken(revoked, "fleet", "revoker"))
    teller, hearer = (maker, revoker) if is_heard_first else (revoker, maker)
    tell(teller, hearer)
    assert valid(hearer.catalog) == ({"unrelated"} if revoked == "ci" else set())


def test_it_spares_a_namesake_in_a_fleet_that_its_cluster_joins_later():
    member, joiner = QueueFleet(1), QueueFleet(1)
    make(member, "the fleet's")
    joiner.run(60)
    make(joiner, "a trial", scope="alone")
    joiner.submit(RevokeToken("ci", "alone", "joiner"))
    tell(joiner, member)
    tell(member, joiner)
    assert valid(member.catalog) == valid(joiner.catalog) == {"the fleet's"}


@pytest.mark.parametrize("has_a_token", [True, False])
def test_revoking_all_also_ends_what_another_site_makes_meanwhile(has_a_token):
    revoker, other = QueueFleet(1), QueueFleet(1)
    if has_a_token:
        make(revoker, "stolen")
    tell(revoker, other)
    revoker.submit(RevokeToken(EVERY_TOKEN, "fleet", "revoker"))
    make(other, "the thief's next", "spare")
    make(revoker, "afterwards")
    tell(other, revoker)
    tell(revoker, other)
    assert valid(revoker.catalog) == valid(other.catalog) == {"afterwards"}


def test_it_ends_a_token_that_only_a_backup_has():
    site, backup = QueueFleet(1), CatalogState()
    make(site, "old")
    backup.apply(NamedToken("new", "ci", "start", made_at=site.now + 1))
    site.run(2)
    site.submit(RevokeToken("ci"))
    for change in list(reconcile(backup, Lasting("c", revoked_tokens=site.catalog.tokens), None, site.now)):
        backup.apply(change)
    assert len(backup.tokens) == 2 and not valid(backup)


def test_a_late_repeat_spares_the_key_that_has_the_name_since():
    fleet = Fleet(1)
    facts = Lasting(revoked=frozenset({("m0", "key-m0")}), enrolled={"new": Enrolled("m0", False)})
    late = list(_commands_for(facts, fleet.catalog, 1))
    for command in _commands_for(facts, fleet.catalog, 1):
        assert fleet.submit(command).refusal is None
    assert fleet.submit(RegisterAgent("m0", "new", "second", 0, 0, fleet.spec)).refusal is None
    for command in late:
        assert fleet.submit(command).refusal is None
    enrolment = fleet.catalog.enrolments["m0"]
    assert (enrolment.credential, enrolment.revoked) == ("new", ("key-m0",))
    assert not fleet.catalog.machines["m0"].dead


def test_a_lost_revocation_is_repeated_although_the_next_key_has_the_name():
    fleet = Fleet(1)
    fleet.publish("a:1")
    fleet.start("a:1")
    fleet.run(2)
    facts = Lasting(revoked=frozenset({("m0", "earlier")}))
    for command in _commands_for(facts, fleet.catalog, 1):
        assert fleet.submit(command).refusal is None
    enrolment = fleet.catalog.enrolments["m0"]
    assert (enrolment.credential, enrolment.revoked) == ("key-m0", ("earlier",))
    assert len(fleet.running()) == 1 and not list(_commands_for(facts, fleet.catalog, 1))
