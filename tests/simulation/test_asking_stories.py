"""What a site keeps to, for the work that it has given to another."""

import pytest

from tests.support.simulation import apart
from tests.support.simulation.asking_stories import STORIES


@pytest.mark.parametrize("story", STORIES)
def test_the_story_ends_well(story):
    result = apart.tell("asking_stories", story)
    assert result.returncode == 0, result.stderr[:6000]
