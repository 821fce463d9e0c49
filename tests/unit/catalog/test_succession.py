"""Whose backup a cluster may restore, and which facts it inherits with another's."""

from dataclasses import replace as changed
from functools import reduce
from itertools import permutations

import pytest
from msgspec.structs import replace

from weightline.catalog.succession import Contents, Restorer, check_purpose, inherit
from weightline.etcd.backup import BackupInfo
from weightline.etcd.lasting import Enrolled, Finding, Kept, Lasting, Serial, is_drill
from weightline.records.reasons import WeightlineError


def enrolled(name: str, key: str) -> Lasting:
    return Lasting(enrolled={key: Enrolled(name, False)})


def revoked(name: str, key: str) -> Lasting:
    return Lasting(revoked=frozenset({(name, key)}))


def retired(version: str) -> Lasting:
    return Lasting(retired=frozenset({version}))


def together(*lists: Lasting) -> Lasting:
    return reduce(Lasting.merged, lists)


def at_origin(*lists: Lasting) -> dict[str, Lasting]:
    return {each.cluster: each for each in lists}


def backup(cluster: str = "lost", key: str = "first") -> Contents:
    serials = frozenset({f"of {cluster}"} if cluster else ())
    return Contents(BackupInfo(2, 1, 1, 0.0, cluster), frozenset({"m:1"}), frozenset({("m0", key)}), serials)


def restorer(facts: Lasting, *versions: str) -> Restorer:
    return Restorer(
        facts, is_drill(facts.cluster), frozenset({f"of {facts.cluster}"}), False, frozenset(versions)
    )


LOST = together(Lasting("lost", serials={"c0": Serial((9, 9), "theirs")}), enrolled("m0", "first"))
NEW, DRILLED = restorer(Lasting("new")), restorer(Lasting("drill-1"), "m:1")
HEIR = restorer(Lasting("heir", predecessors=frozenset({"lost"})), "m:1")
NO_ID = restorer(Lasting())


@pytest.mark.parametrize(
    ("own", "given", "allowed"),
    [
        pytest.param(restorer(LOST, "m:1"), backup(), {"plain"}, id="its own"),
        pytest.param(NEW, backup(), {"drill", "take_over"}, id="a new cluster"),
        pytest.param(
            changed(NO_ID, has_never_opened=True), backup(), {"drill", "take_over"}, id="yet to open"
        ),
        pytest.param(NO_ID, backup(), {"drill", "take_over"}, id="another that has lost its id"),
        pytest.param(
            changed(NO_ID, has_never_opened=True, serials=backup().serials, versions=None),
            backup(),
            {"plain"},
            id="a copy of its own controller that was made too early",
        ),
        pytest.param(restorer(Lasting("other"), "b:1"), backup(), set(), id="another that is in use"),
        pytest.param(restorer(together(Lasting("other"), retired("b:1"))), backup(), set(), id="or was"),
        pytest.param(HEIR, backup(), {"take_over"}, id="its heir"),
        pytest.param(HEIR, backup("third"), set(), id="another's heir"),
        pytest.param(DRILLED, backup(), {"drill"}, id="a drill"),
        pytest.param(DRILLED, backup("successor"), {"drill"}, id="a drill of another"),
        pytest.param(DRILLED, backup("drill-1"), {"plain"}, id="a drill's own"),
        pytest.param(
            changed(DRILLED, serials=backup("new").serials), backup("new"), set(), id="from before it"
        ),
        pytest.param(NEW, backup("drill-1"), set(), id="another's drill"),
        pytest.param(restorer(LOST, "m:1"), backup(""), {"plain"}, id="its own with no id"),
        pytest.param(NEW, backup(""), {"drill", "take_over"}, id="another's with no id"),
        pytest.param(
            restorer(Lasting("heir", claimants=frozenset({"lost"}))), backup(), set(), id="heir by 0.6.0"
        ),
    ],
)
def test_the_operators_word_must_fit(own: Restorer, given: Contents, allowed: set[str]) -> None:
    def is_allowed(word: str) -> bool:
        try:
            check_purpose(
                given, own, drill=word in ("drill", "both"), take_over=word in ("take_over", "both")
            )
        except WeightlineError:
            return False
        return True

    assert set(filter(is_allowed, ("plain", "drill", "take_over", "both"))) == allowed


def heir_of_lost(name: str = "heir") -> Lasting:
    return inherit(backup(), Lasting(name), at_origin(LOST), drill=False)[0]


