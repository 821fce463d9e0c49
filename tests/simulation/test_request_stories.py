"""A standing request takes effect whatever befalls the site that was asked, and a refused one never does."""

import pytest

from tests.support.simulation import apart
from tests.support.simulation.request_stories import STORIES


@pytest.mark.parametrize("story", STORIES)
def test_the_story_ends_well(story):
    result = apart.tell("request_stories", story)
    assert result.returncode == 0, result.stderr[-2500:]
