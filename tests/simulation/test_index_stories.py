"""The indexes at the origin spare a purge and a restore their listings, and lose nothing."""

import subprocess
import sys

import pytest

from tests.support.simulation.index_stories import STORIES


@pytest.mark.parametrize("story", STORIES)
def test_the_story_ends_well(story):
    program = f"from tests.support.simulation.index_stories import tell; tell({story!r})"
    result = subprocess.run([sys.executable, "-c", program], capture_output=True, text=True)
    assert result.returncode == 0, result.stderr[:2500]
