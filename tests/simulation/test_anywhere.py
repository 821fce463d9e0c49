"""The seeded simulation of `anywhere`, and that it notices what it should."""

import re

import pytest

from tests.support.simulation.running import run

BREAKAGES = {
    # A guest's refusal is believed.
    "runs twice": """
from weightline.policy.scheduler.anywhere import Anywhere
follow = Anywhere._follow
Anywhere._follow = lambda self, remote, view, at, may_move: follow(self, remote, view, at, True)
""",
    # A restored site asks nobody for its keys.
    "has other starts|is one too many": """
from weightline.controller.api.across.asking import Asking
Asking._unrecalled = lambda self, sites: ()
from tests.support.simulation import anywhere
anywhere.FAULTS = ["restore"]
""",
    # A stop does not wait for the other site.
    "is stopped, and runs|runs after its end": """
from weightline.policy.scheduler.anywhere import Anywhere, State
Anywhere.stop = lambda self, remote: self._end(remote, State.STOPPED, None)
""",
}


def test_no_replica_runs_twice_through_every_fault():
    counts, failures = run("--anywhere", "--seeds", 8)
    assert "failures" not in counts, failures
    assert all(counts[each] for each in ("cut", "one-way cut", "leader kill", "restore", "lies"))
    assert counts["launched elsewhere"] and counts["launched at home"]


@pytest.mark.parametrize("invariant", BREAKAGES)
def test_the_simulation_of_anywhere_notices(invariant):
    seeds = range(1, 20, 2)
    outputs = (run("--anywhere", "--first", n, "--seeds", 1, before=BREAKAGES[invariant])[1] for n in seeds)
    assert any(re.search(f"AssertionError: .*({invariant})", failures) for failures in outputs)
