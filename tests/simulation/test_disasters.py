"""The seeded simulation of restores, drills and takeovers, and that it notices what it should."""

import pytest

from tests.support.simulation.running import run

DISASTER_SEEDS = 40
DISASTER_BREAKAGES = {
    "a drill wrote to the origin": "recovery.Recovery.is_drill = False",
    "a version is missing": "recovery.savers_of = lambda facts: {facts.cluster}",
    "a version is retired instead of saved": """
whole_facts = recovery.Recovery._whole_facts
async def with_everyones_retirements(self, stores):
    retired = frozenset().union(*(each.retired for each in (await self.lists_at_origin()).values()))
    return (await whole_facts(self, stores)).merged(recovery.Lasting(retired=retired))
recovery.Recovery._whole_facts = with_everyones_retirements
""",
    "another cluster's files were deleted": "other_users.users_of = lambda *_: ()",
    "a machine that is gone is awaited": "machines.stop_awaiting = lambda cache, name: None",
}


def test_each_fleet_keeps_its_own_facts_through_restores_drills_and_takeovers():
    counts, failures = run("--disasters", "--seeds", DISASTER_SEEDS)
    assert "failures" not in counts, failures
    assert min(counts[step] for step in ("restore", "accept_loss", "drill", "take_over")) > DISASTER_SEEDS / 2


def test_a_retirement_reaches_an_origin_that_has_just_come_back():
    counts, failures = run("--disasters", "--first", 1234, "--seeds", 1)
    assert "failures" not in counts, failures


@pytest.mark.parametrize("invariant", DISASTER_BREAKAGES)
def test_the_simulation_of_disasters_notices(invariant):
    imports = "from weightline.controller import other_users, recovery\n"
    imports += "from weightline.policy.scheduler import machines"
    # That one takes a takeover, a machine that stays away, and then a restore.
    seeds = 24 if "awaited" in invariant else 8
    _, failures = run("--disasters", "--seeds", seeds, before=f"{imports}\n{DISASTER_BREAKAGES[invariant]}")
    assert f"AssertionError: {invariant}" in failures
