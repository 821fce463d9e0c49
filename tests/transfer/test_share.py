import pytest

from weightline.records.plans import StripeState
from weightline.transfer.share import HEADROOM, MAX_PAUSE_S, OriginShare


def stripe(source: str | None, bytes_per_s: int, starved: float) -> StripeState:
    return StripeState(10**9, source, bytes_per_s, starved, 0.8, False)


def steady_rate(others: list[StripeState]) -> float:
    share, now = OriginShare(), 100.0
    for _ in range(1000):
        now = max(now, share.reserve(100, others, now))
    return 1000 * 100 / (now - 100.0)


def test_it_keeps_to_the_fastest_other_stripe_while_the_link_holds_one_up() -> None:
    others = [stripe("a", 250, 0.0), stripe("b", 1000, 0.9), stripe("c", 0, 1.0)]
    assert steady_rate(others) == pytest.approx(HEADROOM * 1000, rel=0.01)


@pytest.mark.parametrize("other", [stripe("a", 10, 0.9), stripe(None, 10, 0.0)])
def test_starved_peers_and_other_reads_of_the_origin_hold_nothing_back(other: StripeState) -> None:
    assert OriginShare().reserve(10**6, [other] * 3, 100.0) == 100.0


def test_stalled_stripes_cannot_stop_it() -> None:
    assert OriginShare().reserve(10**6, [stripe("a", 0, 0.0)], 100.0) == 100.0 + MAX_PAUSE_S
