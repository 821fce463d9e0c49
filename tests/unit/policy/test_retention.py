"""What a rule of `retain` lets go, and what each site checks again as it commits."""

from random import Random

from msgspec.structs import replace

from tests.support.policy.scheduling import Fleet, manifest
from weightline.policy import retention as policy
from weightline.policy.retention import Tag, judge, places_of_tags, tags_in, time_of_save
from weightline.policy.scheduler import retention
from weightline.policy.state import CatalogState
from weightline.records import commands
from weightline.records.attachments import Attachment, Target
from weightline.records.catalog import Deletion
from weightline.records.deployments import RollLimits
from weightline.records.retention import USE_GRAIN_S, Retention
from weightline.records.rulings import Ruling, Taken
from weightline.records.shared_caches import SharedCache
from weightline.records.starts import StartSpec, State
from weightline.records.versions import Claimant, Version

RULE = Retention("m", 1.0, last=2, used_within_s=60)


def tag(number: int, **changes) -> Tag:
    return replace(Tag(f"m:{number}", (number, number), False, False, idle_s=100), **changes)


def set_rule(fleet: Fleet) -> Retention:
    fleet.submit(commands.SetRetention("m", 1))
    return fleet.catalog.retention["m"]


def test_retired_tags_do_not_count_and_any_site_can_spare_an_older_one():
    here = [tag(1), tag(2), tag(3), tag(4), tag(6, retired=True)]
    there = [tag(0, retired=True, purged=True), tag(2, idle_s=59), tag(5)]
    older = judge(RULE, {"": here, "b": there})
    assert older == {"m:1": "", "m:2": "in site b, it was saved or used lately", "m:3": ""}
    assert not judge(replace(RULE, last=6), {"": here, "b": there})


def test_a_later_save_is_newer_whatever_the_clocks_say():
    fleet = Fleet(1)
    fleet.submit(commands.SaveVersion(manifest("m:1"), 1, claimant=Claimant("c", at=5000.0)))
    assert (
        time_of_save(fleet.scheduler.state, "m:2", 10.0)
        > 5000
        > time_of_save(fleet.scheduler.state, "mm:2", 10.0)
    )


def test_tags_of_unknown_order_stay():
    fleet = Fleet(1)
    for name in (names := ["m:b", "m:a", "m:c"]):
        fleet.submit(commands.SaveVersion(manifest(name), 1, claimant=Claimant("restored")))
        fleet.run(1)
    assert not judge(replace(RULE, used_within_s=0), {"": tags_in(fleet.scheduler.state, names, fleet.now)})


def test_an_attachment_spares_its_version():
    fleet, target = Fleet(1), Target("d")
    fleet.publish("m:1")
    fleet.scheduler.state.apply(Attachment(target.attachment("a"), target, "a", "m:1", 1))
    assert "attached" in tags_in(fleet.scheduler.state, ["m:1"], fleet.now)[0].need


def test_a_rule_spares_a_shared_cache_and_an_operator_withdraws_it():
    fleet = Fleet(1)
    for name in ("chat:1", "m:1"):
        fleet.publish(name)
    fleet.submit(commands.SetDeployment("chat", StartSpec("chat:1"), 0, RollLimits()))
    assert not fleet.submit(commands.ShareCache("chat", SharedCache("m:1", "", "chat:1", None))).refusal
    rule = set_rule(fleet)
    for asked in (commands.RetireVersion("m:1", rule=rule), commands.GiveConsent("m:1", "x", rule=rule)):
        assert "shared cache of the deployment chat" in fleet.submit(asked).refusal.message
    assert not fleet.submit(commands.RetireVersion("m:1")).refusal


def test_a_commit_is_refused_for_a_start_a_recent_use_or_a_later_rule():
    fleet = Fleet(1)
    fleet.publish("m:1")
    fleet.run(61)
    fleet.submit(commands.SetRetention("m", 1, 60))
    rule = fleet.scheduler.state.retention["m"]

    def refusals() -> set[str]:
        asked = commands.RetireVersion("m:1", rule=rule), commands.GiveConsent("m:1", "x", rule=rule)
        return {fleet.submit(each).refusal.message.partition("since ")[2] for each in asked}

    (start,) = fleet.start("m:1")
    assert refusals() == {"a start has it"}
    fleet.submit(commands.StopStarts((start.name,)))
    fleet.run(59)
    fleet.fail_over(rebuilt=True)
    assert refusals() == {"it was saved or used lately"}
    fleet.run(3 + USE_GRAIN_S)
    fleet.submit(commands.SetRetention("m", 2, 60))
    assert refusals() == {"its rule has changed"}
    assert not fleet.submit(commands.RetireVersion("m:1", rule=fleet.scheduler.state.retention["m"])).refusal


