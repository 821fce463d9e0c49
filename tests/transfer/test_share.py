from collections.abc import Callable, Sequence
from itertools import count

import pytest

from weightline.records.plans import StripeState
from weightline.transfer.share import (
    FORWARDING,
    HEADROOM,
    LEAST_FROM_ORIGIN,
    MAX_PAUSE_S,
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
        (ORIGIN, 1200, 800, True, LEAST_FROM_ORIGIN),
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


def test_a_reader_that_has_eased_off_too_far_recovers_at_once() -> None:
    link = Link(ORIGIN)
    link.run(1000, 1000, times=100)
    assert link.run(900, 1000, waited_for=True) == 1000


def stripe(source: str | None, bytes_per_s: int, starved: float) -> StripeState:
    return StripeState(10**9, source, bytes_per_s, starved, 0.8, False)


IDLE = stripe(None, 0, 0.0)


def steady_rate(share: LinkShare, others: list[StripeState]) -> float:
    now = 100.0
    for _ in range(1000):
        now = max(now, share.reserve(100, [IDLE, *others], now))
    return 1000 * 100 / (now - 100.0)


def test_it_keeps_to_the_fastest_other_stripe_while_the_link_holds_one_up() -> None:
    others = [stripe("a", 250, 0.0), stripe("b", 1000, 0.9), stripe("c", 0, 1.0)]
    assert steady_rate(LinkShare(0), others) == pytest.approx(HEADROOM * 1000, rel=0.01)


@pytest.mark.parametrize("other", [stripe("a", 10, 0.9), stripe(None, 10, 0.0)])
def test_starved_peers_and_other_reads_of_the_origin_hold_nothing_back(other: StripeState) -> None:
    assert LinkShare(0).reserve(10**6, [IDLE, other, other, other], 100.0) == 100.0


def test_stalled_stripes_cannot_stop_it() -> None:
    assert LinkShare(0).reserve(10**6, [IDLE, stripe("a", 0, 0.0)], 100.0) == 100.0 + MAX_PAUSE_S


def test_a_lull_in_the_other_stripes_leaves_it_an_even_share_of_the_link() -> None:
    share = LinkShare(0)
    share.from_origin([stripe(None, 1000, 0.0), *[stripe("a", 1000, 0.9)] * 3], 99.0)
    assert steady_rate(share, [stripe("a", 10, 0.0)] * 3) == pytest.approx(HEADROOM * 1000, rel=0.01)