def test_an_heir_keeps_its_id_and_takes_no_key_or_certificate_for_its_own() -> None:
    lost = together(LOST, retired("a:1"), enrolled("late", "second"))
    facts, keys = inherit(backup(), together(Lasting("new"), enrolled("m0", "early")), at_origin(lost), False)
    assert facts == together(
        Lasting("new", predecessors=frozenset({"lost"})), retired("a:1"), enrolled("m0", "early")
    )
    assert keys == {("m0", "first"), ("late", "second")}
    assert inherit(backup(), Lasting(), at_origin(lost), False)[0].cluster not in ("", "lost")


def test_a_backup_of_which_the_origin_has_never_heard_is_refused() -> None:
    with pytest.raises(WeightlineError, match="never heard of"):
        inherit(backup(), Lasting("new"), at_origin(Lasting("other")), False)


def test_a_live_neighbours_facts_are_not_inherited() -> None:
    neighbour = together(Lasting("other"), retired("m:1"), revoked("m0", "first"), enrolled("m9", "theirs"))
    assert inherit(backup(), Lasting("heir"), at_origin(LOST, neighbour), False) == (
        heir_of_lost(),
        LOST.keys,
    )


def test_what_an_earlier_heir_did_holds_in_the_next() -> None:
    heir = together(heir_of_lost(), retired("m:1"), revoked("m0", "first"), enrolled("m1", "second"))
    facts, keys = inherit(backup(), Lasting("new"), at_origin(LOST, heir), False)
    assert (facts.retired, facts.predecessors, keys) == ({"m:1"}, {"lost", "heir"}, {("m1", "second")})


def test_a_machine_that_is_given_up_under_one_of_its_lost_keys_is_awaited_under_none() -> None:
    heir = together(heir_of_lost(), enrolled("m0", "second"))
    own, keys = inherit(backup(), Lasting("new"), at_origin(LOST, heir), False)
    assert keys == {("m0", "first"), ("m0", "second")}
    own = own.merged(revoked("m0", "second"))
    for asker in (own, Lasting("next")):
        assert not inherit(backup(), asker, at_origin(LOST, heir, own), False)[1]


def test_a_machine_that_had_an_earlier_ones_name_is_not_given_up_with_it() -> None:
    heir = together(heir_of_lost(), revoked("m0", "first"), enrolled("m0", "second"))
    assert inherit(backup("heir", "second"), Lasting("new"), at_origin(LOST, heir), False)[1] == {
        ("m0", "second")
    }


def test_a_cluster_cannot_take_over_from_its_own_heir() -> None:
    with pytest.raises(WeightlineError, match="has taken over from this one"):
        inherit(backup("heir"), LOST, at_origin(LOST, heir_of_lost()), False)


def test_each_drill_begins_afresh_but_for_the_spares_own_keys() -> None:
    first, _ = inherit(backup(), together(Lasting("spare"), enrolled("trial", "t")), at_origin(LOST), True)
    first = together(first, retired("m:1"), revoked("m0", "first"), revoked("scrapped", "s"))
    second, keys = inherit(backup(), first, at_origin(together(LOST, retired("a:1"))), True)
    assert is_drill(first.cluster) and is_drill(second.cluster) and first.cluster != second.cluster
    assert (second.retired, second.revoked, second.keys) == ({"a:1"}, {("scrapped", "s")}, {("trial", "t")})
    assert keys == LOST.keys


def test_a_drill_is_refused_where_a_machine_of_the_backups_cluster_has_enrolled() -> None:
    with pytest.raises(WeightlineError, match="m0 has enrolled here"):
        inherit(backup(), together(Lasting("spare"), enrolled("m0", "early")), at_origin(LOST), True)


@pytest.mark.parametrize(("key", "has_neighbour"), [("first", True), ("unlisted", False)])
def test_a_backup_that_names_no_cluster_is_of_the_one_with_its_keys_or_of_the_only_one(
    key, has_neighbour
) -> None:
    lost = together(LOST, retired("a:1"), Lasting(kept={"b:1": Kept(5.0, 2)}))
    others = [together(Lasting("other"), retired("m:1"))] * has_neighbour
    facts, _ = inherit(backup("", key), Lasting("new"), at_origin(lost, Lasting("new"), *others), False)
    assert (facts.retired, facts.kept) == ({"a:1"}, lost.kept)


def test_lists_merge_to_the_same_in_any_order() -> None:
    found, repaired = (
        Lasting(findings={"b:1": Finding((1, n), files)}) for n, files in ((1, ("f",)), (2, ()))
    )
    kept = replace(LOST, kept={"a:1": Kept(1.0, 2)}, released=frozenset({("m0", "first")}))
    lists = (kept, revoked("m0", "first"), retired("a:1"), found, repaired)
    (merged,) = {repr(together(*order)): together(*order) for order in permutations(lists)}.values()
    assert (merged.keys, merged.released, merged.kept, merged.findings) == (
        set(),
        set(),
        {},
        repaired.findings,
    )
