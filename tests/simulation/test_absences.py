"""Sites retire and purge while others are away, and the simulation notices a wrong protocol."""

import subprocess

import pytest

from tests.support.simulation import apart
from tests.support.simulation.absence_stories import OPEN, STORIES
from tests.support.simulation.running import run

LOOKING_WITHOUT_A_BAR = """
from weightline.origin.imports import BAR, MARK, Ledger
settle = Ledger.settle
async def only_look(self, number, version, wanted):
    if wanted == BAR:
        return await self.peek(number, version) != MARK
    return await settle(self, number, version, wanted)
Ledger.settle = only_look
"""


def test_nothing_in_use_goes_and_nothing_retired_is_taken_up():
    """Every seed must pass. It takes as many as it needs to meet each case."""
    unmet = {"purged past a site", "won a race", "lost a race"}
    for first in range(0, 8, 2):
        counts, failures = run("--absences", "--first", first, "--seeds", 2)
        assert "failures" not in counts, failures
        if not (unmet := {each for each in unmet if not counts.get(each)}):
            return
    pytest.fail(f"no seed met {unmet}")


def test_the_judge_notices_a_purger_that_only_reads_the_marks():
    runs = (run("--absences", "--first", n, "--seeds", 1, before=LOOKING_WITHOUT_A_BAR) for n in range(8))
    assert any("AssertionError: a version in use is retired" in failures for _, failures in runs)


def tell(story: str) -> subprocess.CompletedProcess[str]:
    return apart.tell("absence_stories", story)


@pytest.mark.parametrize("story", STORIES)
def test_the_story_ends_well(story):
    result = tell(story)
    assert result.returncode == 0, result.stderr[:6000]


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="nothing shows that the store was set back")
@pytest.mark.parametrize("story", OPEN)
def test_a_set_back_that_nobody_can_see_does_no_harm(story):
    result = tell(story)
    if result.returncode and f"AssertionError: {OPEN[story][1]}" not in result.stderr:
        pytest.fail(result.stderr[:6000])
    assert result.returncode == 0
