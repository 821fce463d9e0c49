"""Sites retire and purge while others are away, and the simulation notices a wrong protocol."""

import pytest

from tests.support.simulation import apart
from tests.support.simulation.absence_stories import STORIES
from tests.support.simulation.running import run

BREAKAGES = {
    "a version in use is retired": """
from weightline.policy.scheduler import proposals
awaited = proposals.awaited
proposals.awaited = lambda sites, proposal: awaited(sites, proposal) - {"d", "e", "g"}
""",
    "a retired version is taken up|a version in use is": """
from weightline.policy.scheduler import versions
versions.consents_to = lambda *_: []
""",
}


def test_nothing_in_use_goes_and_nothing_retired_is_taken_up():
    """Every seed must pass. It takes as many as it needs to meet each case."""
    unmet = {"retired after its call", "won a race", "lost a race", "set back", "restore"}
    for first in range(0, 8, 2):
        counts, failures = run("--absences", "--first", first, "--seeds", 2)
        assert "failures" not in counts, failures
        if not (unmet := {each for each in unmet if not counts.get(each)}):
            return
    pytest.fail(f"no seed met {unmet}")


@pytest.mark.parametrize("verdicts", BREAKAGES)
def test_the_judge_notices_a_word_that_is_not_awaited_or_not_kept(verdicts):
    runs = (run("--absences", "--first", n, "--seeds", 4, before=BREAKAGES[verdicts]) for n in (0, 4))
    assert any(f"AssertionError: {each}" in failures for _, failures in runs for each in verdicts.split("|"))


@pytest.mark.parametrize("story", STORIES)
def test_the_story_ends_well(story):
    result = apart.tell("absence_stories", story)
    assert result.returncode == 0, result.stderr[:6000]
