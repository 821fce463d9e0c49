"""A seed tells the same story each time."""

import pytest

from tests.support.simulation.running import run


def test_a_seed_repeats_exactly():
    assert run("--seeds", 6, hash_seed=1)[0] == run("--seeds", 6, hash_seed=2)[0]


@pytest.mark.parametrize("kind", ["--names", "--anywhere", "--memberships", "--promotions"])
def test_a_seed_of_sites_repeats_exactly(kind):
    options = kind, "--first", 1, "--seeds", 1
    assert run(*options)[0] == run(*options, before="import gc; gc.disable()", hash_seed=1)[0]
