import pytest

from tests.support.simulation.running import run

SEEDS = 240
DISASTER_SEEDS = 40
LOSS_SEEDS = 24
GROUP_SEEDS = 100

BREAKAGES = {
    "the fence is not compared": """
from tests.support.simulation.catalog import Consensus
transact = Consensus.transact
Consensus.transact = lambda self, expected, new, changes: transact(self, self.fence, new, changes)
""",
    "a start is placed before its pin": """
from msgspec.structs import replace
from weightline.policy.scheduler.lifecycle import Lifecycle, Phase
follow = Lifecycle._follow_queued
Lifecycle._follow_queued = lambda *args: follow(*args[:3], replace(args[3], phase=Phase.PINNED))
""",
    "keys are forgotten": """
from weightline.controller.leader.term import Term
apply_once = Term._apply_once
Term._apply_once = lambda self, submit, used, changes: apply_once(self, submit, {}, [])
""",
}

GROUP_BREAKAGES = {
    "was placed without a pin": """
holding = Groups._holding
Groups._holding = lambda self, member: holding(self, self._state.bookings(self._state.replica_of(member))[0])
""",
    "is left holding GPUs": "Groups._stop_at_once = lambda self, members: None",
    "is not of one state": "Groups._run = lambda self, ready: self._lifecycle.run(*ready[0])",
}

LOSS_BREAKAGES = {
    "no custodian of": "Handover._firm = lambda self: list(self._custodians)",
    "was given up": "LastCopies._is_confirmed = lambda self, version: version in self._checks",
}
"""By the invariant that each breaks."""

ROLLOUT_BREAKAGES = {
    "silence": "Census._examine = lambda self, start: Condition.PROVEN",
    "a stop made no room": "Outgoing._victims = lambda self, lack, leaving, old: (old[:1], 1)",
    "count": "Rollout._start_stand_ins = lambda self, *goal: None",
    "a long drain": "Drains._length_s = lambda self, start: start.stop_at - self._cache.now",
}
"""By the invariant that each breaks."""
CONTROL_BREAKAGES = {
    "min ready": "Ages.served_s = lambda self, start: 1e9",
    "canary": "Census.missing = property(lambda self: self._deployment.replicas - len(self.current))",
}

QUEUE_BREAKAGES = {
    "was not drained": ("--priorities", "Preemptions._drain_left_s = lambda self, loser: 0"),
    "before its winner was pinned": ("--priorities", "Preemptions._ready_in_s = lambda self, winner: 0"),
    "grew beyond its quota": (
        "--quotas",
        "from weightline.policy import quotas; quotas.Quotas.used = lambda *_: 0",
    ),
    "starved": ("--queues", "Planner.wait_for_room = lambda self, deployment, spec: None"),
}

DISASTER_BREAKAGES = {
    "a drill wrote to the origin": "recovery.Recovery.is_drill = False",
    "a version is missing": "recovery.savers_of = lambda facts: {facts.cluster}",
    "a version is retired instead of saved": """
whole_facts = recovery.Recovery._whole_facts
async def with_everyones_retirements(self):
    retired = frozenset().union(*(each.retired for each in (await self.lists_at_origin()).values()))
    return (await whole_facts(self)).merged(recovery.Lasting(retired=retired))
recovery.Recovery._whole_facts = with_everyones_retirements
""",
    "another cluster's files were deleted": "purging.users_of = lambda *_: ()",
    "a machine that is gone is awaited": "machines.stop_awaiting = lambda cache, name: None",
}


def test_no_invariant_breaks_and_every_run_converges():
    counts, failures = run("--seeds", SEEDS)
    assert "failures" not in counts, failures
    assert counts["seeds"] == SEEDS
    # The runs reach the rare paths that they are meant for.
    assert min(counts["lost"], counts["failed"], counts["terms"] - SEEDS) > SEEDS / 2


def test_groups_stay_whole_while_members_and_leaders_fail_at_every_step():
    counts, failures = run("--groups", "--seeds", GROUP_SEEDS)
    assert "failures" not in counts, failures
    for step in ("queued", "placed", "running", "stopping"):
        assert min(counts[f"member hit {step}"], counts[f"leader hit {step}"]) >= 5


@pytest.mark.parametrize("invariant", GROUP_BREAKAGES)
def test_the_simulation_of_groups_notices(invariant):
    before = f"from weightline.policy.scheduler.groups import *\n{GROUP_BREAKAGES[invariant]}"
    assert invariant in run("--groups", "--seeds", 6, before=before)[1]


