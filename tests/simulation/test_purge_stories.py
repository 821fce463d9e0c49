"""A purge takes nothing from a fleet or a cluster that has not asked for it."""

import pytest

from tests.support.simulation import apart
from tests.support.simulation.purge_stories import PURGES


@pytest.mark.parametrize("story", PURGES)
def test_the_story_ends_well(story):
    result = apart.tell("purge_stories", story)
    assert result.returncode == 0, result.stderr[:2500]
