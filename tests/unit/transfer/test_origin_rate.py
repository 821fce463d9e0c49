"""The rate that opens the window of reads from the origin."""

import pytest

from weightline.transfer.origin_rate import SLOT_S, ArrivalRate

MIB = 2**20


def test_one_round_of_quick_answers_shows_a_fast_link():
    rate = ArrivalRate()
    for number in range(40):
        rate.add(MIB, began_at := 100 + number * 0.002, began_at + 0.012)
    assert 400e6 < rate.bytes_per_s(100.1) < 530e6
    assert rate.bytes_per_s(102) == 0


def test_requests_that_share_a_slow_link_and_end_together_do_not_look_fast():
    rate = ArrivalRate()
    for _ in range(40):
        rate.add(MIB, 100, 104)
    assert rate.bytes_per_s(104) == pytest.approx(10 * MIB, rel=0.01)


def test_an_answer_that_took_no_time_counts_for_a_whole_slot():
    rate = ArrivalRate()
    rate.add(MIB, 100.01, 100.01)
    assert rate.bytes_per_s(100.01) == pytest.approx(MIB / SLOT_S)
