"""The limit on requests follows what a store serves, and stays away from a store that is sound."""

import math
from random import Random

import pytest

from weightline.origin.request_limit import RequestLimit


class Sender:
    """Sends as fast as its limit allows, up to `wanted_per_s`."""

    def __init__(self, wanted_per_s: float = 500) -> None:
        self.now, self._wanted_per_s = 0.0, wanted_per_s
        self.limit = RequestLimit(lambda: self.now)
        self.served = self.refused = 0

    def send(self, admits) -> None:
        self.limit._sent.add(self.now)
        if admits(self.now):
            self.served += 1
            self.limit.note_served()
        else:
            self.refused += 1
            self.limit.note_refused(self.now)
        self.now += 1 / min(self.limit.per_s, self._wanted_per_s)


def allowing(per_s: float):
    credit, at = per_s, 0.0

    def admits(now: float) -> bool:
        nonlocal credit, at
        credit, at = min(per_s, credit + (now - at) * per_s), now
        credit -= (is_admitted := credit >= 1)
        return is_admitted

    return admits


def run(senders: list[Sender], admits, until_s: float) -> tuple[int, int]:
    while (sender := min(senders, key=lambda each: each.now)).now < until_s:
        sender.send(admits)
    return sum(each.served for each in senders), sum(each.refused for each in senders)


@pytest.mark.parametrize(("nodes", "per_s"), [(1, 10), (1, 50), (1, 300), (10, 100), (30, 600)])
def test_nodes_use_most_of_what_is_allowed_and_are_seldom_refused(nodes, per_s):
    senders = [Sender() for _ in range(nodes)]
    served, refused = run(senders, allowing(per_s), 60)
    assert served > 0.8 * 60 * per_s and refused < 0.25 * served
    assert min(each.served for each in senders) > 0.4 * served / nodes


def test_the_limit_ends_soon_after_the_refusals():
    run([sender := Sender()], allowing(10), 20)
    run([sender], lambda _: True, 31)
    assert sender.limit.per_s == math.inf


def test_a_rare_refusal_sets_no_limit():
    rng = Random(1)
    run([sender := Sender(100)], lambda _: rng.random() > 0.005, 59)
    assert sender.refused and not sender.limit.is_scarce


def test_a_store_that_was_away_is_used_at_full_speed_when_it_returns():
    run([sender := Sender()], lambda _: False, 30)
    assert not sender.limit.is_scarce
