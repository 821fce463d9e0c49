"""Damage to the stores is found and named."""

import subprocess
import sys

import pytest

from tests.support.simulation.store_stories import STORIES


@pytest.mark.parametrize("story", STORIES)
def test_the_story_ends_well(story):
    """In a process of its own, since killed nodes leave suspended coroutines behind."""
    program = f"from tests.support.simulation.store_stories import tell; tell({story!r})"
    result = subprocess.run([sys.executable, "-c", program], capture_output=True, text=True)
    assert result.returncode == 0, result.stderr[:6000]
