"""The seeded simulations of priorities, quotas and the queue, and that they notice what they should."""

import pytest

from tests.support.simulation.running import run

QUEUE_BREAKAGES = {
    "was not drained": ("--priorities", "Preemptions._drain_left_s = lambda self, loser: 0"),
    "before its winner was pinned": ("--priorities", "Preemptions._ready_in_s = lambda self, winner: 0"),
    "grew beyond its quota": (
        "--quotas",
        "from weightline.policy import quotas; quotas.Quotas.used = lambda *_: 0",
    ),
    "starved": ("--queues", "Planner.wait_for_room = lambda self, deployment, spec: None"),
}


def test_preemption_keeps_its_rules_under_faults():
    totals, errors = run("--priorities", "--seeds", 40)
    assert "failures" not in totals, errors
    assert totals["preempted"] > 40 and totals["spared"] > 40


def test_quotas_hold_and_stop_no_roll():
    totals, errors = run("--quotas", "--seeds", 80)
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
