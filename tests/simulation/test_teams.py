"""The seeded simulation of teams and tokens, and that it notices what it should."""

import pytest

from tests.support.simulation.running import run

FORGETTING = """
from weightline.etcd.lasting import Lasting
Lasting.standing = property(lambda self: list(self.{kept}.values()))
"""
BREAKAGES = {
    "a revoked token works": FORGETTING.format(kept="teams"),
    "a team loses its names": FORGETTING.format(kept="revoked_tokens"),
}


def test_revocations_and_ownership_outlast_every_fault():
    counts, failures = run("--teams", "--seeds", 5)
    assert "failures" not in counts, failures
    assert all(counts[each] for each in ("cut", "power cut", "restore", "revoke", "use"))


@pytest.mark.parametrize("invariant", BREAKAGES)
def test_the_simulation_of_teams_notices(invariant):
    _, failures = run("--teams", "--seeds", 3, before=BREAKAGES[invariant])
    assert f"AssertionError: {invariant}" in failures
