"""The seeded simulation of `retain`, and that it notices what it should."""

import pytest

from tests.support.simulation.running import run

BREAKAGES = {
    "a rule takes too much": """
from weightline.controller import retaining
retaining.judge = lambda rule, by_site: {tag.name: "" for tags in by_site.values() for tag in tags}
""",
    "a rule leaves old releases": """
from weightline.controller import purging
async def nothing(*_):
    pass
purging.clear = nothing
""",
}


def test_a_rule_takes_all_that_it_should_and_no_more_through_every_fault():
    counts, failures = run("--retention", "--seeds", 6)
    assert "failures" not in counts, failures
    assert all(counts[each] for each in ("cut", "power cut", "restore", "purged by a rule"))


def test_a_standing_rule_spares_what_an_upheaval_may_have_hidden_and_goes_on_with_later_tags():
    counts, failures = run("--upheavals", "--seeds", 2)
    assert "failures" not in counts, failures


@pytest.mark.parametrize("invariant", BREAKAGES)
def test_the_simulation_of_retention_notices(invariant):
    _, failures = run("--retention", "--seeds", 2, before=BREAKAGES[invariant])
    assert f"AssertionError: {invariant}" in failures
