"""The seeded simulation of groups, and that it notices what it should."""

import pytest

from tests.support.simulation.running import run

GROUP_SEEDS = 150
GROUP_BREAKAGES = {
    "was placed without a pin": """
holding = Groups._holding
Groups._holding = lambda self, member: holding(self, self._state.bookings(self._state.replica_of(member))[0])
""",
    "is left holding GPUs": "Groups._stop_at_once = lambda self, members: None",
    "is not of one state": "Groups._run = lambda self, ready: self._lifecycle.run(*ready[0])",
}


def test_groups_stay_whole_while_members_and_leaders_fail_at_every_step():
    counts, failures = run("--groups", "--seeds", GROUP_SEEDS)
    assert "failures" not in counts, failures
    for step in ("queued", "placed", "running", "stopping"):
        assert min(counts[f"member hit {step}"], counts[f"leader hit {step}"]) >= 5


@pytest.mark.parametrize("invariant", GROUP_BREAKAGES)
def test_the_simulation_of_groups_notices(invariant):
    before = f"from weightline.policy.scheduler.groups import *\n{GROUP_BREAKAGES[invariant]}"
    assert invariant in run("--groups", "--seeds", 6, before=before)[1]
