"""Open bugs of mirrors, and of what sites tell of their versions and starts."""

import pytest

from tests.support.simulation import apart
from tests.support.simulation.open_store_stories import FAULTS, BrokenPromiseError


@pytest.mark.parametrize(
    "story",
    [
        pytest.param(story, marks=pytest.mark.xfail(strict=True, raises=BrokenPromiseError, reason=fault))
        for story, fault in FAULTS.items()
    ],
)
def test_the_story_ends_well(story):
    result = apart.tell("open_store_stories", story)
    if f"{BrokenPromiseError.__name__}: " in result.stderr:
        raise BrokenPromiseError(result.stderr[-3000:])
    assert result.returncode == 0, result.stderr[:6000]
