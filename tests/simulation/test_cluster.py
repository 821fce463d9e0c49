"""The seeded simulation of one cluster under faults, and that it notices what it should."""

import pytest

from tests.support.simulation.running import run

SEEDS_A_TEST = 80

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


"""By the invariant that each breaks."""

"""By the invariant that each breaks."""


@pytest.mark.parametrize("first", range(0, 240, SEEDS_A_TEST))
def test_no_invariant_breaks_and_every_run_converges(first):
    counts, failures = run("--first", first, "--seeds", SEEDS_A_TEST)
    assert "failures" not in counts, failures
    assert counts["seeds"] == SEEDS_A_TEST
    # The runs reach the rare paths that they are meant for.
    assert min(counts["lost"], counts["failed"], counts["terms"] - SEEDS_A_TEST) > SEEDS_A_TEST / 2


def test_retries_with_no_spare_room_back_off_and_end_the_halt():
    counts, failures = run("--long-halts", "--seeds", 10)
    assert "failures" not in counts, failures
    assert counts["displaced"] >= 10


@pytest.mark.parametrize("breakage", BREAKAGES)
def test_the_simulation_notices(breakage):
    counts, failures = run("--seeds", 8, before=BREAKAGES[breakage])
    assert counts["failures"]
    assert "--first" in failures


"""By the step that each must fail in."""
