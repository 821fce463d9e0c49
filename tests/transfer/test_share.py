import pytest

from weightline.records.plans import StripeState
from weightline.transfer.share import HEADROOM, MAX_PAUSE_S, LinkShare


def stripe(source: str | None, bytes_per_s: int, starved: float) -> StripeState:
    return StripeState(10**9, source, bytes_per_s, starved, 0.8, False)


IDLE = stripe(None, 0, 0.0)


def steady_rate(share: LinkShare, others: list[StripeState]) -> float:
    now = 100.0
    for _ in range(1000):
        now = max(now, share.reserve(100, IDLE, others, now))
    return 1000 * 100 / (now - 100.0)


def test_it_keeps_to_the_fastest_other_stripe_while_the_link_holds_one_up() -> None:
    others = [stripe("a", 250, 0.0), stripe("b", 1000, 0.9), stripe("c", 0, 1.0)]
    assert steady_rate(LinkShare(), others) == pytest.approx(HEADROOM * 1000, rel=0.01)


@pytest.mark.parametrize("other", [stripe("a", 10, 0.9), stripe(None, 10, 0.0)])
def test_starved_peers_and_other_reads_of_the_origin_hold_nothing_back(other: StripeState) -> None:
    assert LinkShare().reserve(10**6, IDLE, [other] * 3, 100.0) == 100.0


def test_stalled_stripes_cannot_stop_it() -> None:
    assert LinkShare().reserve(10**6, IDLE, [stripe("a", 0, 0.0)], 100.0) == 100.0 + MAX_PAUSE_S


def test_a_lull_in_the_other_stripes_leaves_it_an_even_share_of_the_link() -> None:
    share = LinkShare()
    share.reserve(0, stripe(None, 1000, 0.0), [stripe("a", 1000, 0.9)] * 3, 99.0)
    assert steady_rate(share, [stripe("a", 10, 0.0)] * 3) == pytest.approx(HEADROOM * 1000, rel=0.01)
