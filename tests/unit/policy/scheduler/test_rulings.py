"""A site consents to what other sites propose, obeys their rulings, and holds only what it may."""

import pytest
from msgspec.structs import replace

from tests.support.policy.scheduling import Fleet, manifest
from weightline.policy.scheduler.rulings import CONSENT_S
from weightline.policy.sites.quorum import seat_of
from weightline.records import commands
from weightline.records.consents import Proposal
from weightline.records.deployments import RollLimits
from weightline.records.imports import ImportRound
from weightline.records.machines import Inventory, Node
from weightline.records.pods import PodAccess, PodRequest
from weightline.records.reasons import Code, Reason
from weightline.records.rulings import Ruling
from weightline.records.sites import Site
from weightline.records.starts import Owner, StartSpec
from weightline.records.versions import Claimant, Damage, Terms

SCALE = commands.SetDeployment("chat", StartSpec("m:1"), 1, RollLimits(drain_s=0))
CONSENT = commands.GiveConsent("m:1", "motion")


def site(machines: int = 2, **record: object) -> Fleet:
    fleet = Fleet(machines)
    assert not fleet.submit(commands.MergeSites((Site("ohio", "us", own=True, **record),))).refusal
    fleet.submit(commands.SaveVersion(manifest("m:1"), 1, 0, terms=Terms(guests=("ohio",))))
    return fleet


def hear(fleet: Fleet, name: str = "m:1", **ruling: bool) -> None:
    assert not fleet.submit(commands.HearRulings((Ruling(name, **ruling),))).refusal


def test_a_consent_holds_off_deployments_and_starts_until_its_motion_ends():
    fleet = site()
    fleet.submit(CONSENT)
    fleet.submit(commands.HearRulings((), "another motion"))
    assert fleet.submit(SCALE).refusal.cause == "being_retired"
    assert fleet.submit(commands.CreateStarts("key", StartSpec("m:1"), 1)).refusal.cause == "being_retired"
    fleet.submit(commands.HearRulings((), "motion"))
    assert fleet.submit(SCALE).refusal is None
    assert fleet.submit(CONSENT).refusal.cause == "version_in_use"


def test_an_abandoned_brief_consent_outlasts_a_leader_and_then_lapses():
    fleet = site()
    fleet.submit(CONSENT)
    fleet.fail_over()
    fleet.run(CONSENT_S - 2)
    assert fleet.submit(SCALE).refusal.cause == "being_retired"
    fleet.run(3)
    assert fleet.submit(SCALE).refusal is None


def test_a_standing_consent_never_lapses_and_no_late_message_undoes_its_end():
    fleet, (first, second) = site(), (Proposal("m:1", (1, n), 0.0).consent_for("f/oslo/0") for n in (1, 2))
    fleet.submit(give := commands.GiveConsent("m:1", "", standing=first))
    fleet.fail_over()
    fleet.run(4 * CONSENT_S)
    assert "site oslo has asked" in fleet.submit(SCALE).refusal.message
    fleet.submit(end := commands.HearRulings((), consents=(first.as_ended(),)))
    assert fleet.submit(give).refusal and not fleet.catalog.consents_by_version
    assert not fleet.submit(commands.GiveConsent("m:1", "", standing=second)).refusal
    fleet.submit(end)
    assert fleet.submit(SCALE).refusal.cause == "being_retired"
    hear(fleet, binding=True)
    assert not fleet.catalog.consents


def test_a_proposal_needs_the_word_of_each_present_tenure_and_counts_no_tally_of_another():
    def tally(*agreed: str, **more: object) -> bool:
        number = more.pop("number", fleet.catalog.proposals["m:1"].number)
        assert not fleet.submit(commands.Tally("m:1", number, frozenset(agreed), **more)).refusal
        return fleet.catalog.versions["m:1"].retired

    fleet = site()
    own = fleet.catalog.sites["ohio"]
    fleet.submit(commands.MergeSites((own, Site("oslo"), Site("paris"))))
    fleet.submit(commands.Propose("m:1"))
    earlier = fleet.catalog.proposals["m:1"].number
    assert not tally("oslo.0", refusal=Reason(Code.CONFLICT, "no")) and not tally("oslo.0", "paris.0")
    fleet.submit(commands.Propose("m:1"))
    assert not tally("oslo.0", "paris.0", number=earlier)
    assert not tally(briefly=frozenset(["paris.0"])) and not tally("oslo.0")
    fleet.submit(commands.MergeSites((own, Site("oslo", tenure=1))))
    assert not tally("paris.0") and tally("oslo.1")
    assert fleet.catalog.rulings["m:1"].consented and not fleet.catalog.proposals


