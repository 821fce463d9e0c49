"""The seeded simulation of last copies, and that it notices what it should."""

import pytest

from tests.support.simulation.running import run

LOSS_BREAKAGES = {
    "no custodian of": "Handover._firm = lambda self: list(self._custodians)",
    "was given up": "LastCopies._is_confirmed = lambda self, version: version in self._checks",
}


def test_no_last_sound_bytes_are_given_up():
    counts, failures = run("--losses", "--seeds", 40)
    assert "failures" not in counts, failures
    assert min(counts[rare] for rare in ("guarded", "forgotten", "refused", "restores")) > 12
    assert counts["purges"] and counts["evictions"] > counts["origin reads"] / 2


@pytest.mark.parametrize("breakage", LOSS_BREAKAGES)
def test_the_simulation_of_losses_notices(breakage):
    imports = (
        "from weightline.policy.scheduler.handover import Handover\n"
        "from weightline.policy.agent.last_copies import LastCopies"
    )
    _, failures = run("--losses", "--seeds", 24, before=f"{imports}\n{LOSS_BREAKAGES[breakage]}")
    assert breakage in failures
