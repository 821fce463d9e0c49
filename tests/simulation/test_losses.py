"""The seeded simulation of last copies, and that it notices what it should."""

import pytest

from tests.support.simulation.running import run

LOSS_BREAKAGES = {
    "no custodian of": "Handover._firm = lambda self: list(self._custodians)",
    "was given up": "LastCopies.may_go = lambda self, version, *_: version in self._checks",
    "has no reserve": "Reserve._begin_round = lambda *_: None",
    "a head start could pass the cap": "DiskUsage.short_bytes = property(lambda _: 1, lambda *_: None)",
}
RESERVE_EVENTS = (
    "steps in a head start",
    "steps in a refill",
    "crashes in a head start",
    "crashes in mid-eviction",
    "victims pinned",
)


def test_no_last_sound_bytes_are_given_up():
    counts, failures = run("--losses", "--seeds", 40)
    assert "failures" not in counts, failures
    assert min(counts[rare] for rare in ("guarded", "forgotten", "refused", "restores")) > 12
    assert all(counts[each] for each in RESERVE_EVENTS), counts
    assert counts["purges"] and counts["evictions"] > counts["origin reads"] / 2


@pytest.mark.parametrize("breakage", LOSS_BREAKAGES)
def test_the_simulation_of_losses_notices(breakage):
    imports = (
        "from weightline.policy.scheduler.handover import Handover\n"
        "from weightline.policy.agent.last_copies import LastCopies\n"
        "from weightline.policy.agent.disk_usage import DiskUsage\n"
        "from weightline.policy.agent.reserve import Reserve"
    )
    _, failures = run("--losses", "--seeds", 24, before=f"{imports}\n{LOSS_BREAKAGES[breakage]}")
    assert breakage in failures
