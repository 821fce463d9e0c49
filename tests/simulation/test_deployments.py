"""The seeded simulations of rolls, and that they notice what they should."""

import pytest

from tests.support.simulation.running import run

SEEDS = 240
ROLLOUT_BREAKAGES = {
    "silence": "Census._examine = lambda self, start: Condition.PROVEN",
    "a stop made no room": "Outgoing._victims = lambda self, lack, leaving, old: (old[:1], 1)",
    "count": "Rollout._start_stand_ins = lambda self, *goal: None",
    "a long drain": "Drains._length_s = lambda self, start: start.stop_at - self._cache.now",
}
CONTROL_BREAKAGES = {
    "min ready": "Ages.served_s = lambda self, start: 1e9",
    "canary": "Census.missing = property(lambda self: self._deployment.replicas - len(self.current))",
}


def test_deployments_keep_their_invariants():
    counts, failures = run("--rollouts", "--seeds", SEEDS)
    assert "failures" not in counts, failures
    assert min(counts[rare] for rare in ("dips", "halts", "stand-ins", "purges")) > SEEDS / 10


def test_restarts_keep_them_and_finish():
    counts, failures = run("--restarts", "--controls", "--seeds", SEEDS // 2)
    assert "failures" not in counts, failures
    assert counts["restarted"] > SEEDS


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
    counts, failures = run(kind, "--controls", "--seeds", 360 if kind == "--contests" else SEEDS)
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
