from weightline.records.plans import StripeState
from weightline.transfer.share import LinkShare


def stripe(bytes_per_s: int, measured_s: float = 0.8) -> StripeState:
    return StripeState(10**9, "a", bytes_per_s, 0.0, measured_s)


def test_a_first_burst_of_chunks_is_no_measure() -> None:
    assert LinkShare().even_share([stripe(10**9, measured_s=0.01)] * 2) == 0


def test_the_link_is_shared_among_the_stripes_that_flow() -> None:
    assert LinkShare().even_share([stripe(900), stripe(100), stripe(0, measured_s=0)]) == 500


def test_a_lull_does_not_lower_the_share() -> None:
    share = LinkShare()
    share.even_share([stripe(1000)] * 4)
    assert share.even_share([stripe(10)] * 4) == 1000
