import pytest

from weightline.policy.fanout.planner import choose_stripes

LARGE = 140 * 10**9


@pytest.mark.parametrize(("gbit", "stripes"), [(10, 24), (25, 8), (50, 8), (100, 16), (200, 31), (800, 32)])
def test_a_link_that_eight_threads_cannot_fill_gets_more_stripes(gbit, stripes):
    assert choose_stripes(LARGE, 10, gbit * 125e6) == stripes


def test_a_very_large_burst_has_fewer_stripes_on_any_link():
    assert choose_stripes(LARGE, 2000, 25e9) == 8
