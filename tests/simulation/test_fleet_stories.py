"""What sites keep through one particular order of removals, cuts and restores."""

import pytest

from tests.support.simulation import apart
from tests.support.simulation.fleet_stories import STORIES


@pytest.mark.parametrize("story", STORIES)
def test_the_story_ends_well(story):
    result = apart.tell("fleet_stories", story)
    assert result.returncode == 0, result.stderr[:6000]
