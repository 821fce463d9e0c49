"""The indexes at the origin spare a purge and a restore their listings, and lose nothing."""

import pytest

from tests.support.simulation import apart
from tests.support.simulation.index_stories import STORIES


@pytest.mark.parametrize("story", STORIES)
def test_the_story_ends_well(story):
    result = apart.tell("index_stories", story)
    assert result.returncode == 0, result.stderr[:2500]
