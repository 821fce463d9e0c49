"""The seeded faults, with bounds so low that the controllers are always putting work off."""

from tests.support.simulation.running import run

LOW_BOUNDS = """
from weightline.controller.leader import leadership, term
from weightline.controller.sessions import relay
from weightline.policy import progress
from weightline.policy.fanout import planner
leadership.NEWS_A_STEP = relay.STUDIED_A_TICK = term.MAX_BATCH_COMMANDS = 1
term.BEHIND_S, term.SHED_AFTER_S, progress.CROWD, planner.FEEDS_A_STEP = 0.0, 0.01, 0, 3
"""


def test_no_invariant_breaks_and_every_run_converges():
    counts, failures = run("--seeds", 16, before=LOW_BOUNDS)
    assert "failures" not in counts, failures
    assert counts["launches"] > 16


def test_nor_while_the_starts_that_a_batch_has_no_time_for_are_refused():
    hurried = "term.MAX_BATCH_COMMANDS = 8; term.BATCH_DECIDING_S = term.BATCH_WHILE_BEHIND_S = -1.0"
    counts, failures = run("--seeds", 16, before=LOW_BOUNDS + hurried)
    assert "failures" not in counts, failures
    assert counts["launches"] > 16 and counts["shed"] > 16