def test_a_tag_that_an_earlier_rule_has_retired_is_due_whatever_its_age():
    assert judge(RULE, {"": [tag(1), tag(2, retired=True, let_go=True), tag(3)]}) == {"m:2": ""}


def test_a_tag_that_the_origin_has_lost_is_not_among_the_last():
    assert judge(RULE, {"": [tag(1), tag(2), tag(3)], "b": [tag(4, damaged=True)]}) == {"m:1": ""}


def test_a_tag_that_a_controller_of_the_last_release_saved_during_the_upgrade_is_not_older_for_that():
    fleet = Fleet(1)
    fleet.submit(commands.SaveVersion(manifest("m:1"), 1, claimant=Claimant("c", at=fleet.now)))
    fleet.run(1)
    fleet.submit(commands.SaveVersion(manifest("m:2"), 1))
    tags = tags_in(fleet.scheduler.state, ["m:1", "m:2"], fleet.now)
    assert judge(Retention("m", 1.0, last=1), {"": tags}) == {"m:1": ""}


def test_copies_cannot_come_to_be_kept_between_a_consent_and_its_ruling():
    fleet = Fleet(1)
    fleet.publish("m:1")
    assert not fleet.submit(commands.GiveConsent("m:1", "x", rule=set_rule(fleet))).refusal
    assert fleet.submit(keep := commands.WarmVersion("m:1", 1, True)).refusal.cause == "being_retired"
    fleet.submit(commands.HearRulings((), "x"))
    assert not fleet.submit(keep).refusal


def test_no_start_comes_between_a_rules_consent_and_its_ruling():
    fleet = Fleet(1)
    fleet.publish("m:1")
    assert not fleet.submit(commands.GiveConsent("m:1", "x", rule=set_rule(fleet))).refusal
    assert fleet.submit(commands.CreateStarts("key", StartSpec("m:1"), 1)).refusal.cause == "being_retired"
    fleet.submit(commands.HearRulings((), "x"))
    assert fleet.start("m:1")


def test_a_start_from_before_an_operators_consent_is_served_and_holds_up_the_purge():
    fleet = Fleet(1)
    fleet.publish("m:1")
    fleet.stuck = set(fleet.catalog.machines)
    (start,) = fleet.start("m:1")
    assert not fleet.submit(commands.GiveConsent("m:1", "x")).refusal
    fleet.submit(commands.HearRulings((Ruling("m:1", binding=True),), "x"))
    assert fleet.catalog.versions["m:1"].retired and fleet.catalog.starts[start.name].state is State.QUEUED
    fleet.stuck = set()
    fleet.run(5)
    assert fleet.catalog.starts[start.name].state is State.RUNNING
    for purge in (commands.GiveConsent("m:1", "y", purge=True), commands.PurgeVersion("m:1")):
        assert fleet.submit(purge).refusal.cause == "version_in_use"


def test_a_commit_is_refused_for_a_rule_that_has_not_heard_of_a_restore():
    fleet = Fleet(1)
    fleet.publish("m:1")
    rule = set_rule(fleet)
    fleet.generation += 1
    fleet.commit()
    assert "restore" in fleet.submit(commands.RetireVersion("m:1", rule=rule)).refusal.message
    assert not fleet.submit(commands.RetireVersion("m:1", rule=set_rule(fleet))).refusal


def test_no_team_takes_all_the_room_for_rules(monkeypatch):
    monkeypatch.setattr(retention, "MAX_RULES", 2)
    monkeypatch.setattr(retention, "MAX_RULES_OF_A_TEAM", 1)
    fleet = Fleet(1)
    fleet.submit(commands.SetTeam("t"))
    refused = [
        n for n in ("t/a", "t/b", "c", "d", "t/a") if fleet.submit(commands.SetRetention(n, 1)).refusal
    ]
    assert refused == ["t/b", "d"]


def test_the_latest_save_is_kept_up_as_tags_come_move_and_go(monkeypatch):
    state, rng, scans = CatalogState(), Random(0), []
    monkeypatch.setattr(policy, "places_of_tags", lambda *given: scans.append(1) or places_of_tags(*given))
    for number in range(100):
        state.apply(Version(f"m:{number}", manifest("m:0"), 1, number + 1.0))
        state.apply(replace(state.versions[f"m:{number}"], retired=True))
        assert policy.latest_save(state, "m") == number + 1
    assert len(scans) == 1
    for _ in range(1000):
        name, at = f"m:{rng.randrange(97, 100)}", rng.uniform(90, 110)
        saved, taken = Version(name, manifest(name), 1, at), Taken(name, (), at=at)
        state.apply(rng.choice([saved, taken, Deletion(Version, name), Deletion(Taken, name)]))
        assert policy.latest_save(state, "m") == max(places_of_tags(state, "m"))[0]
