"""A restore undoes nothing that a machine, another site or the origin remembers."""

import subprocess
import sys

import pytest

from tests.support.simulation.restore_stories import STORIES

OPEN = {
    "a_cordon_outlasts_a_restore_onto_empty_disks_while_the_origin_is_away": pytest.mark.xfail(
        strict=True, reason="only the controllers' disks have the cordons"
    ),
}


@pytest.mark.parametrize("story", [pytest.param(name, marks=OPEN.get(name, ())) for name in STORIES])
def test_the_story_ends_well(story):
    program = f"from tests.support.simulation.restore_stories import tell; tell({story!r})"
    result = subprocess.run([sys.executable, "-c", program], capture_output=True, text=True)
    assert result.returncode == 0, result.stderr[:2500]
