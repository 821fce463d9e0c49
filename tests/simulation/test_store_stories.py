"""Damage to the stores is found and named."""

import subprocess
import sys

import pytest

from tests.support.simulation.store_stories import STORIES

OPEN_BUGS = {
    "a_restore_beside_the_old_origin_waits_for_the_new_one": "a name takes other bytes",
    "an_emptied_mirror_is_promoted_only_by_force": "an empty mirror is promoted",
}


def marked(story: str):
    bug = OPEN_BUGS.get(story, "")
    mark = pytest.mark.xfail(bool(bug), raises=AssertionError, strict=True, reason=bug)
    return pytest.param(story, marks=mark)


@pytest.mark.parametrize("story", [*map(marked, STORIES)])
def test_the_story_ends_well(story):
    """In a process of its own, since killed nodes leave suspended coroutines behind."""
    program = f"from tests.support.simulation.store_stories import tell; tell({story!r})"
    result = subprocess.run([sys.executable, "-c", program], capture_output=True, text=True)
    if (
        result.returncode
        and story in OPEN_BUGS
        and f"AssertionError: {OPEN_BUGS[story]}" not in result.stderr
    ):
        pytest.fail(result.stderr[:6000])
    assert result.returncode == 0, result.stderr[:6000]
