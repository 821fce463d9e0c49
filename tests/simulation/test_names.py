"""The seeded simulation of sites that share names, and that it notices what it should."""

import pytest

from tests.support.simulation.running import run

SEEDS = 10

BREAKAGES = {
    "a name has two contents": """
from weightline.origin.store import Origin
from weightline.sites.names import SharedNames, _versions_in
async def blindly(self, claim, *_):
    return claim
make_known = SharedNames.make_known
SharedNames.prepare = lambda self, command: make_known(self, _versions_in(command))
from weightline.sites.quorum import Quorum
Origin.claim = SharedNames.make_known = Quorum.agree_on = blindly
SharedNames.is_taken_by_another = lambda *_: False
from tests.support.simulation import names
names.SharedNames.show = names.SharedNames.publish
""",
    "a start is admitted where it may not be": """
from weightline.policy.scheduler import cache
cache.not_allowed = lambda *_: None
from tests.support.simulation import names
names.SharedNames.scale = names.SharedNames.start
""",
    "a version in use is purged": """
from weightline.sites.consent import Consents
give = Consents._give
async def carelessly(self, consent):
    return consent.purge or await give(self, consent)
Consents._give = carelessly
""",
    "a retired version starts": """
from weightline.sites.names import SharedNames
async def never(self, name):
    return False
SharedNames._is_listed_as_retired = never
""",
    "every site gives up its copy": """
from weightline.controller.sessions import senior_sites
senior_sites.seniors = lambda asker, copy, trusted: list(trusted)
""",
    "a guest learns too much": """
from weightline.controller.api import version_lists
version_lists.may_hold = lambda *_: True
""",
}


def test_the_sites_keep_one_set_of_names_through_every_fault():
    """Every seed must pass. It takes more if the first do not meet each case."""
    unmet = {"cut", "one-way cut", "power cut", "restore", "join", "removal", "lie", "being_retired"}
    unmet |= {"version_in_use", "import_failed", "mended claims", "lost registers", "relied on another site"}
    for first in range(0, 3 * SEEDS, SEEDS):
        counts, failures = run("--names", "--first", first, "--seeds", SEEDS)
        assert "failures" not in counts, failures
        if not (unmet := {each for each in unmet if not counts.get(each)}):
            return
    pytest.fail(f"no seed met {unmet}")


def test_a_name_keeps_its_bytes_if_the_origin_is_set_back_during_a_cut():
    counts, failures = run("--set-back", "--seeds", 4)
    assert "failures" not in counts, failures
    assert all(counts[each] for each in ("first", "other", "import_failed"))


def test_that_a_majority_which_has_not_caught_up_would_not_keep_it():
    hastily = """
from weightline.policy.sites.quorum import is_majority
from weightline.sites import quorum
quorum.is_quorum = is_majority
"""
    runs = (run("--set-back", "--first", first, "--seeds", 2, before=hastily) for first in range(0, 16, 2))
    assert any("a name has two contents" in failures for _, failures in runs)


@pytest.mark.parametrize("invariant", BREAKAGES)
def test_the_simulation_of_names_notices(invariant):
    # Any change to the traffic between sites gives each seed another story.
    runs = (
        run("--names", "--first", first, "--seeds", 2, before=BREAKAGES[invariant])
        for first in range(0, 16, 2)
    )
    assert any(f"AssertionError: {invariant}" in failures for _, failures in runs)
