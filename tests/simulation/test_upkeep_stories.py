"""The upkeep of the stores keeps pace with many versions, a narrow link and a full mirror."""

import pytest

from tests.support.simulation import apart
from tests.support.simulation.upkeep_stories import STORIES


@pytest.mark.parametrize("story", STORIES)
def test_the_story_ends_well(story):
    result = apart.tell("upkeep_stories", story)
    assert result.returncode == 0, result.stderr[:6000]
