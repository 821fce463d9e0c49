"""The seeded simulation of releases that live in memory alone, and that it notices what it should."""

import pytest

from tests.support.simulation.running import run

BREAKAGES = {
    "a release is not rebuilt after a reboot": """
from weightline.policy.agent.in_memory import InMemory
InMemory.sources = lambda *_: []
InMemory.baseless = lambda *_: set()
""",
    "a kept release is lost": """
from weightline.policy.agent.backings import Backings
Backings.review = lambda *_: []
""",
    "over the budget": """
from weightline.policy.agent import durable
durable.remove_from_memory = lambda name, **_: durable.remove_leftover(name)
""",
}


@pytest.mark.parametrize("options", [(), ("--parts",)])
def test_releases_in_memory_come_through_every_fault(options):
    counts, failures = run("--in-memory", *options, "--seeds", 12)
    assert "failures" not in counts, failures
    assert counts["steps with a release in memory"] and counts["rebuilt after a reboot"]
    assert counts["kept in memory"]


@pytest.mark.parametrize("invariant", BREAKAGES)
def test_the_simulation_of_memory_notices(invariant):
    runs = (
        run("--in-memory", "--first", n, "--seeds", 4, before=BREAKAGES[invariant]) for n in range(0, 24, 4)
    )
    assert any(f"AssertionError: {invariant}" in failures for _, failures in runs)
