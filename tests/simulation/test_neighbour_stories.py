"""A store that has lost another cluster's records is no proof that the cluster needs nothing."""

import pytest

from tests.support.simulation import apart
from tests.support.simulation.neighbour_stories import STORIES


@pytest.mark.parametrize("story", STORIES)
def test_the_story_ends_well(story):
    result = apart.tell("neighbour_stories", story)
    assert result.returncode == 0, result.stderr[:2500]
