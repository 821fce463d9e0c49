import math
from collections.abc import Callable, Sequence
from itertools import count

import pytest

from weightline.records.plans import StripeState
from weightline.transfer.share import (
    FORWARDING,
    LEAST_FROM_ORIGIN,
    MOST_FROM_ORIGIN,
    MOST_FROM_PEER,
    LinkShare,
)

Ask = Callable[[LinkShare, Sequence[StripeState], float], float]
PEER, ORIGIN = LinkShare.from_peer, LinkShare.from_origin


class Link:
    """Its first stripe asks. A rate of 0 is a stripe that has not begun."""

    def __init__(self, ask: Ask) -> None:
        self._ask, self._share, self._ticks = ask, LinkShare(0), count(1)

    def run(self, *rates: int, times: int = 1, measured_s: float = 0.8, waited_for: bool = False) -> float:
        stripes = [StripeState(10**9, "a", rate, 0.0, rate and measured_s) for rate in rates]
        for _ in range(times):
            now = next(self._ticks) / 10
            if waited_for:
                self._share.waited_for_at = now
            bytes_per_s = self._ask(self._share, stripes, now + 0.01)
        return bytes_per_s


@pytest.mark.parametrize("ask", [PEER, ORIGIN])
def test_a_first_burst_of_chunks_is_no_measure(ask: Ask) -> None:
    assert Link(ask).run(10**9, 10**9, measured_s=0.01) == 0


def test_the_link_is_shared_among_the_stripes_that_flow() -> None:
    assert Link(PEER).run(900, 100, 0) == 500


def test_a_rate_over_a_short_span_is_used_but_not_remembered() -> None:
    link = Link(PEER)
    assert link.run(2000, 2000, measured_s=0.4) == 2000
    assert link.run(1000, 1000) == 1000


@pytest.mark.parametrize(
    ("ask", "own", "other", "waited_for", "lean"),
    [
        (PEER, 1000, 10, False, 1),
        (PEER, 930, 1000, False, 1),
        (PEER, 930, 1000, True, FORWARDING),
        (PEER, 10, 10, False, MOST_FROM_PEER),
        (ORIGIN, 1000, 1000, False, LEAST_FROM_ORIGIN),
        (ORIGIN, 1000, 1000, True, MOST_FROM_ORIGIN),
    ],
)
def test_where_a_feed_settles(ask: Ask, own: int, other: int, waited_for: bool, lean: float) -> None:
    link = Link(ask)
    link.run(1000, 1000)
    assert link.run(own, other, times=100, waited_for=waited_for) == pytest.approx(1000 * lean)


def test_a_feed_that_has_caught_up_goes_back_to_its_share() -> None:
    link = Link(PEER)
    link.run(500, 1500, times=100)
    assert link.run(1000, 1000, times=15) == 1000


def test_a_reader_begins_high_and_a_fast_one_is_left_alone() -> None:
    assert Link(ORIGIN).run(1000, 1000, waited_for=True) == 1000 * MOST_FROM_ORIGIN
    assert Link(ORIGIN).run(10**9, 10**9) == math.inf


def test_a_lull_in_the_other_stripes_leaves_a_reader_an_even_share_of_the_link() -> None:
    link = Link(ORIGIN)
    link.run(1000, 1000)
    assert link.run(1000, 10, times=100) == pytest.approx(1000 * LEAST_FROM_ORIGIN)
