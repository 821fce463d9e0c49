"""A site is not taken for another cluster that has, or had, the same name."""

import subprocess
import sys

import pytest

from tests.support.simulation.namesake_stories import NAMESAKES


@pytest.mark.parametrize("story", NAMESAKES)
def test_the_story_ends_well(story):
    program = f"from tests.support.simulation.namesake_stories import tell; tell({story!r})"
    result = subprocess.run([sys.executable, "-c", program], capture_output=True, text=True)
    assert result.returncode == 0, result.stderr[:2500]