def test_no_replica_is_offered_between_releases_whatever_fails_in_a_reload():
    counts, failures = run("--reloads", "--seeds", 40)
    assert "failures" not in counts, failures
    for step in ("staged", "draining", "loading", "reloaded"):
        assert counts[f"agent hit {step}"] and counts[f"leader hit {step}"]
    assert counts["failed hooks"]


def test_rolls_that_reload_keep_the_invariants_of_any_roll():
    counts, failures = run("--reloading-rolls", "--seeds", 60)
    assert "failures" not in counts, failures
    assert counts["halts"] and counts["reloads to good"] > 60


@pytest.mark.parametrize(
    ("world", "breakage", "invariant"),
    [
        ("--reloads", "health.trouble_of = lambda *_: None", "is offered"),
        ("--reloading-rolls", "reloads.Reloads.has_drained = lambda *_: True", "a hook ran with no drain"),
        ("--reloading-rolls", "deployments.census.Census.just_reloaded = 1", "availability"),
    ],
)
def test_the_simulations_of_reloads_notice(world, breakage, invariant):
    before = f"from weightline.policy.scheduler import deployments, health, reloads\n{breakage}"
    assert invariant in run(world, "--seeds", 4 if world == "--reloads" else 12, before=before)[1]


def test_machines_are_empty_by_their_deadlines_whatever_fails():
    counts, failures = run("--deadlines", "--seeds", 36)
    assert "failures" not in counts, failures
    assert min(counts["deadlines met on time"], counts["servers under notice"]) > 45


def test_the_simulation_of_deadlines_notices_a_server_that_is_not_killed():
    before = "from weightline.policy.agent import deadlines; deadlines.KILL_S = -1e9"
    assert "has servers past its deadline" in run("--deadlines", "--seeds", 12, before=before)[1]


def test_retries_with_no_spare_room_back_off_and_end_the_halt():
    counts, failures = run("--long-halts", "--seeds", 10)
    assert "failures" not in counts, failures
    assert counts["displaced"] >= 10


def test_no_last_sound_bytes_are_given_up():
    counts, failures = run("--losses", "--seeds", LOSS_SEEDS)
    assert "failures" not in counts, failures
    assert min(counts[rare] for rare in ("guarded", "forgotten", "refused", "restores")) > LOSS_SEEDS / 2
    assert counts["purges"] and counts["evictions"] > counts["origin reads"] / 2


@pytest.mark.parametrize("breakage", LOSS_BREAKAGES)
def test_the_simulation_of_losses_notices(breakage):
    imports = (
        "from weightline.policy.scheduler.handover import Handover\n"
        "from weightline.policy.agent.last_copies import LastCopies"
    )
    _, failures = run("--losses", "--seeds", 24, before=f"{imports}\n{LOSS_BREAKAGES[breakage]}")
    assert breakage in failures


def test_preemption_keeps_its_rules_under_faults():
    totals, errors = run("--priorities", "--seeds", 40)
    assert "failures" not in totals, errors
    assert totals["preempted"] > 40 and totals["spared"] > 40


def test_quotas_hold_and_stop_no_roll():
    totals, errors = run("--quotas", "--seeds", 40)
    assert "failures" not in totals, errors
    assert min(totals[kind] for kind in ("grown", "refused", "objections", "capped")) > 10


def test_every_group_gets_its_turn_among_small_starts():
    totals, errors = run("--queues", "--seeds", 40)
    assert "failures" not in totals, errors
    assert totals["served"] > 80 and totals["held_back"] and totals["preempted"]


@pytest.mark.parametrize("invariant", QUEUE_BREAKAGES)
def test_the_simulations_of_the_queue_notice(invariant):
    imports = "from weightline.policy.scheduler.preemption import Planner, Preemptions\n"
    kind, breakage = QUEUE_BREAKAGES[invariant]
    assert invariant in run(kind, "--seeds", 4, before=imports + breakage)[1]


@pytest.mark.parametrize(("world", "seen"), [("--groups", "parts running"), ("--losses", "guarded")])
def test_versions_in_parts_keep_the_same_invariants(world, seen):
    counts, failures = run(world, "--parts", "--seeds", 12)
    assert "failures" not in counts, failures
    assert counts[seen]


def test_deployments_keep_their_invariants():
    counts, failures = run("--rollouts", "--seeds", SEEDS)
    assert "failures" not in counts, failures
    assert min(counts[rare] for rare in ("dips", "halts", "stand-ins", "purges")) > SEEDS / 10


def test_small_rolls_keep_their_invariants():
    counts, failures = run("--small-rolls", "--seeds", SEEDS)
    assert "failures" not in counts, failures
    assert min(counts[rare] for rare in ("dips", "freed", "halts", "stand-ins")) > SEEDS / 20


