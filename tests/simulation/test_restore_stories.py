"""A restore undoes nothing that a machine, another site or the origin remembers."""

import pytest

from tests.support.simulation import apart
from tests.support.simulation.restore_stories import STORIES


@pytest.mark.parametrize("story", STORIES)
def test_the_story_ends_well(story):
    result = apart.tell("restore_stories", story)
    assert result.returncode == 0, result.stderr[:2500]
