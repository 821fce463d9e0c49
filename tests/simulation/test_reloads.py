"""The seeded simulation of reloads, and that it notices what it should."""

import pytest

from tests.support.simulation.running import run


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
