import math
from collections.abc import Callable, Sequence
from itertools import count

import pytest

from weightline.records.plans import Peer, StripeState
from weightline.transfer import routing
from weightline.transfer.share import (
    FORWARDING,
    LEAST_FROM_ORIGIN,
    LEAST_FROM_PEER,
    MOST_FROM_ORIGIN,
    MOST_FROM_PEER,
    LinkShare,
)
from weightline.transfer.stripe_events import Observed

Ask = Callable[[LinkShare, Sequence[StripeState], float], float]
PEER: Ask = LinkShare.from_peer
ORIGIN: Ask = lambda share, stripes, _: share.from_origin(stripes, 1.0)  # noqa: E731


class Link:
    """Its first stripe asks. A rate of 0 is a stripe that has not begun."""

    def __init__(self, ask: Ask, ticks_a_chunk: int = 1) -> None:
        self._ask, self._share, self._ticks = ask, LinkShare(0), count(1)
        self._ticks_a_chunk = ticks_a_chunk

    def run(self, *rates: int, times: int = 1, measured_s: float = 0.8, waited_for: bool = False) -> float:
        stripes = [StripeState(10**9, "a", rate, 0.0, rate and measured_s) for rate in rates]
        for _ in range(times):
            now = (tick := next(self._ticks)) / 10
            if tick % self._ticks_a_chunk == 0:
                self._share.kept(waited_for, now)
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
        (PEER, 960, 1000, False, 1),
        (PEER, 960, 1000, True, FORWARDING),
        (PEER, 1100, 900, True, FORWARDING * LEAST_FROM_PEER),
        (PEER, 1100, 900, False, 1),
        (PEER, 10, 10, False, MOST_FROM_PEER),
        (ORIGIN, 1000, 1000, False, MOST_FROM_ORIGIN),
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


def test_a_feed_whose_source_has_nothing_to_send_gets_no_larger_window() -> None:
    share = LinkShare(0)
    stripes = [StripeState(10**9, "a", 500, 0.5, 0.8), StripeState(10**9, "b", 1500, 0.0, 0.8)]
    assert {share.from_peer(stripes, tick / 10) for tick in range(100)} == {1000}


def test_a_reader_keeps_up_with_peers_that_take_packed_chunks() -> None:
    share, stripes = LinkShare(0), [StripeState(10**9, "a", 1000, 0.0, 0.8)] * 2
    share.kept(True, 0.0)
    share.kept(False, 0.1)
    assert min(share.from_origin(stripes, 0.5) for _ in range(100)) == 2000


def test_a_reader_bears_a_peer_whose_chunks_were_counted_after_their_bytes_on_the_link() -> None:
    stripes = [StripeState(10**9, "a", 1000, 0.0, 0.8)] * 2
    assert LinkShare(0).from_origin(stripes, 0.0) == LinkShare(0).from_origin(stripes, 1.0)


def test_a_reader_begins_above_its_share_and_a_fast_one_is_left_alone() -> None:
    assert Link(ORIGIN).run(1000, 1000, waited_for=True) > 1200
    assert Link(ORIGIN).run(10**9, 10**9) == math.inf


def test_a_reader_that_is_ahead_eases_off_but_does_not_follow_a_lull_in_the_other_stripes() -> None:
    link = Link(ORIGIN)
    link.run(1000, 1000, waited_for=True)
    assert link.run(1000, 10, times=100) == pytest.approx(1000 * LEAST_FROM_ORIGIN)


@pytest.mark.parametrize("before", [0, 50])
def test_a_reader_does_not_take_ranges_that_ended_together_for_a_faster_link(before: int) -> None:
    link = Link(ORIGIN)
    link.run(1000, 1000, times=1 + before, waited_for=True)
    link.run(2000, 1000, times=3)
    link.run(400, 1000, times=5)
    assert link.run(1000, 1000, times=100) == pytest.approx(1000, rel=0.06)


def test_a_reader_whose_peers_wait_does_not_ease_off_between_two_chunks() -> None:
    link = Link(ORIGIN, ticks_a_chunk=4)
    assert link.run(1000, 1000, times=101, waited_for=True) == 1000 * MOST_FROM_ORIGIN


@pytest.mark.parametrize("stripes", [2, 4, 24])
def test_a_spare_leaves_room_on_its_link_for_the_plain_bytes_of_the_origin(stripes: int) -> None:
    choices = [routing.ORIGIN, *[Peer("a", "r", "a:1")] * (stripes - 1)]
    share, lacking, spare = (
        LinkShare(1),
        [10**6] * stripes,
        Observed(choices=choices, spare=True, packed_share=0.67),
    )
    for _ in range(500):
        while share.allowance(lacking, spare, 0.0) > 0:
            lacking[1] -= 100
        lacking[0] -= 1000
    from_origin, from_each_peer = 10**6 - lacking[0], 10**6 - lacking[1]
    packed = 0.67
    assert 0 < from_origin + (stripes - 1) * from_each_peer * packed <= stripes * from_origin * packed

    assert share.allowance(lacking, Observed(choices=choices, packed_share=0.67), 0.0) == math.inf
    assert share.allowance(lacking, Observed(choices=choices, spare=True), 0.0) == math.inf
    share.kept(True, 0.0)
    assert share.allowance(lacking, spare, 0.0) == math.inf
