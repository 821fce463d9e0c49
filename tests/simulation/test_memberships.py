"""The seeded simulation of sites that join and leave, and that it notices what it should."""

import pytest

from tests.support.simulation.running import run

MEMBERSHIP_BREAKAGES = {
    "restore": "lasting.membership = SimpleNamespace(merged=lambda *_: {}, has_moved=membership.has_moved)",
    "lie": "membership.believed = roster.believed = lambda known, sender, tenure, heard: list(heard)",
    "contest": "joining.Joining._claim = lambda *_: asyncio.sleep(0)",
    "drill": "recovery.Recovery.is_drill = False",
}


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
