"""Nothing waits or is refused while it has a place, and losers have the lowest priority that will do."""

from collections import Counter

import pytest

from tests.support.simulation.room import Life


@pytest.mark.parametrize("first", range(0, 150, 30))
def test_the_scheduler_finds_whatever_room_a_search_of_all_placements_does(first):
    seen = Counter()
    for seed in range(first, first + 30):
        print("seed", seed)
        (life := Life(seed)).run(rounds=8)
        seen += life.seen
    assert min(seen[kind] for kind in ("waits", "refused", "preempted")) > 0
