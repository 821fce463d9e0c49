"""A site is not taken for another cluster that has, or had, the same name."""

import pytest

from tests.support.simulation import apart
from tests.support.simulation.namesake_stories import NAMESAKES


@pytest.mark.parametrize("story", NAMESAKES)
def test_the_story_ends_well(story):
    result = apart.tell("namesake_stories", story)
    assert result.returncode == 0, result.stderr[:2500]
