"""When a fetch counts as so far ahead of its disk that the pin comes before the write-back."""

import pytest

from weightline.agent.store.filling import is_behind

MB = 1_000_000


@pytest.mark.parametrize(
    ("unwritten", "measured", "known", "behind"),
    [
        (60, 0, None, False),
        (70, 0, None, True),
        (70, 1000, None, False),
        (60, 0, 25, True),
        (10, 0, 25, False),
        (2, 0, 2, False),
        (60, 1000, 25, False),
        (70, 100, 2000, True),
    ],
)
def test_it_takes_half_a_second_of_writing_by_what_is_known_of_the_disk(unwritten, measured, known, behind):
    assert is_behind(unwritten * MB, measured * MB, known and known * MB) is behind
