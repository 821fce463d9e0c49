"""The seeded simulation of a fleet with a mirror, and that its judge notices what it should."""

import pytest

from tests.support.simulation.running import run

BREAKAGES = {
    "a version that is called mirrored is not": """
from weightline.origin.purge import Purge
only_own = Purge.only_own
Purge.only_own = lambda self, purged, needed: only_own(self, purged, ())
async def unheld(self, copies, known, unheld=Purge._unheld):
    return await unheld(self, copies, known) if self._abandoned_before > 0 else copies
Purge._unheld = unheld
""",
    "the mirror has what its region may not": """
from weightline.records.mirrors import Mirror
Mirror.admits = lambda *_: True
""",
}


def test_both_stores_come_to_have_every_version_and_nothing_purged():
    counts, failures = run("--mirrors", "--seeds", 2)
    assert "failures" not in counts, failures
    assert all(counts[each] for each in ("harmed files", "cleared"))


@pytest.mark.parametrize("invariant", BREAKAGES)
def test_the_simulation_of_mirrors_notices(invariant):
    runs = (
        run("--mirrors", "--first", first, "--seeds", 1, before=BREAKAGES[invariant]) for first in range(8)
    )
    assert any(f"AssertionError: {invariant}" in failures for _, failures in runs)