@pytest.mark.parametrize(
    ("kind", "rare_events"),
    [
        ("--rollouts", ("awaited", "canaries", "retries", "rollbacks")),
        ("--small-rolls", ("awaited", "canaries", "cleared", "rollbacks")),
        ("--contests", ("halts",)),
    ],
)
def test_canaries_rollbacks_and_min_ready_keep_them_too(kind, rare_events):
    counts, failures = run(kind, "--controls", "--seeds", SEEDS)
    assert "failures" not in counts, failures
    assert min(counts[rare] for rare in rare_events) > SEEDS / 20


@pytest.mark.parametrize("invariant", ROLLOUT_BREAKAGES | CONTROL_BREAKAGES)
def test_the_simulation_of_deployments_notices(invariant):
    imports = (
        "from weightline.policy.scheduler.deployments.rollout import *\n"
        "from weightline.policy.scheduler.drains import Drains"
    )
    breakage = (ROLLOUT_BREAKAGES | CONTROL_BREAKAGES)[invariant]
    controls = ["--controls"] * (invariant in CONTROL_BREAKAGES)
    _, failures = run("--rollouts", *controls, "--seeds", 80, before=f"{imports}\n{breakage}")
    assert f"AssertionError: {invariant}" in failures


def test_each_fleet_keeps_its_own_facts_through_restores_drills_and_takeovers():
    counts, failures = run("--disasters", "--seeds", DISASTER_SEEDS)
    assert "failures" not in counts, failures
    assert min(counts[step] for step in ("restore", "accept_loss", "drill", "take_over")) > DISASTER_SEEDS / 2


def test_a_retirement_reaches_an_origin_that_has_just_come_back():
    counts, failures = run("--disasters", "--first", 1234, "--seeds", 1)
    assert "failures" not in counts, failures


@pytest.mark.parametrize("invariant", DISASTER_BREAKAGES)
def test_the_simulation_of_disasters_notices(invariant):
    imports = "from weightline.controller import purging, recovery\n"
    imports += "from weightline.policy.scheduler import machines"
    # That one takes a takeover, a machine that stays away, and then a restore.
    seeds = 24 if "awaited" in invariant else 8
    _, failures = run("--disasters", "--seeds", seeds, before=f"{imports}\n{DISASTER_BREAKAGES[invariant]}")
    assert f"AssertionError: {invariant}" in failures


def test_a_seed_repeats_exactly():
    assert run("--seeds", 6, hash_seed=1)[0] == run("--seeds", 6, hash_seed=2)[0]


@pytest.mark.parametrize("breakage", BREAKAGES)
def test_the_simulation_notices(breakage):
    counts, failures = run("--seeds", 8, before=BREAKAGES[breakage])
    assert counts["failures"]
    assert "--first" in failures


MEMBERSHIP_BREAKAGES = {
    "restore": "lasting.membership = SimpleNamespace(merged=lambda *_: {})",
    "lie": "membership.believed = roster.believed = lambda known, sender, tenure, heard: list(heard)",
    "contest": "joining.Joining._claim = lambda *_: asyncio.sleep(0)",
    "drill": "recovery.Recovery.is_drill = False",
}
"""By the step that each must fail in."""


def test_sites_agree_on_who_belongs_through_every_fault():
    counts, failures = run("--memberships", "--seeds", 24)
    assert "failures" not in counts, failures
    assert min(counts[step] for step in (*MEMBERSHIP_BREAKAGES, "cut_off", "take_over", "leave")) > 2


@pytest.mark.parametrize("step", MEMBERSHIP_BREAKAGES)
def test_the_simulation_of_memberships_notices(step):
    before = f"""
import asyncio
from types import SimpleNamespace
from tests.support.simulation import memberships
from weightline.controller import recovery
from weightline.etcd import lasting
from weightline.policy.sites import membership
from weightline.sites import joining, roster
memberships.STEPS, memberships.PATIENCE_S = [{step!r}], 15
{MEMBERSHIP_BREAKAGES[step]}
"""
    # Only half of all seeds make a contest close enough, and any change to the traffic shuffles them.
    outputs = (run("--memberships", "--first", seed, "--seeds", 1, before=before)[1] for seed in range(20))
    assert any("AssertionError" in failures and f"['{step} " in failures for failures in outputs)


@pytest.mark.parametrize("kind", ["--names", "--anywhere", "--memberships"])
def test_a_seed_of_sites_repeats_exactly(kind):
    options = kind, "--first", 1, "--seeds", 1
    assert run(*options)[0] == run(*options, before="import gc; gc.disable()", hash_seed=1)[0]
