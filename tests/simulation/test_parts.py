"""The seeded simulations of groups and of last copies, with versions in parts."""

import pytest

from tests.support.simulation.running import run


@pytest.mark.parametrize(("world", "seen"), [("--groups", "parts running"), ("--losses", "guarded")])
def test_versions_in_parts_keep_the_same_invariants(world, seen):
    counts, failures = run(world, "--parts", "--seeds", 12)
    assert "failures" not in counts, failures
    assert counts[seen]
