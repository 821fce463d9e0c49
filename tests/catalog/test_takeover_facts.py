"""Which of the facts at the origin, and of its own, hold in a cluster that takes over."""

import pytest
from msgspec.structs import replace

from weightline.etcd import takeover
from weightline.etcd.backup import BackupInfo
from weightline.etcd.lasting import Enrolled, Lasting, Serial

LOST = Lasting("lost", enrolled={"first": Enrolled("m0", False)}, serials={"c0": Serial((9, 9), "theirs")})
FORGET = Lasting(revoked=frozenset({("m0", "first")}))


def backup(at: float, cluster: str = "lost") -> BackupInfo:
    return BackupInfo(2, 1, 1, at, cluster)


def enrolled(name: str, key: str) -> Lasting:
    return Lasting(enrolled={key: Enrolled(name, False)})


def standby() -> Lasting:
    return takeover.begin(Lasting("standby"), [LOST], backup(10), 20, "fresh")


def test_a_new_cluster_keeps_its_id_and_takes_no_key_or_certificate_for_its_own():
    assert standby() == Lasting("standby", took_over={"lost": 20}, lost_keys={"first": "m0"})
    assert takeover.begin(Lasting(), [LOST], backup(10), 20, "fresh").cluster == "fresh"


def test_only_a_backup_that_is_older_than_the_takeover_repeats_it():
    assert [takeover.is_repeated(standby(), backup(at)) for at in (5, 10, 30)] == [True, True, False]
    assert takeover.is_repeated(standby(), backup(5, ""))
    assert not takeover.is_repeated(standby(), backup(5, "standby"))
    assert not takeover.is_repeated(LOST, backup(5, ""))


@pytest.mark.parametrize(("at", "had_machine"), [(10, True), (10, False), (30, True)])
def test_another_successors_revocations_hold_unless_it_was_a_drill(at, had_machine):
    lost = LOST.merged(enrolled("m1", "old"))
    other = standby().merged(FORGET).merged(enrolled("m1", "second") if had_machine else Lasting())
    facts = takeover.begin(Lasting("new"), [lost, other], backup(at), 40, "fresh")
    was_real = at == 10 and had_machine
    assert (bool(facts.revoked), "first" in facts.lost_keys) == (was_real, not was_real)
    assert ("second" in facts.lost_keys, facts.enrolled) == (was_real, {})


def test_a_standby_that_takes_over_again_keeps_the_revocations_of_its_own_keys_alone():
    own = standby().merged(FORGET).merged(enrolled("m1", "second")).merged(enrolled("m2", "third"))
    own = own.merged(Lasting(revoked=frozenset({("m1", "second")}), retired=frozenset({"a:1"})))
    facts = takeover.begin(own, [LOST, own], backup(30), 40, "fresh")
    assert (facts.cluster, facts.revoked, facts.retired) == ("fresh", {("m1", "second")}, {"a:1"})
    assert (facts.enrolled.keys(), facts.lost_keys) == ({"third"}, {"first": "m0"})
    assert facts.last_takeover > own.last_takeover


def test_a_cluster_that_takes_over_from_its_successor_gives_up_its_own_keys():
    other = standby().merged(enrolled("m0", "second"))
    facts = takeover.begin(LOST, [LOST, other], backup(30, "standby"), 40, "fresh")
    assert (facts.cluster, facts.enrolled, facts.lost_keys.keys()) == ("fresh", {}, {"first", "second"})


def test_a_repeated_takeover_learns_what_the_lost_cluster_did_since():
    facts = takeover.repeat(standby(), replace(LOST.merged(FORGET), retired=frozenset({"a:1"})), backup(10))
    assert (facts.cluster, facts.lost_keys, facts.retired) == ("standby", {}, {"a:1"})


@pytest.mark.xfail(strict=True, reason="any machine that enrols makes a drill count as a real takeover")
def test_a_drill_with_a_trial_machine_revokes_nothing_in_a_cluster_that_restores_an_older_backup():
    drill = standby().merged(FORGET).merged(enrolled("trial", "second"))
    assert not takeover.begin(Lasting("new"), [LOST, drill], backup(10), 40, "fresh").revoked
