"""A guest's tokens and tags."""

import pytest

from tests.support.simulation import apart
from tests.support.simulation.guest_stories import STORIES


@pytest.mark.parametrize("story", STORIES)
def test_the_story_ends_well(story):
    result = apart.tell("guest_stories", story)
    assert result.returncode == 0, result.stderr[:6000]
