"""A store that has lost another cluster's records is no proof that the cluster needs nothing."""

import pytest

from tests.support.simulation import apart
from tests.support.simulation.neighbour_stories import OPEN, STORIES, UNWITNESSED


@pytest.mark.parametrize("story", [each for each in STORIES if each not in OPEN])
def test_the_story_ends_well(story):
    result = apart.tell("neighbour_stories", story)
    assert result.returncode == 0, result.stderr[:2500]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason=UNWITNESSED)
@pytest.mark.parametrize("story", OPEN)
def test_a_save_that_nobody_has_seen_keeps_its_files(story):
    result = apart.tell("neighbour_stories", story)
    if result.returncode and UNWITNESSED not in result.stderr:
        raise RuntimeError(result.stderr[:2500])
    assert result.returncode == 0
