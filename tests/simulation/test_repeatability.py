"""A seed tells the same story each time."""

import pytest

from tests.support.simulation.running import run

ELSEWHERE = """
import gc, time
gc.disable()
real = time.monotonic
time.monotonic = lambda: 30 * real()
"""
"""No garbage is collected, and the host seems very slow."""


def test_a_seed_repeats_exactly():
    assert run("--seeds", 6, hash_seed=1)[0] == run("--seeds", 6, hash_seed=2)[0]


@pytest.mark.parametrize("kind", ["--names", "--anywhere", "--memberships", "--promotions"])
def test_a_seed_of_sites_repeats_exactly(kind):
    options = kind, "--first", 1, "--seeds", 1
    assert run(*options)[0] == run(*options, before=ELSEWHERE, hash_seed=1)[0]