def test_a_site_uses_only_what_it_had_marked_until_it_has_withdrawn_its_markers():
    fleet = site()
    fleet.scheduler.state.apply(ImportRound(seat_of(fleet.catalog.sites["ohio"]), 0, 7))
    fleet.submit(commands.SaveVersion(manifest("m:2"), 1, claimant=Claimant("c", site="oslo")))
    start = commands.CreateStarts("key", StartSpec("m:2"), 1)
    assert fleet.submit(SCALE).refusal is None and fleet.submit(start).refusal.cause == "import_failed"
    fleet.submit(commands.MarkImport("m:2", 6, is_withdrawn=True))
    assert fleet.submit(start).refusal.cause == "import_failed"
    fleet.submit(commands.MarkImport("m:2", 7, is_withdrawn=True))
    assert fleet.submit(start).refusal is None and not fleet.catalog.import_marks


def test_a_late_ruling_waits_for_the_deployment_and_a_purge_for_its_servers():
    fleet = site()
    fleet.submit(SCALE)
    (start,) = fleet.start("m:1")
    hear(fleet, binding=True, purged=True)
    fleet.fail_over()
    fleet.run(5)
    assert not fleet.catalog.versions["m:1"].retired
    fleet.submit(commands.DeleteDeployment("chat"))
    fleet.run(5)
    assert (fleet.catalog.versions["m:1"].retired, fleet.catalog.versions["m:1"].purged) == (True, False)
    fleet.submit(commands.StopStarts((start.name,)))
    fleet.run(2)
    assert fleet.catalog.versions["m:1"].purged


@pytest.mark.parametrize(("forced", "guest"), [(True, False), (False, True)])
def test_neither_force_nor_a_guest_waits_for_a_deployment(forced, guest):
    fleet = site(guest=guest)
    fleet.submit(SCALE)
    fleet.run(2)
    hear(fleet, binding=True, forced=forced)
    assert fleet.catalog.versions["m:1"].retired and fleet.running("m:1")


def test_an_import_that_a_ruling_has_overtaken_arrives_retired():
    fleet = site()
    hear(fleet, "m:2", binding=True)
    hear(fleet, "m:1")
    fleet.publish("m:2")
    assert [version.retired for version in fleet.catalog.versions.values()] == [False, True]


def test_nothing_brings_a_version_to_a_site_that_may_not_hold_it():
    """Not even a stray disk's copy of what the origin has lost is spread."""
    fleet = site(4)
    fleet.spec = replace(fleet.spec, kubernetes=True)
    fleet.join("k0")
    fleet.submit(commands.DescribeNodes({"k0": Node("uid", 8)}))
    fleet.submit(commands.AllowVersions(PodAccess({"team": ("*",)})))
    guided, step = list[str](), fleet.scheduler.step
    fleet.scheduler.step = lambda now: (result := step(now), guided.append(repr(result.guidance)))[0]
    fleet.submit(commands.SaveVersion(manifest("eu:1"), 1, warm=3, terms=Terms(only_in=("eu",))))
    fleet.scheduler.hear(
        Inventory("m0", fleet.catalog.machines["m0"].incarnation, 99, ("eu:1",), "/"), fleet.now
    )
    fleet.submit(commands.RecordDamage("eu:1", (), (Damage("weights", manifest("eu:1").files[0].sha256),)))
    spec = StartSpec("eu:1", 1)
    pod = PodRequest(Owner("team", "pod", "uid"), spec)
    for command in (
        commands.CreateStarts("key", spec, 3),
        commands.CreateStarts("key", StartSpec("m:1", with_versions={"x": "eu:1"}), 1),
        commands.SetDeployment("chat", spec, 2, RollLimits()),
        commands.WarmVersion("eu:1", 2, keep=True),
        commands.SteerPods((pod,)),
        commands.ClaimPod("k0", pod),
    ):
        outcome = fleet.submit(command)
        assert (outcome.refusal or outcome.starts[0].reason).cause == "not_allowed_here", command
        fleet.run(5)
    assert "eu:1" not in "".join(guided)
    fleet.submit(commands.WarmVersion("m:1", 2, keep=True))
    fleet.run(5)
    assert "m:1" in "".join(guided)
